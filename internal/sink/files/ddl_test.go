package files

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/budget"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

func TestADDLEndsOnlyItsOwnTablesFile(t *testing.T) {
	var tables []*fairfeedv1.Table
	for id := range int64(6) {
		tables = append(tables, sinktest.Table(id+1, fmt.Sprint("t", id+1)))
	}
	f, ts := parquetFixture(t, ""), uint64(1)
	w := f.openTables(tablesPart(t, 1, 1<<30), tables...)
	must(t, w.Flush(whole))
	var tracker row.Tracker
	tracker.List(tables, true)
	writeFour := func() {
		for id := range int64(4) {
			ts += 2
			must(t, w.writeRows(sinktest.Row(id+1, int64(ts), "x", ts)))
		}
	}
	passes := func(c *fairfeedv1.TableChange) bool {
		changes := []*fairfeedv1.TableChange{c}
		if !w.Passes(changes) {
			return false
		}
		tracker.Change(changes)
		ts++
		must(t, w.Define(destination.Schema{TS: ts, Changes: changes, Decoder: tracker.Current()}))
		return true
	}
	alter := func(columns func([]*fairfeedv1.Column) []*fairfeedv1.Column) bool {
		before := tables[0]
		tables[0] = proto.CloneOf(before)
		tables[0].Columns = columns(tables[0].Columns)
		return passes(&fairfeedv1.TableChange{Before: before, After: tables[0]})
	}
	add := func(id int64, name string) bool {
		return alter(func(all []*fairfeedv1.Column) []*fairfeedv1.Column {
			return append(all, &fairfeedv1.Column{Id: id, Name: name, Type: fairfeedv1.Column_INT, Nullable: true})
		})
	}
	drop := func(table int) bool { return passes(&fairfeedv1.TableChange{Before: tables[table], Emptied: true}) }
	expect := func(what string, got, want bool) {
		if writeFour(); got != want {
			t.Fatalf("%s passes: %v", what, got)
		}
	}
	writeFour()
	expect("the drop of a table with rows", drop(1), false)
	expect("a new column", add(3, "a"), true)
	expect("the drop of a table with none", drop(4), true)
	expect("a second drop", drop(5), false)
	expect("another column", add(4, "b"), true)
	expect("the drop of a column", alter(func(all []*fairfeedv1.Column) []*fairfeedv1.Column { return all[:3] }), true)
	expect("a column that may take its name", add(5, "b"), false)
	must(t, w.Flush(whole))
	if m := w.last; len(m.Files) != 4+3 || len(m.Clear) != 1 || m.Clear[0].BeforeTS != m.Schema.TS {
		t.Errorf("the marker is %+v, with the schema %+v", m, m.Schema)
	}
	f.expectFromDuckDB("SELECT count(*), count(a) FROM table_rows('shop', 't1'); SELECT count(*) FROM tables", "8|0 5")
}

func TestABusyTableHasOneFileWhateverThePoolHas(t *testing.T) {
	for _, poolBytes := range []int64{0, 14 << 20, 1 << 30} {
		f, part := parquetFixture(t, ""), tablesPart(t, 1, 1<<30)
		part.Memory = budget.New(poolBytes)
		w := f.openTables(part, sinktest.Table(1, "a"), sinktest.Table(2, "b"), sinktest.Table(3, "c"))
		for i := range int64(3000) {
			must(t, w.writeRows(sinktest.Row(i%3+1, i/3%100, fmt.Sprint(strings.Repeat("0", 3000), i), uint64(i+2))))
		}
		if early := len(w.open); (early > 0) != (poolBytes > 0) {
			t.Errorf("with a pool of %d bytes, %d files are open before the flush", poolBytes, early)
		}
		if must(t, w.Flush(whole)); len(w.last.Files) != 3 || part.Memory.Used() != 0 {
			t.Errorf("a pool of %d bytes gives %d files, and lacks %d bytes", poolBytes, len(w.last.Files), part.Memory.Used())
		}
		f.expectFromDuckDB("SELECT count(*), min(note::INT), max(note::INT) FROM table_rows('shop', 'b')", "100|2701|2998")
	}
}
