package replicas

import (
	"fmt"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

// A row is deleted or overwritten only if it is provably that row of the source.
var rowCases = map[string]func(*replica){
	"keys in other character sets are found": func(r *replica) {
		var tables []table
		var rows []change.Change
		for i, collation := range []string{"latin1_bin", "gbk_chinese_ci", "utf8_bin"} {
			t := r.table(int64(i+1), fmt.Sprint("t", i), 2, text("s", collation), number("id"))
			tables = append(tables, t)
			for id := range 600 * (i + 1) { // MariaDB treats a list of over 1,000 in another way.
				rows = append(rows, t.put("Zürich", id))
			}
		}
		r.load(tables, rows...)
		r.deliver(scan(20, tables, rows[:2]...).unfinished(), scan(20, nil, rows[2:]...), at(21, tables[0].put("?", 0)))
		r.deliver(at(22, remove(rows[0]), remove(rows[1]), remove(tables[0].put("中", 0))))
		r.expect("SELECT (SELECT count(*) FROM @.t0), (SELECT count(*) FROM @.t1), (SELECT count(*) FROM @.t2)", "599:1200:1800")
	},

	"a row that is left out spares its twin": func(r *replica) {
		t := r.table(1, "t", 1, text("s", "utf8mb4_bin"), number("n"))
		r.load([]table{t}, t.put("bob", 1))
		r.retype(r.caseless())
		sinktest.PassRefused(&r.part)
		r.deliver(at(20, t.put("BOB", 2)))
		r.expectNoWatermark()
		r.deliver(at(21, remove(t.put("BOB", 2))))
		r.expectWhole("bob:1")
	},

	"two rows of a snapshot that would become one are both named": func(r *replica) {
		t := r.table(1, "t", 1, number("id"), text("s", "utf8mb4_bin")).unique(0, "s")
		r.load([]table{t})
		r.retype(r.caseless())
		wider := t.with(number("n"))
		r.seek(20, wider)
		err := r.try(scan(20, []table{wider}, wider.put(1, "aB", 0), wider.put(2, "Ab", 0)))
		sinktest.Stops(r, err, `\x02" at 20`)
		sinktest.Stops(r, err, "the row id=1")
		r.expectNoWatermark()
		r.retype(r.either("varchar(20) COLLATE utf8mb4_bin", "text"))
		r.deliver()
		r.expectWhole("1:aB:0 2:Ab:0")
	},

	"no row gives way to an added index in a replay": func(r *replica) {
		t := r.plain(1, "t")
		r.exec("CREATE TABLE @.t (id bigint PRIMARY KEY, n bigint, CONSTRAINT own UNIQUE (n)); INSERT INTO @.t VALUES (1, 7)")
		r.takeOver(t)
		r.deliver(at(11, t.put(2, 7)))
		sinktest.Stops(r, r.try(at(20)), `\x02" at 11`)
		r.expect(allRows, "1:7")
		r.expectNoWatermark()
		r.exec("ALTER TABLE @.t DROP CONSTRAINT own")
		r.deliver()
		r.expectWhole("1:7 2:7")
	},

	"no row gives way to a value that a seek has made up": func(r *replica) {
		site := number("site")
		site.OriginalDefault = new("0")
		narrow, wide := r.plain(1, "t"), r.plain(1, "t").with(site).unique(0, "n", "site")
		history := []batch{at(20, wide.put(3, 7, 0)), at(21, remove(wide.put(3, 7, 0))), ddl(22, wide, narrow)}
		r.load([]table{wide}, wide.put(1, 7, 2))
		r.deliver(history...)
		r.seek(createdTS, wide)
		r.deliver(history...)
		r.expectWhole("1:7")
	},

	"a reload takes only a rival of an index over a prefix": func(r *replica) {
		t := r.table(1, "t", 1, number("id"), text("s", "utf8mb4_bin")).unique(3, "s")
		r.load([]table{t}, t.put(1, "ann"), t.put(2, "bob"), t.put(3, "eve"))
		r.deliver(scan(20, []table{t}, t.put(1, "even")).unfinished())
		r.expect("SELECT s FROM @.t WHERE id = 2", "bob")
		r.deliver(scan(20, nil, t.put(2, "bob"), t.put(3, "zoe")))
		r.expectWhole("1:even 2:bob 3:zoe")
	},

	"after a skip only an identical value gives way": func(r *replica) {
		t := r.table(1, "t", 1, number("id"), text("s", "utf8mb4_bin")).unique(0, "s")
		r.load([]table{t}, t.put(1, "ann"), t.put(2, "bob"))
		r.retype(r.caseless())
		r.seek(20, t)
		r.skipped = true
		r.deliver(at(21, t.put(3, "ann")))
		sinktest.Stops(r, r.try(at(22, t.put(4, "BOB"))), "--snapshot")
		r.expect(allRows, "2:bob 3:ann")
		r.seek(30, t)
		r.skipped = false
		r.deliver(scan(30, []table{t}, t.put(3, "ann"), t.put(4, "BOB")))
		r.expectWhole("3:ann 4:BOB")
	},

	"a row that waits hinders no DDL, and spares its neighbours": func(r *replica) {
		t := r.plain(1, "t").unique(0, "n")
		wide := t.with(number("m"))
		strict := wide.edit(func(t *fairfeedv1.Table) { t.Columns[2].Nullable = false })
		var backfill []change.Change
		for id := 1; id <= 3; id++ {
			backfill = append(backfill, update(t.put(id, id), wide.put(id, id, 5)))
		}
		history := []batch{
			at(19, t.put(3, 3)), ddl(20, t, wide), at(21, backfill...), ddl(22, wide, strict),
			at(23, update(wide.put(1, 1, 5), wide.put(1, 9, 5)), update(wide.put(2, 2, 5), wide.put(2, 1, 5))),
		}
		r.load([]table{t}, t.put(1, 1), t.put(2, 2))
		r.deliver(history...)
		r.exec("ALTER TABLE @.t ADD own bigint; UPDATE @.t SET own = 7 WHERE id = 3")
		r.seek(createdTS, t)
		r.deliver(history...)
		r.expect("SELECT id, n, m, own FROM @.t", "1:9:5: 2:1:5: 3:3:5:7")
		r.expect(shownWatermark, "23")
	},

	"a clear ends a row's wait": func(r *replica) {
		t := r.plain(1, "t").unique(0, "n")
		r.load([]table{t})
		r.deliver(at(20, t.put(1, 7)), at(21, remove(t.put(1, 7)), t.put(2, 7)))
		r.seek(createdTS, t)
		r.deliver(at(20, t.put(1, 7)))
		r.seek(30, t)
		r.deliver(scan(30, []table{t}, t.put(2, 8)))
		r.expectWhole("2:8")
	},

	"a table that a foreign key refers to is truncated alone": func(r *replica) {
		t := r.plain(1, "t")
		r.load([]table{t}, t.put(1, 1))
		r.exec("CREATE TABLE @.notes (id bigint, FOREIGN KEY (id) REFERENCES @.t (id) ON DELETE CASCADE); INSERT INTO @.notes VALUES (1)")
		r.deliver(ddl(20, t, t.truncated()))
		r.expectWhole("")
		r.expect("SELECT * FROM @.notes", "1")
	},

	"a table is not emptied for a definition that is refused": func(r *replica) {
		t := r.plain(1, "t")
		r.load([]table{t}, t.put(1, 1))
		r.exec("ALTER TABLE @.t ADD own bigint DEFAULT 5")
		next := t.converted().edit(func(t *fairfeedv1.Table) { t.Columns[1].Name = "own" })
		sinktest.Stops(r, r.try(rewrite(20, t, next, next.put(1, "one"))), "cannot be made as the source has it")
		r.expect(allRows, "1:1:5")
		r.exec("ALTER TABLE @.t DROP own")
		r.deliver()
		r.expectWhole("1:one")
	},
}
