package tables

import (
	"bytes"
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
)

// planted is short, since a key has its text in pieces of eight bytes.
const planted = "PLANTED"

// spellings has the marker as it is in hex, and at each offset in base64.
func spellings() []string {
	all := []string{planted, fmt.Sprintf("%x", planted), fmt.Sprintf("%X", planted)}
	for offset := range 3 {
		all = append(all, base64.StdEncoding.EncodeToString([]byte("  "[:offset] + planted))[(offset*8+5)/6:(offset+len(planted))*8/6])
	}
	return all
}

// plantedShop has a table whose secret column has a marker, as do the rows and keys of every tenant but the first, and all of an excluded table.
type plantedShop struct {
	*session
	lab                     *lab
	dir                     string
	random                  *rand.Rand
	table, secret, excluded string
	// times has the ends of the rounds.
	times []uint64
	count int
}

func (p *plantedShop) next(prefix string) string {
	p.count++
	return fmt.Sprint(prefix, p.count)
}

func (p *plantedShop) play(statements string) {
	p.t.Helper()
	p.t.Log(statements)
	p.run(statements)
}

func (p *plantedShop) write(note string) {
	p.run(fmt.Sprintf("REPLACE INTO %s (id, tenant, note, %s) VALUES ('%d', 1, '%s', '%s')", p.table, p.secret, p.random.IntN(4), note, planted))
	// So many that some page of a scan ends at one.
	const numbers = "WITH RECURSIVE n (i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < 5)"
	p.run(fmt.Sprintf("REPLACE INTO %s (id, tenant, note, %s) %s SELECT CONCAT(i, '%s'), 2, '%[4]s%s', '%[4]s' FROM n", p.table, p.secret, numbers, planted, note))
	p.run(fmt.Sprintf("REPLACE INTO %s (card, holder) VALUES ('%d%s', '%[3]s')", p.excluded, p.random.IntN(4), planted))
}

func (p *plantedShop) ddls() []func() {
	renameSecret := func(format string) func() {
		return func() {
			name := p.next("c")
			p.play("ALTER TABLE " + p.table + fmt.Sprintf(format, p.secret, name))
			p.secret = name
		}
	}
	rename := func(table *string) func() {
		return func() {
			name := p.next("t")
			p.play("RENAME TABLE " + *table + " TO " + name)
			*table = name
		}
	}
	return []func(){
		renameSecret(" RENAME COLUMN %s TO %s"),
		func() { renameSecret(fmt.Sprintf(" CHANGE %%s %%s CHAR(%d)", 200-p.count))() },
		rename(&p.table),
		rename(&p.excluded),
		func() { p.play(onlineAlter(p.excluded, "card, holder", "ADD "+p.next("x")+" INT")) },
		func() { // Online schema changes that are still copying, or were abandoned.
			for _, table := range []string{p.table, p.excluded} {
				p.play(fmt.Sprintf("CREATE TABLE %s LIKE %s; INSERT INTO %[1]s SELECT * FROM %[2]s", p.next("s"), table))
			}
		},
		func() { p.play(onlineAlter(p.table, "id, tenant, note, "+p.secret, "ADD "+p.next("x")+" INT")) },
		func() {
			for _, table := range []*string{&p.table, &p.excluded} {
				name := p.next("t")
				p.play(fmt.Sprintf("RENAME TABLE %s TO yard.t; ALTER TABLE yard.t PARTITION BY KEY () PARTITIONS 2; RENAME TABLE yard.t TO %s", *table, name))
				*table = name
			}
		},
		func() { p.play("TRUNCATE " + p.table + "; TRUNCATE " + p.excluded) },
		func() {
			p.play(fmt.Sprintf("CREATE TABLE %s (id INT PRIMARY KEY, ssn TEXT, loud TEXT AS (UPPER(ssn)) STORED); INSERT INTO %[1]s (id, ssn) VALUES (1, '%s')", p.next("g"), planted))
		},
	}
}

// each runs a script for every subscription at once, and keeps what it prints.
func (p *plantedShop) each(script string) {
	p.t.Helper()
	p.lab.expect(p.t, `set -o pipefail; for n in stream files hook canal debezium mysql postgres; do (`+script+`) 2>&1 | tee -a `+p.dir+`/$n.out & all="$all $!"; done; for pid in $all; do wait $pid; done`)
}

// seek names the narrowed table if it must, since a DDL has brought that from outside the rules.
func (p *plantedShop) seek(flags string) {
	seek := "fairfeed subscription seek $n --force " + flags
	p.each(seek + " || { fairfeed subscription change $n --add-table shop." + p.table + " && " + seek + "; }")
}

func (p *plantedShop) leaveOut(column string) {
	p.each("fairfeed subscription change $n --force --add-table shop." + p.table + " --columns '!ssn, !" + column + "'")
}

func (p *plantedShop) commands() []func() {
	return []func(){
		func() { p.seek("--snapshot --to now") },
		func() { p.seek("--to now") },
		func() { p.seek(fmt.Sprint("--snapshot --to ", p.times[p.random.IntN(len(p.times))])) },
		func() { p.leaveOut(p.secret) },
		func() {
			p.lab.expect(p.t, "fairfeed subscription export saved.json; fairfeed subscription delete stream --force; fairfeed subscription import saved.json")
		},
	}
}

// record returns a file in which mustNotHaveLeaked looks.
func (p *plantedShop) record(name string) *os.File {
	file := must(os.OpenFile(filepath.Join(p.dir, name+".got"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600))
	p.t.Cleanup(func() { _ = file.Close() })
	return file
}

// tap returns a way to a new database, and records all that is sent along it.
func (p *plantedShop) tap(kind string) (uri string) {
	d, file, listener := startDatabase(p.t, kind), p.record(kind), must(net.Listen("tcp", "127.0.0.1:0"))
	p.t.Cleanup(func() { _ = listener.Close() })
	pass := func(to net.Conn, from io.Reader) {
		_, _ = io.Copy(to, from)
		_ = to.Close()
	}
	go func() {
		for in, err := listener.Accept(); err == nil; in, err = listener.Accept() {
			if out, err := net.Dial("tcp", d.address); err == nil {
				go pass(out, io.TeeReader(in, file))
				go pass(in, out)
			}
		}
	}()
	return d.uri(listener.Addr().String(), "")
}

// peek records a plain gRPC stream from the acknowledged position up to ts, with its positions and its error.
func (p *plantedShop) peek(ts uint64, transactions bool) {
	conn, file := must(grpc.NewClient(p.lab.pullers[0], grpc.WithTransportCredentials(insecure.NewCredentials()))), p.record("grpc")
	defer conn.Close()
	ctx, cancel := context.WithTimeout(p.t.Context(), patience)
	defer cancel()
	stream, err := fairfeedv1.NewFairfeedClient(conn).Subscribe(ctx, &fairfeedv1.SubscribeRequest{Name: "stream", Peek: true, Transactions: transactions})
	for event := new(fairfeedv1.SubscribeResponse); err == nil && event.GetCheckpoint().GetWatermark() < ts; {
		event, err = stream.Recv()
		must(fmt.Fprintf(file, "%s %v\n", must(proto.Marshal(event)), err))
	}
	check(p.t, ctx.Err())
}

// mustNotHaveLeaked looks at what the consumers and the sinks' destinations got, the statuses, the dead letters and the logs.
func (p *plantedShop) mustNotHaveLeaked() {
	check(p.t, filepath.WalkDir(p.dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || strings.Contains(path, "/logs/") && !strings.HasSuffix(path, ".log") { // A puller's own data has whole rows.
			return nil //nolint:nilerr // A sink has removed a temporary file.
		}
		text, _ := os.ReadFile(path)
		for _, marker := range spellings() {
			if i := bytes.Index(text, []byte(marker)); i >= 0 {
				p.t.Errorf("with -seed %d, %s has %q", *seed, path, text[max(i-100, 0):i+len(marker)])
				break
			}
		}
		return nil
	}))
	if p.t.Failed() {
		p.t.FailNow()
	}
}

func TestAMarkerInWithheldColumnsAndRowsNeverGetsOut(t *testing.T) {
	t.Parallel()
	testtool.Find(t, "mysqld")
	testtool.Find(t, "curl")
	dir, brokers := t.TempDir(), startBrokers(t)
	f := startLab(t, "--keep", dir+"/logs", "--set", fmt.Sprintf("pullers.flags=[--sink-dir, %q]", dir)).addFront(t)
	p := &plantedShop{session: f.createDatabase(t, "shop"), lab: f.lab, dir: dir, random: rand.New(rand.NewPCG(*seed, 51)), table: "orders", secret: "ssn", excluded: "cards"}
	requests := p.record("hook")
	hook := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(io.TeeReader(r.Body, requests)); strings.Contains(string(body), "unwelcome") {
			w.WriteHeader(http.StatusUnprocessableEntity)
		}
	}))
	t.Cleanup(hook.Close)
	p.run(`CREATE DATABASE yard; CREATE TABLE orders (id VARBINARY(20) PRIMARY KEY, tenant INT, note TEXT, ssn VARCHAR(250));
		CREATE TABLE cards (card VARBINARY(20) PRIMARY KEY, holder TEXT)`)
	p.write("first")
	p.times = append(p.times, p.landed())
	p.each(`declare -A sink=([files]='file:files?` + quick + `' [hook]='` + hook.URL + `/?flush-interval=200ms&dead-letter=file:letters'
			[canal]=` + brokers.uri("cdc.canal") + ` [debezium]=` + brokers.uri("cdc.debezium?protocol=debezium") + ` [mysql]='` + p.tap(mySQL) + `' [postgres]='` + p.tap(postgreSQL) + `')
		fairfeed subscription create $n --timeout 2m --table 'shop.*' --table '!shop.cards' --columns '!ssn' --where 'shop.orders: tenant = 1' --new-tables 'shop.g*' \
			--previous-values --scan-rate 30 --sink "${sink[$n]}"`)
	look := func() {
		p.peek(p.landed(), len(p.times)%2 == 0)
		// A rename may rightly have stopped the stream.
		p.each(`[ $n != stream ] || fairfeed consume $n --ack --take-over --until now || true; fairfeed subscription describe $n
			for page in v1/subscriptions/$n "?subscription=$n" metrics; do curl -fsS $FAIRFEED_SERVER/$page; done`)
		p.mustNotHaveLeaked()
	}
	look()
	ddls, commands := p.ddls(), p.commands()
	order := append(p.random.Perm(len(ddls)), p.random.Perm(len(ddls))...) // So every seed plays each.
	for round, command := range p.random.Perm(len(commands)) {
		for _, ddl := range order[3*round:][:3] {
			ddls[ddl]()
			p.write(p.next("note"))
		}
		p.times = append(p.times, p.landed())
		t.Log("command", command)
		commands[command]()
		look()
	}

	p.leaveOut("c*")
	p.write("unwelcome")
	end := p.landed()
	look()
	for _, name := range []string{"files", "hook", "canal", "debezium", mySQL, postgreSQL} {
		f.awaitSink(t, name, end)
	}
	must(fmt.Fprint(p.record("kafka"), brokers.records(t, "")))
	for _, name := range []string{"stream.out", "grpc.got", "kafka.got", "mysql.got", "postgres.got"} {
		if text := string(must(os.ReadFile(filepath.Join(dir, name)))); !strings.Contains(text, "unwelcome") {
			t.Errorf("%s lacks the last row", name)
		}
	}
	await(t, "a dead letter", func() bool { return len(must(filepath.Glob(dir+"/letters/hook/*.json"))) > 0 })
	p.mustNotHaveLeaked()
}
