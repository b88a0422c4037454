package tables

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tikv/client-go/v2/txnkv"

	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/lab/proc"
	"github.com/fairfeed/fairfeed/lab/store/storetest"
)

var (
	earlierProgram = flag.String("earlier", "", "the last release's fairfeed, from which TestRollingUpgrade starts")
	olderProgram   = flag.String("older", "", "the fairfeed of release ef3b092d, from which TestUpgradeAfterAStop starts")
	upgradeLogs    = flag.String("upgrade-logs", "", "a directory in which an upgrade leaves its processes' logs")
)

// upgrade is a cluster that begins on the last release. Every kind of reader has a copy of each of two databases.
// They get all of shop, and of people all but a column, some rows and some tables. Whatever is withheld has secret in it.
type upgrade struct {
	*front
	t *testing.T
	// program is the fairfeed that the operator has.
	program                string
	sinkDir, secrets, logs string
	// servers are three pullers, and then a process that only runs sinks.
	servers      []*server
	gateway      *server
	shop, people *session
	copies       []*upgradeCopy
	consumers    []consumer
	random       *rand.Rand
	// ddls counts the calls of alter.
	ddls int
	// rolls is false for a release whose processes must all stop first. That has no allow-list, and fewer kinds of sink.
	rolls bool
}

const secret = "SECRET"

// tokenOf takes a role, or the name of a consumer's subscription.
func tokenOf(name string) string {
	holder, _, _ := strings.Cut(name, "_")
	return "the-long-token-of-" + holder
}

func TestRollingUpgrade(t *testing.T)    { playUpgrade(t, *earlierProgram, true) }
func TestUpgradeAfterAStop(t *testing.T) { playUpgrade(t, *olderProgram, false) }

// playUpgrade does only what CHANGELOG.md and the manual say to, while rows and tables change. `make test-upgrade` runs it.
func playUpgrade(t *testing.T, program string, rolls bool) {
	if program == "" {
		t.Skip("it needs that release's program")
	}
	u := startEarlierRelease(t, program, rolls)
	spark, search, redis := startSpark(t), startSearch(t), startRedis(t)
	if u.copyWithEarlierKinds(); rolls {
		u.copyWithNewKinds(spark, search, redis)
	}
	u.underLoad("the earlier release", func() {
		if u.changePeople("--columns 'people.users: !ssn, !tax_id*'"); rolls {
			u.changePeople("--new-tables people.early")
		}
		u.people.run("ALTER TABLE users RENAME COLUMN ssn TO tax_id")
		u.people.run("RENAME TABLE vault TO safe; CREATE TABLE early LIKE orders; INSERT early SELECT * FROM orders")
		u.people.run("CREATE TABLE users_bak LIKE users; INSERT users_bak SELECT id, n, CONCAT(note, '" + secret + "'), tax_id FROM users")
		u.alter()
	})

	earlierExport, laterExport := filepath.Join(u.logs, "earlier.json"), filepath.Join(u.logs, "later.json")
	u.underLoad("the upgrade", func() {
		u.command("subscription export " + earlierExport)
		paused := u.someSinks()
		u.ask(paused, "pause")
		u.ask(u.someSinks(), "seek --force --to now --snapshot=rolling")
		if rolls {
			u.replaceServers()
		} else {
			u.replaceServersAtOnce()
		}
		u.command("cluster wait --timeout 3m")
		u.program = filepath.Join(bin, "fairfeed")
		u.gateway.stop()
		u.gateway.start(u.program)
		for _, c := range u.consumers {
			c.stop()
			c.start()
		}
		u.ask(paused, "resume")
		u.changePeople(answers)
		u.command("subscription export " + laterExport)
		u.alter()
	})
	if !rolls {
		u.underLoad("the addition of the new kinds of sink", func() {
			u.copyWithNewKinds(spark, search, redis)
			u.alter()
		})
	}
	u.verify()

	u.underLoad("the import of the new export", func() { u.restore(laterExport) })
	u.underLoad("the import of the earlier release's export", func() {
		u.restore(earlierExport)
		u.changePeople(answers)
	})
	u.verify()
}

func startEarlierRelease(t *testing.T, program string, rolls bool) *upgrade {
	testtool.Find(t, "mysqld")
	u := &upgrade{
		t: t, program: must(filepath.Abs(program)), rolls: rolls, sinkDir: t.TempDir(), secrets: writeS3Secrets(t), logs: *upgradeLogs,
		random: rand.New(rand.NewPCG(*seed, 1)),
	}
	if u.logs == "" {
		u.logs = t.TempDir()
	}
	l := &lab{pd: storetest.Start(t, "duration_s=3600", "store.nodes=3", "store.history_retention_s=3600").Placement.Address}
	tokens := filepath.Join(t.TempDir(), "tokens")
	const access = "admin %s\npeer %s\nconsumer %s shop_go shop_gateway shop_plain\nconsumer %s people_go people_gateway people_plain\n"
	check(t, os.WriteFile(tokens, fmt.Appendf(nil, access, tokenOf("admin"), tokenOf("peer"), tokenOf("shop"), tokenOf("people")), 0o600))
	for i := range 4 {
		s := u.newServer(fmt.Sprint("server-", i), "serve", "--pd", l.pd, "--data-dir", t.TempDir(), "--memory-limit", "8GiB",
			"--access-file", tokens, "--zone", fmt.Sprint("zone-", i%3),
			"--sink-dir", u.sinkDir, "--sink-secrets", u.secrets, "--sinks", map[bool]string{true: "also", false: "only"}[i < 3])
		if u.servers = append(u.servers, s); i < 3 {
			l.pullers = append(l.pullers, s.address)
		}
	}
	u.gateway = u.newServer("gateway", "gateway", "--server", strings.Join(l.pullers, ","), "--data-dir", t.TempDir())
	l.api, l.store = must(client.New(client.Config{Addrs: l.pullers, Token: tokenOf("admin")})), must(txnkv.NewClient([]string{l.pd}))
	t.Cleanup(func() {
		_ = l.api.Close()
		_ = l.store.Close()
	})
	u.front = l.addFront(t)
	u.shop, u.people = u.createDatabase(t, "shop"), u.createDatabase(t, "people")
	const columns = "(id INT PRIMARY KEY, n INT, note VARCHAR(40))"
	u.shop.run("CREATE TABLE accounts (id INT PRIMARY KEY, n INT);" + numbered("accounts", 1, accounts, fmt.Sprint(openingBalance)) +
		"CREATE TABLE a " + columns + "; CREATE TABLE b LIKE a; CREATE TABLE p " + columns + " PARTITION BY HASH (id) PARTITIONS 3;" +
		numbered("a", 1, upgradeRows, "i, 'größe'") + numbered("b", 1, upgradeRows, "i, NULL") + numbered("p", 1, upgradeRows, "i, 'first'"))
	u.people.run("CREATE TABLE users (id INT PRIMARY KEY, n INT, note VARCHAR(40), ssn VARCHAR(20) DEFAULT '" + secret + "');" +
		"CREATE TABLE orders (id INT PRIMARY KEY, total INT, item TEXT); CREATE TABLE vault (slot INT PRIMARY KEY, code TEXT);" +
		numbered("users", 1, upgradeRows, "i, 'first', '"+secret+"'") + numbered("orders", 1, upgradeRows, "i, 'first'") +
		numbered("vault", 1, 30, "'"+secret+"'"))
	u.shop.landed()
	return u
}

// server is a process that keeps its address and its flags through a change of program.
type server struct {
	t            *testing.T
	address, log string
	args         []string
	process      *proc.Process
}

func (u *upgrade) newServer(name string, args ...string) *server {
	s := &server{t: u.t, address: proc.NewAddress(), log: filepath.Join(u.logs, name+".log")}
	s.args = append(args, "--listen", s.address)
	s.start(u.program)
	u.t.Cleanup(func() {
		s.process.Kill()
		if <-s.process.Done(); u.t.Failed() {
			u.t.Log(name, proc.LogTail(s.log))
		}
	})
	return s
}

func (s *server) start(program string) {
	s.process = must(proc.StartLogged(exec.Command(program, s.args...), s.log))
	await(s.t, s.address+" is ready", func() bool {
		s.mustBeRunning()
		response, err := http.Get("http://" + s.address + "/readyz")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
}

func (s *server) mustBeRunning() {
	if !s.process.Running() {
		s.t.Fatal("a process has ended by itself: ", proc.LogTail(s.log))
	}
}

func (s *server) stop() {
	s.mustBeRunning()
	s.process.Terminate()
	await(s.t, s.address+" has stopped", func() bool { return !s.process.Running() })
}

// replaceServers goes in an order that the seed picks, since the changelog asks for none.
func (u *upgrade) replaceServers() {
	order, program := u.random.Perm(len(u.servers)), filepath.Join(bin, "fairfeed")
	u.t.Log("the servers' order is", order)
	for i, next := range order {
		u.servers[next].stop()
		u.alter()
		u.servers[next].start(program)
		u.alter()
		switch first := u.servers[order[0]]; i {
		case 0:
			u.people.run(lateTables)
		case 1: // Commands on a subscription that withholds would wait.
			u.ask(slices.DeleteFunc(u.someSinks(), func(c *upgradeCopy) bool { return c.source == u.people }), "seek --force --to now --snapshot=rolling")
		case 2: // What the new release has written to a destination may then be the earlier one's to go on with.
			first.process.Kill()
			<-first.process.Done()
			u.alter()
			first.start(program)
		}
	}
}

const lateTables = "CREATE TABLE late LIKE orders; INSERT late SELECT * FROM orders; CREATE TABLE loot LIKE safe; INSERT loot SELECT * FROM safe"

// replaceServersAtOnce first tries to roll, which must be refused and leave the others running.
func (u *upgrade) replaceServersAtOnce() {
	first, program := u.servers[u.random.IntN(len(u.servers))], filepath.Join(bin, "fairfeed")
	first.stop()
	output, err := exec.CommandContext(u.t.Context(), program, append(first.args, "--connect-timeout", "2s")...).CombinedOutput()
	if err == nil || !strings.Contains(string(output), "stop all such processes first") {
		u.t.Fatalf("beside the earlier release it ends with %v: %s", err, output)
	}
	first.start(u.program)
	u.alter()
	for _, s := range u.servers {
		s.stop()
	}
	u.people.run(lateTables)
	for _, s := range u.servers {
		u.alter()
		s.start(program)
	}
}

// someSinks returns about a third of them.
func (u *upgrade) someSinks() []*upgradeCopy {
	return slices.DeleteFunc(slices.Clone(u.copies), func(c *upgradeCopy) bool { return !c.isSink || u.random.IntN(3) > 0 })
}

func (u *upgrade) ask(copies []*upgradeCopy, request string) {
	u.t.Helper()
	var names []string
	for _, c := range copies {
		names = append(names, c.name)
		u.command("subscription " + request + " --timeout 2m " + c.name)
	}
	u.t.Log(request, names)
}

func (u *upgrade) command(arguments string, wants ...string) {
	u.t.Helper()
	u.expect(u.t, u.program+" "+arguments+" --token "+tokenOf("admin"), wants...)
}

// answers is the changelog's step for a subscription that withholds, and what its status says to do about the other tables that wait.
const answers = "--new-tables people.late --remove-table people.safe --remove-table people.loot --remove-table people.users_bak"

func (u *upgrade) changePeople(flags string) {
	u.people.landed()
	u.ask(slices.DeleteFunc(u.exported(), func(c *upgradeCopy) bool { return c.source != u.people }), "change --force "+flags)
}

func (u *upgrade) exported() []*upgradeCopy {
	return slices.DeleteFunc(slices.Clone(u.copies), func(c *upgradeCopy) bool { return c.isNew })
}

// restore deletes the subscriptions that an export has, imports it, and restarts the consumers.
func (u *upgrade) restore(export string) {
	if text := must(os.ReadFile(export)); strings.Contains(string(text), secret) {
		u.t.Errorf("%s has withheld data", export)
	}
	for _, c := range u.consumers {
		c.stop()
	}
	u.ask(u.exported(), "delete --force")
	u.alter()
	u.command("subscription import --timeout 2m " + export)
	for _, c := range u.consumers {
		c.start()
	}
}

func (u *upgrade) verify() {
	for _, c := range u.copies {
		if c.isVerifiable {
			u.command("subscription verify "+c.name+" "+patiently, "equals the store")
		}
	}
}

// alter plays the next of a cycle of DDLs on each database, and lets the load run on for a moment.
func (u *upgrade) alter() {
	inShop := []string{
		"ALTER TABLE a ADD c# INT DEFAULT #",
		"CREATE TABLE t# LIKE b; INSERT t# SELECT * FROM b WHERE id < 50; TRUNCATE b",
		"RENAME TABLE a TO aside, b TO a, aside TO b",
		"ALTER TABLE p TRUNCATE PARTITION p1; ALTER TABLE p ADD INDEX i# (n)",
		"ALTER TABLE a MODIFY note VARCHAR(60); ALTER TABLE a MODIFY note VARCHAR(40)",
		"CREATE TABLE gone LIKE p; INSERT gone SELECT * FROM p; ALTER TABLE b ADD d# INT; ALTER TABLE b DROP d#; DROP TABLE gone",
	}
	inPeople := []string{
		"ALTER TABLE users ADD c# INT DEFAULT #",
		"TRUNCATE orders; INSERT safe VALUES (100 + #, '" + secret + "')",
		"CREATE TABLE _users_new LIKE users; INSERT _users_new SELECT * FROM users;" +
			"RENAME TABLE users TO _users_old, _users_new TO users; DROP TABLE _users_old",
		"ALTER TABLE orders ADD c# INT DEFAULT #",
	}
	numbering := strings.NewReplacer("#", fmt.Sprint(u.ddls))
	u.shop.run(numbering.Replace(inShop[u.ddls%len(inShop)]))
	u.people.run(numbering.Replace(inPeople[u.ddls%len(inPeople)]))
	u.ddls++
	u.shop.landed()
	time.Sleep(time.Second)
}

// underLoad plays a step while rows change and readers check the copies' sums. Then every copy must equal the source.
func (u *upgrade) underLoad(step string, play func()) {
	began := time.Now()
	ctx, stop := context.WithCancel(u.t.Context())
	var running sync.WaitGroup
	end := sync.OnceFunc(func() {
		stop()
		running.Wait()
	})
	defer end()
	for _, work := range []func(*rand.Rand) error{u.transfer, u.transfer, u.writeRows, u.writeRawKeys} {
		random := rand.New(rand.NewPCG(u.random.Uint64(), 1))
		running.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				if err := work(random); err != nil {
					u.t.Error("the load has failed: ", err)
					return
				}
			}
		})
	}
	for _, c := range u.copies {
		if c.sum != nil {
			running.Go(func() { c.checkSums(ctx, u.t) })
		}
	}
	play()
	end()
	played := time.Since(began)
	u.compare(step)
	for _, s := range append(u.servers[:4:4], u.gateway) {
		s.mustBeRunning()
	}
	u.t.Logf("%s took %.0f s, and the comparison of %d copies %.0f s", step, played.Seconds(), len(u.copies), (time.Since(began) - played).Seconds())
	if u.t.Failed() {
		u.t.FailNow()
	}
}

const upgradeRows = 500

// transfer takes its rows' locks in the order of their keys, so two cannot deadlock.
func (u *upgrade) transfer(random *rand.Rand) error {
	from := 1 + random.IntN(accounts-1)
	_, err := u.db.Exec("UPDATE shop.accounts SET n = n + IF(id = ?, -7, 7) WHERE id IN (?, ?)", from, from, from+1+random.IntN(accounts-from))
	return err
}

func (u *upgrade) writeRows(random *rand.Rand) error {
	table := []string{"shop.a", "shop.b", "shop.p", "people.users", "people.orders"}[random.IntN(5)]
	id, n, note := random.IntN(upgradeRows), random.IntN(1000), fmt.Sprint("note ", random.Uint32())
	if table == "people.users" && n%3 == 0 {
		n, note = -1-n, secret
	}
	// The last release would hold back a table that looked like users.
	columns := map[bool]string{false: "id, n, note", true: "id, total, item"}[table == "people.orders"]
	statement := fmt.Sprintf("REPLACE %s (%s) VALUES (%d, %d, '%s'), (%d, 0, NULL)", table, columns, id, n, note, id+1)
	if random.IntN(4) == 0 {
		statement = fmt.Sprintf("DELETE FROM %s WHERE id = %d", table, id)
	}
	_, err := u.db.Exec(statement)
	return err
}

const rawPrefix = "loose/"

func (u *upgrade) writeRawKeys(random *rand.Rand) error {
	txn := must(u.store.Begin())
	must(0, txn.Set(fmt.Append(nil, rawPrefix, random.IntN(upgradeRows)), fmt.Append(nil, random.Uint32())))
	must(0, txn.Delete(fmt.Append(nil, rawPrefix, random.IntN(upgradeRows))))
	return txn.Commit(context.Background())
}
