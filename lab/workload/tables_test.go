package workload

import (
	"bytes"
	"fmt"
	"math"
	"testing"

	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/tidbenc"
)

func newShop(t testing.TB) *Workload {
	s, err := scenario.Parse([]byte(`
duration_s: 8
store:
  nodes: 1
  shards: 12
  data:
    - {range: [0, 2], rows_per_shard: 7, value_bytes: [[9, 1]]}
    - {range: [2, 3], rows_per_shard: 0}
    - {range: [3, 12], rows_per_shard: 7, value_bytes: [[1, 0.3], [100, 0.69], [60000, 0.01]]}
tables: [{name: shop.orders, range: [3, 7], count: 2}, {name: depot.visits, range: [7, 9], partitions: 2}]
writes: [{id: w, range: [0, 12], changes_per_s: 2000, zipf_s: 0.5, delete_share: 0.2, txn_ms: 20, rollback_share: 0.2}]
timeline:
  - {at_s: 1, do: add_column, table: shop.orders_0, every_s: 2, times: 3}
  - {at_s: 2, do: truncate_table, table: shop.orders_0, range: [9, 10]}
  - {at_s: 2.5, do: set_write_rate, stream: w, changes_per_s: 500, for_s: 2}
  - {at_s: 4, do: add_partition, table: depot.visits, range: [10, 11]}
  - {at_s: 6, do: truncate_table, table: shop.orders_0, range: [11, 12]}`))
	if err != nil {
		t.Fatal(err)
	}
	w := New(s, 1e9*Second)
	w.SetZero(w.Origin() + Second)
	return w
}

func TestKeysOfTablesSortAsTheirRowsAndShardsDo(t *testing.T) {
	w := newShop(t)
	var last []byte
	for row := range w.Rows() + 4 {
		start := w.appendStart(nil, row)
		if bytes.Compare(last, start) >= 0 || w.Home(start) != row || w.StartsBelow(start) != row || w.StartsBelow(append(start, 0)) != row+1 {
			t.Fatalf("row %d starts at %q, after %q, and that is at home in %d", row, start, last, w.Home(start))
		}
		if last = start; row < w.Rows() {
			last = w.Key(row)
			if h, ok := w.Find(last); !ok || h.Row != row || w.Ceil(last) != row || w.Ceil(append(last, 0)) != row+1 || w.Home(append(last, 0)) != row {
				t.Fatalf("the key %q does not lead back to row %d", last, row)
			}
		}
	}
}

// The stand-in writes a value's size before the value.
func TestTablesAreWrittenAtTheirSizeAndOnlyAfterTheirDDL(t *testing.T) {
	w := newShop(t)
	for h := range w.Histories([]byte("m"), nil) {
		var committed int64
		for step := h.Next(w.Origin()); step.At != Never; step = h.Next(step.At) {
			v := step.Version
			if value := v.AppendValue(nil); len(value) != v.Size || !v.HasValue(value) {
				t.Fatalf("row %d has %d bytes in %+v", h.Row, len(value), v)
			}
			if step.Kind == Commit || step.Kind == OnePhase {
				committed++
			}
			p := h.Physical()
			if p != nil && (p.CreatedBy != nil && v.StartTS <= w.SchemaTS(p.CreatedBy) || !v.Delete && v.Written() > w.SchemaAt(p.Table, step.At).Added) {
				t.Fatalf("row %d has %+v before its DDL", h.Row, step)
			}
		}
		if committed != h.At(Never) || committed == 0 && h.Physical() != nil {
			t.Fatalf("row %d has %d commits, and %d versions", h.Row, committed, h.At(Never))
		}
	}
	from, to := w.Zero(), w.Zero()+8*Second
	if count, planned := w.Count(nil, nil, from, to), w.Planned(from, to); math.Abs(float64(count)/planned-1) > 0.005 {
		t.Errorf("%d changes, of %.0f planned", count, planned)
	}
}

func TestRowsAreWhatTheGeneralEncoderWrites(t *testing.T) {
	for _, added := range []int{0, 1, 3, scenario.MaxAddedColumns} {
		for seed := range uint64(300) {
			f := newForm(added, seed%4 == 0)
			v := Version{seed: Hash(seed, 0), prose: seed%5 == 0, form: &f, Size: f.fixedBytes + []int{0, 61, 60_000}[seed%3]}
			if got, want := v.AppendValue(nil), encodeInGeneral(v); !bytes.Equal(got, want) {
				t.Fatalf("with %d added columns and seed %d: %.90x, not %.90x", added, seed, got, want)
			}
		}
	}
}

func encodeInGeneral(v Version) []byte {
	c := v.Columns()
	weight := tidbenc.Float(c.Weight)
	if c.NoWeight {
		weight = tidbenc.Null()
	}
	price := tidbenc.Decimal(string(c.AppendPrice(nil)), 10, 2)
	row := append(make(tidbenc.Row, 0, 10), tidbenc.Value{}, tidbenc.Uint(c.Customer), tidbenc.Int(c.Quantity), price,
		tidbenc.Uint(uint64(c.State)+1), c.Due.Value(), weight, tidbenc.String(string(v.AppendNote(nil))))
	for i := range v.form.added {
		row = append(row, tidbenc.Int(v.Added(i)))
	}
	return tidbenc.NewEncoder(newTableDefinition(v.form.added), nil).AppendValue(nil, tidbenc.Format2, row, nil)
}

func BenchmarkEncodeRow(b *testing.B) {
	w := newShop(b)
	v := Version{Size: 100, form: &w.shapes[0].forms[0]}
	for value := make([]byte, 0, 200); b.Loop(); v.seed++ {
		v.AppendValue(value)
	}
}

func TestPricesAndDatesArePrintedAsSQLDoes(t *testing.T) {
	for cents := range int64(1 << 16) {
		c := Version{seed: uint64(cents), form: new(form)}.Columns()
		d := c.Due
		c.Cents = cents
		want := fmt.Sprintf("%d.%02d%d-%02d-%02d %02d:%02d:%02d", cents/100, cents%100, d.Year, d.Month, d.Day, d.Hour, d.Minute, d.Second)
		if got := string(c.AppendDue(c.AppendPrice(nil))); got != want {
			t.Fatalf("%q, not %q", got, want)
		}
	}
}
