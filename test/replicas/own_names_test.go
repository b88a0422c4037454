package replicas

import (
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

// A source that was loaded from a replica's dump has the names of the sink's own columns and index.
var ownNameCases = map[string]func(*replica){
	"none of the sink's own tables is taken": func(r *replica) {
		t := r.table(1, "snapshot_guard", 1, typed("id", fairfeedv1.Column_INT)).edit(func(t *fairfeedv1.Table) { t.Database = "fairfeed" })
		r.params, r.tables = "adopt=true", []table{t}
		sinktest.Stops(r, r.try(scan(startTS, r.tables)), "one of the sink's own tables")
	},

	"a table has them from the start": func(r *replica) {
		t := r.table(1, "t", 1, number("id"), number("_fairfeed_rowid"), number("_Fairfeed_Partition"), number("_fairfeed_rowid_")).hashed()
		source := t.unclustered().unique(0, "_fairfeed_rowid")
		source.Indexes[0].Name = "_fairfeed_rowid"
		r.load([]table{source}, t.put(1, 7, 7, 7), t.put(2, 8, 8, 8), t.put(4, 9, 9, 9))
		halved := source.edit(func(t *fairfeedv1.Table) { t.Partitioning.Partitions = t.Partitioning.Partitions[:1] })
		r.deliver(at(20, update(t.put(2, 8, 8, 8), t.put(2, 5, 5, 5)), remove(t.put(4, 9, 9, 9))), ddl(21, source, halved))
		r.expect("SELECT id, _fairfeed_rowid, _fairfeed_rowid_ FROM @.t", "2:5:5")
		r.expect(shownWatermark, "21")
	},

	"DDLs take them, and give them back": func(r *replica) {
		t := r.plain(1, "t").hashed()
		wide := t.with(number("_fairfeed_partition"))
		taken := wide.edit(func(t *fairfeedv1.Table) { t.Columns[1].Name = "_fairfeed_rowid" })
		r.load([]table{t.unclustered()}, t.put(1, 7), t.put(2, 7), t.put(3, 7))
		r.deliver(ddl(20, t.unclustered(), taken.unclustered()), at(21, update(t.put(1, 7), taken.put(1, 8, 9))))
		r.expect("SELECT id, _fairfeed_rowid, coalesce(_fairfeed_partition, 0) FROM @.t", "1:8:9 2:7:0 3:7:0")
		r.deliver(ddl(22, taken.unclustered(), t.unclustered()), at(23, remove(t.put(2, 7))))
		r.expect("SELECT id, n FROM @.t", "1:8 3:7")
		r.expect(shownWatermark, "23")
	},

	"new columns of any type take them one after the other": func(r *replica) {
		for _, column := range []func(string) *fairfeedv1.Column{number, func(name string) *fairfeedv1.Column { return text(name, "utf8mb4_bin") }} {
			r := r.newReplica(r.T)
			t := r.plain(1, "t").hashed()
			first := t.with(column("_fairfeed_rowid"))
			second := first.with(column("_fairfeed_partition"))
			r.load([]table{t.unclustered()}, t.put(1, 7))
			r.deliver(ddl(20, t.unclustered(), first.unclustered()), ddl(21, first.unclustered(), second.unclustered()), at(22, t.put(2, 8)))
			r.expect("SELECT id, n FROM @.t", "1:7 2:8")
		}
	},

	"a key stays with a renamed column whose name a new one takes": func(r *replica) {
		t := r.table(1, "t", 1, number("id"), number("n")).unique(0, "n")
		next := t.with(number("n")).edit(func(t *fairfeedv1.Table) {
			t.Columns[1].Name, t.Indexes[1].Parts[0].Column, t.Columns[1].Position, t.Columns[2].Position = "m", "m", 2, 1
		})
		r.load([]table{t}, t.put(1, 1))
		r.deliver(ddl(20, t, next), at(21, next.put(2, 2, 7), next.put(3, 3, 7)))
		r.expect("SELECT m, n FROM @.t", "1: 2:7 3:7")
	},

	"so does that of a key's spelling": func(r *replica) {
		t := r.table(1, "t", 1, text("s", "latin1_bin"), number("_fairfeed_utf8_1"))
		r.load([]table{t}, t.put("a", 7), t.put("é", 8))
		r.deliver(at(20, remove(t.put("a", 7))))
		r.expectWhole("é:8")
	},
}

// unclustered takes its key away. Its rows keep their ids.
func (t table) unclustered() table {
	return t.edit(func(t *fairfeedv1.Table) { t.Handle, t.Indexes = fairfeedv1.Table_ROW_ID, nil })
}
