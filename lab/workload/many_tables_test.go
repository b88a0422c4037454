package workload

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"runtime"
	"testing"

	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/tidbenc"
)

// manyTables has a shard for each table, seven shards of definitions, and 100 DDLs a second for four seconds.
func manyTables(t testing.TB, count int) *scenario.Scenario {
	s, err := scenario.Parse(fmt.Appendf(nil, `
duration_s: 8
store:
  nodes: 1
  shards: %[4]d
  data: [{range: [0, 7], rows_per_shard: 0}, {range: [7, %[4]d], rows_per_shard: 2, value_bytes: [[100, 1]]}]
tables: [{name: shop.t, range: [7, %[2]d], count: %[1]d}, {name: depot.p, range: [%[2]d, %[3]d], count: 2, partitions: 3}]
writes: [{id: w, range: [7, %[4]d], changes_per_s: 2000, txn_ms: 20}]
timeline:
  - {at_s: 1, do: add_column, table: shop.t, every_s: 0.01, times: 200}
  - {at_s: 3, do: truncate_table, table: shop.t, range: [%[3]d, %[4]d], every_s: 0.01, times: 200}`,
		count, count+7, count+13, count+213))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func started(s *scenario.Scenario) *Workload {
	w := New(s, 1e9*Second)
	w.SetZero(w.Origin() + Second)
	return w
}

func TestWhatANodeNeedsDoesNotGrowWithTheTables(t *testing.T) {
	allocated := func(count int) uint64 {
		s := manyTables(t, count)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		w := started(s)
		shard := w.Span(scenario.Range{float64(count / 2), float64(count/2 + 1)})
		for h := range w.Histories(w.Bounds(shard)) {
			if v := h.Version(1); !w.Written(shard) || w.Home(h.AppendKey(nil)) != h.Row || len(v.AppendValue(nil)) != v.Size {
				t.Errorf("row %d of %d tables has %+v", h.Row, count, v)
			}
		}
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc
	}
	if few, many := allocated(1000), allocated(1_000_000); many > 2*few {
		t.Errorf("a million tables took %d bytes, and a thousand %d", many, few)
	}
}

// Ids of three and four digits do not sort as numbers in TiDB's keys.
func TestDefinitionsSortAndDescribeEachTableAfterEachDDL(t *testing.T) {
	w := started(manyTables(t, 1200))
	var last []byte
	for row := w.defining.Lo; row < w.defining.Hi; row++ {
		key := w.Key(row)
		if bytes.Compare(last, key) >= 0 || w.Ceil(key) != row || w.Ceil(append(key, 0)) != row+1 {
			t.Fatalf("row %d has the key %q, after %q", row, key, last)
		}
		last = key
	}
	if got, want := w.CountRows([]byte("m"), []byte("n"), Never), int64(1202+2+1+401+1); got != want {
		t.Errorf("%d definitions, not %d", got, want)
	}
	for _, table := range w.Tables() {
		for _, s := range table.Schemas {
			h, _ := w.Find(tidbenc.TableKey(table.databaseID, s.ID))
			v, ok := h.Change(w.SchemaTS(s))
			var got tidbenc.Table
			if err := json.Unmarshal(v.AppendValue(nil), &got); err != nil || !ok || got.ID != s.ID || got.Name.O != table.Name || len(got.Columns) != 8+s.Added {
				t.Fatalf("%v is defined as %+v: %v", table, got, err)
			}
		}
	}
	for _, p := range w.Physicals() {
		if w.PhysicalOf(p.Lo) != p || w.PhysicalOf(p.Hi-1) != p || !bytes.HasPrefix(w.Key(p.Lo), tidbenc.AppendRecordPrefix(nil, p.ID)) {
			t.Fatalf("the rows %v are not those of id %d", p.Span, p.ID)
		}
	}
}

func TestAHundredDDLsASecondEachLockAndCommitInTurn(t *testing.T) {
	w := started(manyTables(t, 1200))
	tables, commits := map[*Table]bool{}, 0
	for _, s := range w.DDL[:200] {
		tables[s.Table] = true
	}
	active := map[Row]bool{}
	for h := range w.ActiveRows(w.defining, w.Zero(), Never) {
		active[h.Row] = true
	}
	for h := range w.Histories([]byte("m"), []byte("n")) {
		locked := false
		for step := h.Next(w.Origin()); step.At != Never; step = h.Next(step.At) {
			if locked != (step.Kind == Commit) || !active[h.Row] || h.Quiet(step.At, step.At) {
				t.Fatalf("row %d has %+v, and locked is %t", h.Row, step, locked)
			}
			if locked = !locked; !locked {
				commits++
			}
		}
	}
	// A truncation writes the old id's key, the new one's, and the last id. Each DDL also writes the version and a diff.
	if len(tables) != 200 || commits != 200+3*200+2*400 {
		t.Errorf("%d tables gained a column, and %d keys were committed", len(tables), commits)
	}
}

func TestAHotRangeMovesAndABurstPasses(t *testing.T) {
	s, err := scenario.Parse([]byte(`
duration_s: 8
store: {nodes: 1, shards: 100, data: [{range: [0, 100], rows_per_shard: 50, value_bytes: [[100, 1]]}]}
writes:
  - {id: shop, range: [0, 100], changes_per_s: 10000}
  - {id: monday, range: [10, 12], changes_per_s: 50000}
  - {id: tuesday, range: [12, 14], changes_per_s: 0}
timeline:
  - {at_s: 2, do: set_write_rate, stream: monday, changes_per_s: 0}
  - {at_s: 2, do: set_write_rate, stream: tuesday, changes_per_s: 50000}
  - {at_s: 4, do: set_write_rate, stream: shop, changes_per_s: 30000, for_s: 2}`))
	if err != nil {
		t.Fatal(err)
	}
	w := started(s)
	for _, c := range []struct{ lo, hi, second, want float64 }{
		{10, 12, 1, 50000}, {12, 14, 1, 0}, {10, 12, 3, 0}, {12, 14, 3, 50000}, {14, 62, 3, 5000}, {14, 62, 5, 15000}, {14, 62, 7, 5000},
	} {
		from := w.Zero() + uint64(c.second)*Second
		if got := float64(w.Count(w.KeyAt(c.lo), w.KeyAt(c.hi), from, from+Second)); math.Abs(got-c.want) > c.want/50 {
			t.Errorf("%+v: %v changes", c, got)
		}
	}
}

func BenchmarkStartOfAMillionTables(b *testing.B) {
	s := manyTables(b, 1_000_000)
	for name, use := range map[string]func(*Workload){
		"node":        func(*Workload) {},
		"definitions": func(w *Workload) { w.Key(w.defining.Lo) },
		"checker":     func(w *Workload) { w.Tables() },
	} {
		b.Run(name, func(b *testing.B) {
			for b.ReportAllocs(); b.Loop(); {
				use(started(s))
			}
		})
	}
}

func TestEachDDLRaisesTheVersionAfterTheLastAndThenCommitsItsDiff(t *testing.T) {
	w := started(manyTables(t, 1200))
	version, _ := w.Find(tidbenc.SchemaVersionKey())
	previous := w.Zero()
	for i, s := range w.DDL {
		number, raised := int64(i+FirstVersion+1), version.Version(int64(i+1))
		if string(raised.AppendValue(nil)) != fmt.Sprint(number) || raised.StartTS <= previous || raised.CommitTS >= w.SchemaTS(s) {
			t.Fatalf("DDL %d commits at %d, after %d, and raises the version by %+v", i, w.SchemaTS(s), previous, raised)
		}
		h, _ := w.Find(tidbenc.DiffKey(number))
		v, ok := h.Change(w.SchemaTS(s))
		var diff tidbenc.Diff
		err := json.Unmarshal(v.AppendValue(nil), &diff)
		if err != nil || !ok || !h.Deleted(0) || diff.Version != number || diff.TableID != s.ID || (diff.OldTableID == s.Before.ID) != (i >= 200) {
			t.Fatalf("DDL %d has the diff %+v: %v", i, diff, err)
		}
		previous = v.CommitTS
	}
}
