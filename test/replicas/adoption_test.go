package replicas

import (
	"context"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

const plainTable = "CREATE TABLE @.t (id bigint PRIMARY KEY, n bigint)"

// reload is the remedy of a seek with a snapshot.
func (r *replica) reload(b batch) {
	r.Helper()
	r.seek(b.ts, r.tables...)
	r.skipped = false
	r.deliver(b)
}

// A table that the sink takes holds the source's rows exactly.
var adoptionCases = map[string]func(*replica){
	"an empty table gets the source's collation": func(r *replica) {
		t := r.table(1, "t", 1, number("id"), text("s", "utf8mb4_bin")).unique(0, "s")
		r.exec("CREATE TABLE @.t (id bigint PRIMARY KEY, s " + r.caseless() + ", CONSTRAINT u UNIQUE (s))")
		r.load([]table{t}, t.put(1, "aB"), t.put(2, "Ab"))
		r.expectWhole("1:aB 2:Ab")
	},

	"a table that keeps its rows gets the source's collation": func(r *replica) {
		t := r.table(1, "t", 1, text("s", "utf8mb4_bin"))
		r.exec("CREATE TABLE @.t (s " + r.caseless() + " PRIMARY KEY); INSERT INTO @.t VALUES ('aB'), ('xY')")
		r.takeOver(t)
		r.deliver(at(11, t.put("Ab")), at(20, t.put("Xy")), at(21, remove(t.put("Xy"))))
		r.expectWhole("Ab aB xY")
	},

	"the source's foreign keys hinder no DDL": func(r *replica) {
		t := r.table(1, "t", 1, text("s", "utf8mb4_bin"))
		bare := r.table(2, "child", 1, number("id"))
		child := bare.with(text("s", "utf8mb4_bin"))
		r.exec("CREATE TABLE @.t (s " + r.caseless() + " PRIMARY KEY); INSERT INTO @.t VALUES ('a')")
		r.exec("CREATE TABLE @.child (id bigint PRIMARY KEY, s " + r.caseless() + ", FOREIGN KEY (s) REFERENCES @.t (s)); INSERT INTO @.child VALUES (1, 'a')")
		r.takeOver(t, child)
		if err := r.try(at(11, t.put("A")), ddl(20, child, bare)); r.kind != postgreSQL {
			sinktest.Fails(r, err, "DROP FOREIGN KEY")
		}
		r.deliver()
		r.expectWhole("A a")
		r.expect("SELECT * FROM @.child", "1")
	},

	"a column comes to hold NULL and every text": func(r *replica) {
		stamp := &fairfeedv1.Column{Name: "at", Type: fairfeedv1.Column_TIMESTAMP, Nullable: true}
		t := r.table(1, "t", 1, number("id"), text("s", "utf8mb4_bin"), stamp)
		r.exec("CREATE TABLE @.t (id bigint PRIMARY KEY, " + r.either("s varchar(20) CHARSET latin1, at timestamp", "s varchar(2), at timestamptz") + " NOT NULL)")
		r.load([]table{t}, t.put(1, "中   ", nil))
		r.expectWhole("1:中   :")
	},

	"an index that the table lacked can be dropped": func(r *replica) {
		bare := r.plain(1, "t")
		t := bare.unique(0, "n").edit(func(t *fairfeedv1.Table) { t.Indexes[1].Unique = false })
		r.exec(plainTable + "; INSERT INTO @.t VALUES (1, 1)")
		r.takeOver(t)
		r.deliver(at(20), ddl(21, t, bare))
		r.expectWhole("1:1")
	},

	"a unique key over less than the source's is refused": func(r *replica) {
		t := r.table(1, "t", 1, number("id"), text("s", "utf8mb4_bin")).unique(0, "s")
		r.exec("CREATE TABLE @.t (id bigint PRIMARY KEY, s varchar(20)); CREATE UNIQUE INDEX u ON @.t " + r.either("(s(1))", "(left(s, 1))"))
		r.tables = []table{t}
		sinktest.Stops(r, r.try(scan(startTS, r.tables, t.put(1, "aa"), t.put(2, "ab"))), "unique key")
		r.exec(r.either("DROP INDEX u ON @.t", "DROP INDEX @.u") + "; CREATE UNIQUE INDEX u ON @.t (s)")
		r.deliver()
		r.expectWhole("1:aa 2:ab")
	},

	"a unique key that the sink would cut short lets values swap": func(r *replica) {
		t := r.table(1, "t", 1, number("id"), varchar("s", 700), number("n")).unique(0, "s", "n")
		r.exec("CREATE TABLE @.t (id bigint PRIMARY KEY, s varchar(700), n bigint, CONSTRAINT u UNIQUE " + r.either("(s, n))", "(n, s))"))
		r.params = "parts=4"
		var rows, swaps []change.Change
		for n := range 8 {
			rows, swaps = append(rows, t.put(n<<8, "a", n)), append(swaps, update(t.put(n<<8, "a", n), t.put(n<<8, "a", 7-n)))
		}
		r.load([]table{t}, rows...)
		sinktest.Must(r, r.persist(at(20, swaps...)))
		r.expect("SELECT count(*) FROM @.t WHERE id = 256 * (7 - n)", "8")
		r.expect(shownWatermark, "20")
	},

	"a generated column gets the source's values": func(r *replica) {
		for _, expression := range []string{"`id` * 2", "abs(`id` * 2)"} {
			r := r.newReplica(r.T)
			t := r.plain(1, "t").edit(func(t *fairfeedv1.Table) { t.Columns[1].GeneratedExpression = expression })
			r.exec("CREATE TABLE @.t (id bigint PRIMARY KEY, n bigint GENERATED ALWAYS AS (id * 3) STORED); INSERT INTO @.t (id) VALUES (1)")
			r.takeOver(t)
			if err := r.try(at(20, t.put(2, 4))); r.kind == postgreSQL || expression[0] == 'a' { // The server does not compute these.
				sinktest.Stops(r, err, "computes its column n in another way")
				r.reload(scan(30, r.tables, t.put(1, 2), t.put(2, 4)))
			}
			r.expectWhole("1:2 2:4")
		}
	},

	"other partitions than the source's need a snapshot": func(r *replica) {
		for _, partitions := range []string{"HASH (id) PARTITIONS 4", "HASH (id + 1) PARTITIONS 2"} {
			r := r.newReplica(r.T)
			t := r.plain(1, "t").hashed()
			r.exec(plainTable + r.either(" PARTITION BY "+partitions, "") + "; INSERT INTO @.t VALUES (2, 2), (3, 3)")
			r.takeOver(t)
			sinktest.Stops(r, r.try(at(20)), "does not have the source's partitions")
			r.reload(scan(30, r.tables, t.put(2, 2), t.put(3, 3)))
			r.deliver(ddl(31, t, t.edit(func(t *fairfeedv1.Table) { t.Partitioning.Partitions[0].Id = 50 })))
			r.expect("SELECT id FROM @.t", "3")
		}
	},

	"a table that is added later is not taken on trust": func(r *replica) {
		t, added := r.plain(1, "t"), r.plain(2, "added")
		r.exec(plainTable + "; INSERT INTO @.t VALUES (1, 1); CREATE TABLE @.added (id bigint PRIMARY KEY, n bigint)")
		r.takeOver(t)
		r.deliver(at(20))
		r.tables = []table{t, added}
		r.deliver(at(21))
		r.expectNoWatermark()
		r.deliver(scan(22, []table{added}, added.put(1, 1)))
		r.expectWhole("1:1")
	},

	"empty tables to which a sink has moved are not taken on trust": func(r *replica) {
		r.exec(plainTable)
		r.takeOver()
		r.seek(20, r.plain(1, "t"))
		r.deliver(at(21))
		r.expectNoWatermark()
	},

	"a table that was left in mid-reload needs a snapshot, and keeps its rows": func(r *replica) {
		t := r.plain(1, "t")
		r.load([]table{t}, t.put(1, 1), t.put(2, 2))
		r.deliver(scan(20, r.tables).unfinished())
		next := r.successor()
		next.takeOver(t)
		sinktest.Stops(r, next.try(at(21)), "was not whole")
		next.reload(scan(30, r.tables, t.put(1, 1)))
		next.expectWhole("1:1")
	},

	"an emptied table goes only to a successor of the same name": func(r *replica) {
		t := r.plain(1, "t")
		r.load([]table{t}, t.put(1, 1))
		r.exec("TRUNCATE @.t")
		stranger, next := r.newReplica(r.T), r.successor()
		stranger.tables = r.tables
		sinktest.Stops(r, stranger.try(scan(startTS, r.tables)), "belongs to another subscription")
		next.load([]table{t}, t.put(2, 2))
		next.expectWhole("2:2")
	},

	"a living subscription's table is not adopted": func(r *replica) {
		t := r.plain(1, "t")
		r.load([]table{t}, t.put(1, 1))
		rival, delivers := r.newReplica(r.T), true
		rival.tables, rival.params = r.tables, "adopt=true"
		rival.part.Delivers = func(_ context.Context, name string, id uint64) (bool, error) {
			return delivers && name == r.part.Name && id == r.part.ID, nil
		}
		sinktest.Stops(r, rival.try(scan(startTS, r.tables)), "which still exists")
		delivers = false
		w := r.running()
		sinktest.Stops(r, rival.try(), "another cluster is writing")
		sinktest.Must(r, r.goOn(w, at(20, t.put(2, 2))))
		r.expectWhole("1:1 2:2")
	},

	"a table whose remedy is to leave it out keeps its rows": func(r *replica) {
		t := r.plain(1, "t")
		r.load([]table{t}, t.put(1, 1))
		r.exec("ALTER TABLE @.t ADD own bigint")
		sinktest.Stops(r, r.try(ddl(20, t, t.with(number("own")))), "rename the table at the replica, which keeps its rows, and leave it out")
		r.moveAway("t")
		r.seek(createdTS)
		r.deliver(at(21))
		r.expect("SELECT id FROM @.former_t", "1")
		r.expect(shownWatermark, "21")
	},

	"a subscription that loses one table keeps its others": func(r *replica) {
		t, lost := r.plain(1, "t"), r.plain(2, "lost")
		r.load([]table{t, lost}, t.put(1, 1))
		r.exec("DROP TABLE @.lost")
		r.newReplica(r.T).load([]table{lost})
		r.expect("SELECT resume_ts FROM fairfeed.replicas WHERE subscription = '@'", "15")
		r.tables = []table{t}
		r.deliver(at(20))
		r.expectWhole("1:1")
	},

	"a table that is added while a DDL is stuck loses its old rows": func(r *replica) {
		t, other := r.plain(1, "t"), r.plain(2, "other")
		r.params = "adopt=true"
		r.load([]table{other})
		r.exec(plainTable + "; INSERT INTO @.t VALUES (9, 9); ALTER TABLE @.other ADD own bigint")
		stuck := ddl(20, other, other.with(number("own")))
		sinktest.Stops(r, r.try(stuck), "cannot be made")
		r.exec("ALTER TABLE @.other DROP own")
		r.seek(createdTS, t, other)
		r.deliver(scan(createdTS, []table{t}).unfinished(), scan(createdTS, nil, t.put(1, 1)), stuck)
		r.expectWhole("1:1")
	},
}
