package tables

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
)

const hashedOrders = `CREATE TABLE orders (id INT PRIMARY KEY, total INT, old INT) PARTITION BY HASH (id) PARTITIONS 2;
	INSERT orders VALUES (1, 10, 1), (2, 20, 2), (3, 30, 3); CREATE TABLE carts (id INT PRIMARY KEY, total INT, old INT) SELECT * FROM orders;
	CREATE TABLE users LIKE carts; INSERT users SELECT * FROM carts`

// None of these changes a row. The last two are a conversion if they are taken as one.
const skippedDDLs = `ALTER TABLE orders ADD PARTITION PARTITIONS 1; RENAME TABLE carts TO baskets; ALTER TABLE baskets MODIFY id BIGINT;
	ALTER TABLE users DROP old; ALTER TABLE users ADD fresh INT DEFAULT 7`

// The cases share their servers, and mostly wait.
func TestSinksKeepTheirRowsThroughOperationsAmongDDLs(t *testing.T) {
	t.Parallel()
	testtool.Find(t, "mysqld")
	dir := t.TempDir()
	k := topics{brokers: startBrokers(t)}
	g := replicaRig{target: startDatabase(t, postgreSQL)}
	k.front = startLab(t, "--set", fmt.Sprintf("pullers.flags=[--sink-dir, %q, --memory-limit, 4GiB]", dir)).addFront(t)
	g.front = k.front
	var playing sync.WaitGroup
	for name, test := range map[string]func(*testing.T){
		"a topic is sought past DDLs":                k.seekPastDDLs,
		"a topic gets another key":                   k.changeTheKey,
		"a replica is sought past DDLs":              g.seekPastDDLs,
		"an adopted replica gets other rules":        g.changeAdoptedRules,
		"a replica is imported from before a DDL":    g.importBehindADDL,
		"files get a condition after a seek back":    func(t *testing.T) { k.narrowFilesAfterASeek(t, dir) },
		"a move of files is undone and made again":   k.redoAMove,
		"a replica is imported from before a rename": g.importBehindARename,
		"a webhook moves to another receiver":        k.moveToAnotherReceiver,
	} {
		playing.Go(func() { t.Run(name, test) })
	}
	playing.Wait()
}

// operate runs some `fairfeed subscription` commands, each a verb and its flags.
func (l *lab) operate(t *testing.T, name string, commands ...string) {
	t.Helper()
	for _, command := range commands {
		verb, flags, _ := strings.Cut(command, " ")
		l.expect(t, fmt.Sprintf("fairfeed subscription --timeout 2m %s %s %s", verb, name, flags))
	}
}

func (l *lab) pauseSink(t *testing.T, name string) {
	l.operate(t, name, "pause")
	await(t, name+" is paused", func() bool {
		return must(l.api.DescribeSubscription(t.Context(), &fairfeedv1.DescribeSubscriptionRequest{Name: name})).Parts[0].Sink.GetRunner() == ""
	})
}

func (k topics) seekPastDDLs(t *testing.T) {
	s := k.createDatabase(t, "skipping")
	s.run(hashedOrders)
	s.landed()
	k.create(s, "skipping", "{schema}.{table}")
	k.mustEqual(s, "skipping")
	k.pauseSink(t, "skipping")
	s.run(skippedDDLs)
	s.landed()
	k.operate(t, "skipping", "seek --to now --force", "resume")
	k.mustEqual(s, "skipping")
}

func (k topics) changeTheKey(t *testing.T) {
	s := k.createDatabase(t, "rekeyed")
	s.run("CREATE TABLE users (email VARCHAR(9), n INT NOT NULL, PRIMARY KEY (email) /*T![clustered_index] NONCLUSTERED */)")
	s.landed()
	k.create(s, "rekeyed", "all?replaced-key=broadcast", "--columns '!email'")
	s.run("INSERT users VALUES ('a', 1), ('b', 2); ALTER TABLE users ADD UNIQUE INDEX (n)")
	k.awaitSink(t, "rekeyed", s.landed())
	if rows := canalCopy(t, k.records(t, "rekeyed.")); len(rows) != 2 {
		t.Errorf("the topic has %q", rows)
	}
	k.operate(t, "rekeyed", "change --columns '' --changes-only --force")
	s.run("INSERT users VALUES ('c', 3)")
	k.mustEqual(s, "rekeyed")
}

func (g replicaRig) seekPastDDLs(t *testing.T) {
	s, r := g.start(t, "sought", hashedOrders)
	r.create(g.uri(""), "").mustEqual()
	r.pause()
	s.run(skippedDDLs)
	s.landed()
	r.command("seek", "--force --to now")
	r.command("resume", "")
	s.run("INSERT orders VALUES (4, 40, 4)")
	g.awaitSink(t, r.name, s.landed())
	const all = `SELECT id, total FROM sought.orders UNION ALL SELECT id, total FROM sought.baskets
		UNION ALL SELECT id, fresh FROM sought.users ORDER BY 1, 2`
	if got, want := fmt.Sprint(r.query(all)), fmt.Sprint(s.query(all)); got != want {
		t.Errorf("the replica has %s, want %s", got, want)
	}
}

func (g replicaRig) changeAdoptedRules(t *testing.T) {
	const tables = `CREATE TABLE taken.orders (id INT PRIMARY KEY, total INT); INSERT INTO taken.orders VALUES (1, 10), (2, 20), (3, 300);
		CREATE TABLE taken.users (id INT PRIMARY KEY); INSERT INTO taken.users VALUES (1)`
	s, r := g.start(t, "taken", tables)
	r.run("CREATE SCHEMA taken;" + tables)
	flags := fmt.Sprint("--table '!taken.users' --start-ts ", s.landed())
	r.create(g.uri("adopt=true"), flags).mustEqual()
	g.operate(t, r.name, "change --where 'taken.orders: total > 100' --force")
	s.run("DELETE FROM orders WHERE id = 1; UPDATE orders SET total = 21 WHERE id = 2; UPDATE users SET id = 2")
	r.reach("watermark")
	g.operate(t, r.name, "change --where '' --force", "change --add-table taken.users")
	r.mustEqual()
	g.operate(t, r.name, "change --parts 2 --force")
	r.create(g.uri("adopt=true"), flags)
}

func (g replicaRig) importBehindADDL(t *testing.T) {
	s, r := g.start(t, "imported", "CREATE TABLE users (id INT PRIMARY KEY, points INT); INSERT users VALUES (1, 1)")
	r.create(g.uri(""), "").mustEqual()
	g.awaitSink(t, r.name, s.landed())
	export := must(exportOf(t.Context(), g.api, r.name))
	s.run("UPDATE users SET points = 2; ALTER TABLE users MODIFY points BIGINT; INSERT users VALUES (2, 5000000000)")
	g.operate(t, r.name, "change --rescan-table imported.users --force")
	s.run("UPDATE users SET points = points + 1")
	r.mustEqual()
	g.operate(t, r.name, "delete --force")
	must(g.api.ImportSubscriptions(t.Context(), export))
	s.run("INSERT users VALUES (3, 3)")
	r.mustEqual()
}

func (g replicaRig) importBehindARename(t *testing.T) {
	s, r := g.start(t, "hidden", "CREATE TABLE staff (id INT PRIMARY KEY, ssn INT)")
	r.create(g.uri(""), "--columns '!ssn' --new-tables '*.*'")
	g.awaitSink(t, r.name, s.landed())
	export := must(exportOf(t.Context(), g.api, r.name))
	s.run("CREATE TABLE users (id INT PRIMARY KEY, age INT, ssn CHAR(9)); INSERT users VALUES (1, 2, 'secret'); ALTER TABLE users RENAME COLUMN ssn TO tax_id")
	s.landed()
	g.operate(t, r.name, "change --columns '!ssn, !tax_id' --force")
	g.awaitSink(t, r.name, must(g.store.GetTimestamp(t.Context())))
	g.operate(t, r.name, "delete --force")
	must(g.api.ImportSubscriptions(t.Context(), export))
	await(t, "the export's rules stop at the rename", func() bool { return strings.Contains(r.status().GetLastError(), `its column "tax_id"`) })
	g.operate(t, r.name, "change --columns '!ssn, !tax_id' --force")
	r.reach("watermark")
	if rows := fmt.Sprint(r.query("SELECT * FROM hidden.users")); rows != "[[1 2]]" {
		t.Errorf("the replica has %s", rows)
	}
}

func (f *front) narrowFilesAfterASeek(t *testing.T, dir string) {
	s, folder := f.createDatabase(t, "lake"), tableFolder(dir+"/lake")
	s.run("CREATE TABLE orders (id INT PRIMARY KEY, paid INT) PARTITION BY RANGE (id) (PARTITION p0 VALUES LESS THAN (10)); INSERT orders VALUES (1, 1), (2, 0)")
	before := s.landed()
	f.operate(t, "lake", "create --table 'lake.*' --sink 'file:lake?format=parquet&"+quick+"'")
	s.run("ALTER TABLE orders ADD PARTITION (PARTITION p1 VALUES LESS THAN (20)); INSERT orders VALUES (11, 1), (12, 0)")
	f.awaitSink(t, "lake", s.landed())
	f.pauseSink(t, "lake")
	f.operate(t, "lake", fmt.Sprint("seek --force --to ", before), "change --where 'paid = 1' --force", "resume")
	s.run("DELETE FROM orders WHERE paid = 0")
	folder.await(t, s.landed()).mustEqualInDuckDB(t, s.selectWhere("table_schema = DATABASE()"))
}

func (f *front) redoAMove(t *testing.T) {
	const name, move = "archive", "update --sink 'file:archive-new?" + quick + "'"
	s := f.createDatabase(t, name)
	s.run("CREATE TABLE events (id INT PRIMARY KEY AUTO_INCREMENT)")
	deliver := func(command ...string) {
		f.operate(t, name, command...)
		s.run("INSERT events VALUES ()")
		f.awaitSink(t, name, s.landed())
	}
	deliver("create --table 'archive.*' --snapshot=no --sink 'file:archive-old?" + quick + "'")
	export := must(exportOf(t.Context(), f.api, name))
	deliver(move)
	f.operate(t, name, "delete --force")
	export.Claim = true
	must(f.api.ImportSubscriptions(t.Context(), export))
	deliver()
	f.expect(t, "! fairfeed subscription "+move+" "+name+" 2>&1", "would leave a hole")
}

func (f *front) moveToAnotherReceiver(t *testing.T) {
	s, hook := f.createDatabase(t, "moved"), newTableHook(t)
	s.run("CREATE TABLE users (id INT PRIMARY KEY); INSERT users VALUES (1)")
	s.landed()
	generation := func() uint64 {
		return must(f.api.DescribeSubscription(t.Context(), &fairfeedv1.DescribeSubscriptionRequest{Name: "moved"})).Generation
	}
	f.operate(t, "moved", "create --table 'moved.*' --sink '"+hook.url+"'")
	f.awaitSink(t, "moved", s.landed())
	if f.operate(t, "moved", "update --sink '"+hook.url+"&receiver=blue'"); generation() != 1 {
		t.Error("a name for the same receiver sends the rows again")
	}
	if f.operate(t, "moved", "update --sink '"+hook.url+"&receiver=green'"); generation() == 1 {
		t.Error("another receiver gets no rows")
	}
}

func TestRawKeysAreRightAfterASeekPastDDLs(t *testing.T) {
	t.Parallel()
	lab := startLab(t)
	source, r := &rawSource{source: newSource(t, lab.store, *seed)}, newRawCopy()
	for range 40 {
		source.step()
	}
	catchUp := func() {
		now := source.now()
		check(t, r.consume(t.Context(), lab.api, "keys", client.Options{}, func() bool { return r.watermark() >= now }))
	}
	must(lab.api.CreateSubscription(t.Context(), &fairfeedv1.CreateSubscriptionRequest{
		Spec: &fairfeedv1.SubscriptionSpec{Name: "keys", Prefixes: [][]byte{[]byte("t")}}, SqlKeysOnly: true,
	}))
	catchUp()
	source.alterAlone(10)
	fullest := slices.MaxFunc(source.tables, func(a, b *table) int { return len(a.rows) - len(b.rows) })
	source.tables = slices.DeleteFunc(source.tables, func(t *table) bool { return t == fullest })
	source.commit()
	must(lab.api.SeekSubscription(t.Context(), &fairfeedv1.SeekSubscriptionRequest{Name: "keys"}))
	source.step()
	catchUp()
	if got, want := r.seen[len(r.seen)-1].text, source.visible[len(source.visible)-1].text; got != want {
		t.Errorf("the copy is\n%s\nand the keys are\n%s", got, want)
	}
}
