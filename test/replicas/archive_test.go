package replicas

import (
	"context"
	"slices"
	"strings"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/sinkkind"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// removal is a TRUNCATE or a DROP, of a table or of some partitions.
func removal(ts uint64, before, after table) batch {
	b := ddl(ts, before, after)
	c := b.changes[0]
	c.Removal, c.Emptied = fairfeedv1.TableChange_DROP, before.Id != after.GetId()
	if after.Table != nil && len(schema.PhysicalIDs(after.Table)) == len(schema.PhysicalIDs(before.Table)) {
		c.Removal = fairfeedv1.TableChange_TRUNCATE
	}
	return b
}

// keyless returns a table of two numbers whose rows have only their ids in the store.
func (r *replica) keyless(id int64, name string) (t table, put func(table, int, int) change.Change) {
	keyed := r.plain(id, name)
	t = keyed.edit(func(t *fairfeedv1.Table) { t.Handle, t.Indexes = fairfeedv1.Table_ROW_ID, nil })
	return t, func(in table, id, n int) change.Change {
		return in.edit(func(t *fairfeedv1.Table) { t.Handle, t.Indexes = keyed.Handle, keyed.Indexes }).put(id, n)
	}
}

// expectAside wants some columns of the rows in all the tables that have been set aside.
func (r *replica) expectAside(columns, want string) {
	r.Helper()
	var rows []string
	for name := range strings.FieldsSeq(must(r.ask(r.db, allTables+" AND table_name LIKE '%archived%'"))) {
		rows = append(rows, strings.Fields(must(r.ask(r.db, "SELECT "+columns+" FROM @."+name)))...)
	}
	if slices.Sort(rows); strings.Join(rows, " ") != want {
		r.Fatalf("the rows that are set aside are %q, want %q", rows, want)
	}
}

// loadArchive begins an archive that skips deletes. The source is taken to have deleted the row 1 of its first table.
func (r *replica) loadArchive(tables ...table) {
	r.part.Skips.Delete = true
	r.load(tables, tables[0].put(1, 4711), tables[0].put(2, 20))
}

var archiveCases = map[string]func(*replica){
	"it follows a TRUNCATE and a DROP that it does not skip": func(r *replica) {
		t := r.plain(1, "t").hashed()
		r.loadArchive(t)
		next := t.edit(func(t *fairfeedv1.Table) { t.Partitioning.Partitions[0].Id = 50 })
		r.deliver(removal(20, t, next))
		r.expect("SELECT id FROM @.t", "1")
		emptied := next.truncated().hashed()
		r.deliver(removal(21, next, emptied))
		r.expectWhole("")
		r.deliver(at(22, emptied.put(1, 1)), removal(23, emptied, table{}))
		r.expect(allTables, "")
	},

	"other ids in a list are no TRUNCATE, and a table that it lacks is no DROP": func(r *replica) {
		t, other := r.plain(1, "t"), r.plain(2, "other")
		r.loadArchive(t, other)
		r.deliver(at(20, other.put(5, 5)))
		r.seek(21, t.truncated())
		r.deliver(at(22, t.truncated().put(3, 30)))
		r.expect(allRows, "1:4711 2:20 3:30")
		r.expect("SELECT * FROM @.other", "5:5")
	},

	"a TRUNCATE that is replayed destroys no later row": func(r *replica) {
		t := r.plain(1, "t")
		r.loadArchive(t)
		history := []batch{at(19, t.put(3, 30)), removal(20, t, t.truncated())}
		r.deliver(append(history, at(21, t.truncated().put(4, 815)))...)
		r.seek(createdTS, t)
		r.deliver(history...)
		r.expect(allRows, "")
		r.expectAside("id, n", "3:30 4:815")
	},

	"a dropped table's rows outlast the swap that takes its additions": func(r *replica) {
		t, next := r.plain(1, "t"), r.plain(2, "next")
		r.part.Skips.Drop = true
		r.loadArchive(t, next)
		r.addToTable()
		r.deliver(at(19, next.put(3, 30)), ddl(20, t, t.renamed("old")), removal(21, t.renamed("old"), table{}), ddl(22, next, next.renamed("t")))
		r.expectWhole("3:30")
		r.expectAdditions()
		r.expectAside("id, n", "1:4711 2:20")
	},

	"dropping the table that a swap has replaced ends the swap": func(r *replica) {
		t, next := r.plain(1, "t"), r.plain(2, "next")
		r.loadArchive(t, next)
		r.deliver(at(19, next.put(2, 20)), ddl(20, t, t.renamed("old"), next, next.renamed("t")))
		r.deliver(removal(21, t.renamed("old"), table{}))
		r.expectWhole("2:20")
		r.expectAside("id, n", "1:4711 2:20")
	},

	"a rotated table has its rows once, and takes them along when it is dropped": func(r *replica) {
		t, fresh := r.plain(1, "t"), r.plain(2, "t")
		r.loadArchive(t)
		r.addToTable()
		r.deliver(ddl(20, t, t.renamed("old")), ddl(21, table{}, fresh), at(22, fresh.put(3, 30)))
		r.expectWhole("3:30")
		r.expect("SELECT * FROM @.old", "1:4711 2:20")
		r.deliver(removal(23, t.renamed("old"), table{}))
		r.expect(allTables, "t")
	},

	"only a DROP COLUMN takes values away": func(r *replica) {
		t := r.plain(1, "t").with(number("m"))
		r.loadArchive(t)
		plain := r.plain(1, "t")
		drop := ddl(20, t, plain)
		drop.changes[0].DroppedColumns = []int64{t.Columns[2].Id}
		r.deliver(drop)
		r.expectWhole("1:4711 2:20")
		narrow := r.table(1, "t", 1, number("id"))
		r.seek(21, narrow)
		r.deliver(scan(21, r.tables, narrow.put(2)), at(22, narrow.put(3)))
		r.expectAside("id, n", "1:4711 2:20")
		r.seek(23, plain.edit(func(t *fairfeedv1.Table) { t.Columns[1].Nullable, t.Columns[1].DefaultValue = false, new("0") }))
		r.deliver(scan(23, r.tables, plain.put(2, 20)))
		r.expectWhole("2:20 3:")
	},

	"a column that is converted under another name is set aside, with the reader's own": func(r *replica) {
		t := r.plain(1, "t")
		r.loadArchive(t)
		r.addToTable()
		r.exec("ALTER TABLE @.t ADD mine integer; UPDATE @.t SET mine = id")
		next := t.converted().edit(func(t *fairfeedv1.Table) { t.Columns[1].Name = "amount" })
		r.deliver(rewrite(20, t, next, next.put(2, "20")))
		r.expect("SELECT id, amount FROM @.t", "2:20")
		r.expectAdditions()
		r.expectAside("id, n, mine", "1:4711:1 2:20:2")
	},

	"an adopted table's columns are not those with their ids in another": func(r *replica) {
		t := r.plain(1, "t").with(number("total"))
		r.part.Skips.Delete = true
		r.load([]table{t}, t.put(1, 19, 4711))
		next, rebuilt := r.successor(), r.table(2, "t", 1, number("id"), number("total"))
		next.params, next.part.Skips = "adopt=true", r.part.Skips
		next.load([]table{rebuilt})
		next.expectAside("id, n, total", "1:19:4711")
	},

	"rows with no key are not doubled when they move to other partitions": func(r *replica) {
		plain, put := r.keyless(1, "t")
		t := plain.hashed()
		r.part.Skips.Drop = true
		r.load([]table{t}, put(t, 1, 10), put(t, 2, 20))
		next := t.edit(func(t *fairfeedv1.Table) { t.Partitioning.Partitions[1].Id = 50 })
		moved := scan(20, nil, put(next, 1, 10))
		moved.changes = []*fairfeedv1.TableChange{{Before: t.Table, After: next.Table, EmptiedPartitions: []int64{12}, Snapshot: true}}
		r.deliver(moved)
		r.expect("SELECT id, n FROM @.t", "1:10 2:20")
		r.expectAside("id, n", "1:10")
		r.deliver(removal(21, next, next.edit(func(t *fairfeedv1.Table) { t.Partitioning.Partitions = t.Partitioning.Partitions[1:] })))
		r.expect("SELECT id, n FROM @.t", "1:10 2:20")
	},

	"kept rows that the server refuses under a new type are set aside": func(r *replica) {
		t := r.plain(1, "t")
		r.kept = r.destination()
		r.loadArchive(t)
		narrow := t.edit(func(t *fairfeedv1.Table) { t.Columns[1].Type = fairfeedv1.Column_TINYINT })
		if r.kind == postgreSQL { // It has no such type.
			r.deliver(at(19, t.put(1, 1<<40)))
		}
		if err := r.try(ddl(20, t, narrow)); err == nil || !strings.Contains(err.Error(), "will set the rows") {
			r.Fatal(err)
		}
		r.expectRescan(at(21), 1)
		r.expectAside("id", "1 2")
	},

	"no mirror adopts its tables, and nobody one that it has kept": func(r *replica) {
		t := r.plain(1, "t")
		r.loadArchive(t)
		next := r.successor()
		next.params, next.tables = "adopt=true", r.tables
		sinktest.Stops(r, next.try(scan(20, r.tables)), "--skip delete")
		r.seek(20)
		r.deliver(at(21))
		next.part.Skips = r.part.Skips
		next.part.Delivers = func(context.Context, string, uint64) (bool, error) { return true, nil }
		sinktest.Stops(r, next.try(), "still exists")
		r.expect(allRows, "1:4711 2:20")
	},

	"a table that its former subscription has kept makes way for a rename": func(r *replica) {
		old, t := r.plain(1, "old"), r.plain(2, "t")
		r.part.Skips.Drop = true
		r.loadArchive(old, t)
		r.deliver(removal(20, old, table{}))
		next := r.successor()
		next.params, next.part.Skips = "adopt=true", r.part.Skips
		next.load([]table{t}, t.put(3, 30))
		next.deliver(ddl(21, t, t.renamed("old")))
		r.expect("SELECT * FROM @.old", "3:30")
		r.expectAside("id, n", "1:4711 2:20")
	},

	"a later row replaces the kept one whose prefix it shares in the key": func(r *replica) {
		r.needMySQL()
		t := r.table(1, "t", 1, text("s", "utf8mb4_bin"), number("n")).edit(func(t *fairfeedv1.Table) { t.Indexes[0].Parts[0].PrefixLength = 2 })
		r.part.Skips.Delete = true
		r.load([]table{t}, t.put("abc", 1), t.put("xyz", 2))
		r.deliver(at(20, t.put("abd", 3)))
		r.expectWhole("abd:3 xyz:2")
	},

	"an adopted table loses the unique keys that a kept row could break": func(r *replica) {
		t := r.plain(1, "t").unique(0, "n").edit(func(t *fairfeedv1.Table) { t.Indexes[1].Unique = false }) // So the driver has it.
		r.exec(plainTable + "; ALTER TABLE @.t ADD CONSTRAINT u UNIQUE (n); INSERT INTO @.t VALUES (1, 7)")
		r.part.Skips.Delete = true
		r.takeOver(t)
		r.deliver(at(20, t.put(2, 7)))
		r.expectWhole("1:7 2:7")
	},

	"a rescan ends the differences that the audit had found before it became one": func(r *replica) {
		t := r.plain(1, "t")
		a := r.audit(t, t.put(1, 1))
		r.exec("INSERT INTO @.t VALUES (2, 2)")
		a.until("the alarm", func(p destination.Proof) bool { return strings.Contains(p.Lacks, "by 1 extra row;") })
		a.stop()
		r.part.Skips.Delete = true
		r.expectRescan(at(a.now()), 1)
		r.deliver(scan(a.now(), r.tables, t.put(1, 1)))
		r.expectWhole("1:1 2:2")
	},

	"its progress says that it is one": func(r *replica) {
		t := r.plain(1, "t")
		r.loadArchive(t)
		r.part.Skips = sinkkind.Skips{Drop: true}
		sinktest.Stops(r, r.try(scan(20, r.tables, t.put(2, 20))), "--skip delete,drop")
		r.part.Skips.Delete = true
		r.deliver()
		r.expectWhole("1:4711 2:20")
	},
}
