package workload

import (
	"bytes"
	"compress/flate"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/lab/scenario"
)

const text = `
seed: 11
duration_s: 20
store:
  nodes: 1
  shards: 100
  data:
    - {range: [0, 50], rows_per_shard: 40, value_bytes: [[13, 0.5], [600, 0.5]]}
    - {range: [50, 100], rows_per_shard: 7, value_bytes: [[100, 1]]}
writes:
  - {id: wide, range: [0, 90], changes_per_s: 3000, zipf_s: 0.9, delete_share: 0.1, txn_ms: 20, rollback_share: 0.05}
  - {id: narrow, range: [10, 12.5], changes_per_s: 2000, hot_keys: 1, hot_share: 0.5}
subscriptions:
  - {id: some, range: [0, 100]}
timeline:
  - {at_s: 0, do: set_write_rate, stream: wide, changes_per_s: 0, for_s: 5}
  - {at_s: 1, do: transaction, range: [40, 95], rows: 5000, open_s: 1}
  - {at_s: 4, do: transaction, range: [45.5, 100], rows: 1000, open_s: 1, delete_share: 0.3}
  - {at_s: 6, do: transaction, range: [0, 100], rows: 100, open_s: 1, outcome: abandon}
pass:
  - {check: safety, basis: promise}
`

var (
	origin = TS(time.Unix(1_800_000_000, 0))
	zero   = origin + 2*Second
)

func build(t testing.TB, sets ...string) *Workload {
	s, err := scenario.Parse([]byte(text), sets...)
	if err != nil {
		t.Fatal(err)
	}
	w := New(s, origin)
	w.SetZero(zero)
	return w
}

func TestKeysAscendAndAreFoundAgain(t *testing.T) {
	w := build(t)
	if got := string(w.KeyAt(10.25)); got != "k010.10" {
		t.Errorf("position 10.25 is %q", got)
	}
	var last []byte
	count := 0
	for h := range w.Histories(nil, nil) {
		key := h.AppendKey(nil)
		found, ok := w.Find(key)
		if !ok || found.Version(1) != h.Version(1) || w.Floor(key) != h.Row || bytes.Compare(last, key) >= 0 {
			t.Fatalf("%q, after %q, is not found or out of order", key, last)
		}
		if n := w.Count(key, append(key, 0), 0, Never); n != h.At(Never) {
			t.Fatalf("a range of just %q counts %d changes", key, n)
		}
		last = key
		count++
	}
	if want := 50*40 + 50*7 + 5000 + 700 + 100; count != want {
		t.Errorf("got %d keys, want %d", count, want)
	}
	for _, key := range []string{"", "hello", "k010.40", "k100.00", "k010.10/t1", string(w.ClientKey(5, "x"))} {
		if _, ok := w.Find([]byte(key)); ok {
			t.Errorf("%q is computed", key)
		}
	}
}

func TestRatesAreAsPlanned(t *testing.T) {
	w := build(t, "timeline=[{at_s: 0, do: set_write_rate, stream: wide, changes_per_s: 0, for_s: 5}]")
	near := func(what string, got int64, want float64) {
		if math.Abs(float64(got)-want) > 0.03*want {
			t.Errorf("%s: got %d, want about %.0f", what, got, want)
		}
	}
	near("the first seconds", w.Count(nil, nil, origin, zero), 2*5000)
	near("the whole run", w.Count(nil, nil, origin, Never), 17*3000+22*2000)
	near("the plan", int64(w.Planned(origin, Never)), 17*3000+22*2000)
	near("the narrow stream", w.Count(w.KeyAt(10), w.KeyAt(12.5), origin, Never), 22*2000)
	near("the pause", w.Count(nil, w.KeyAt(10), zero+1, zero+5*Second), 0)
	near("after the end", w.Count(nil, nil, zero+20*Second+1, Never), 0)
	var deletes, hottest int64
	for h := range w.Histories(nil, nil) {
		hottest = max(hottest, h.At(Never))
		for n := range h.At(Never) {
			if h.Deleted(n + 1) {
				deletes++
			}
		}
	}
	near("deletes", deletes, 0.1*17*3000)
	near("the hot key", hottest, 22*1000)
}

func TestStepsAgreeWithVersions(t *testing.T) {
	w := build(t)
	kinds := map[StepKind]int{}
	for row := range w.Rows() {
		h := w.History(row)
		var open *Version
		var n int64
		for at, step := origin, h.Next(origin); step.At != Never; at, step = step.At, h.Next(step.At) {
			kinds[step.Kind]++
			v := step.Version
			if step.At <= at || h.Next(step.At-1) != step || step.Holds() && open != nil && *open != v || !step.Holds() && open != nil {
				t.Fatalf("row %d: %+v follows time %d and lock %+v", row, step, at, open)
			}
			if h.Quiet(step.At, step.At) || step.Holds() && h.Quiet(at+1, at+1) {
				t.Fatalf("row %d is quiet at %+v", row, step)
			}
			if step.Holds() && open == nil && at != origin {
				t.Fatalf("row %d: %+v has no prewrite", row, step)
			}
			open = nil
			if step.Kind == Prewrite {
				open = &v
			} else if step.Kind != Rollback {
				n++
				if v != h.Version(n) || h.At(v.CommitTS) != n || h.At(v.CommitTS-1) != n-1 || v.StartTS < h.CommitTS(n-1) || v.Delete && h.Deleted(n-1) {
					t.Fatalf("row %d: %+v is not version %d", row, step, n)
				}
			}
		}
		if n != h.At(Never) {
			t.Fatalf("row %d stepped through %d of %d versions", row, n, h.At(Never))
		}
	}
	if len(kinds) != 4 {
		t.Errorf("the kinds of step are %v", kinds)
	}
}

func TestChoosingTimeZeroLeavesThePastAlone(t *testing.T) {
	w := build(t)
	before := New(w.scenario, origin)
	for row := range w.Rows() {
		a, b := before.History(row), w.History(row)
		for at := origin; ; at = a.Next(at).At {
			was, is := a.Next(at), b.Next(at)
			if min(was.At, is.At) > zero-w.Lead()+Notice {
				break
			}
			if was != is {
				t.Fatalf("row %d: %+v became %+v", row, was, is)
			}
		}
	}
}

func TestTransactionDeletesHitEarlierPuts(t *testing.T) {
	w := build(t, "writes.0.changes_per_s=0", "writes.1.changes_per_s=0")
	rows := func(seconds uint64) int64 { return w.CountRows(nil, nil, zero+seconds*Second) - int64(w.Rows()) }
	if got := []int64{rows(1), rows(3), rows(6), rows(19)}; !slices.Equal(got, []int64{0, 5000, 5400, 5400}) {
		t.Errorf("transactions added %v rows", got)
	}
	if n := w.Count(nil, w.KeyAt(45.5), zero+3*Second, Never); n != 0 {
		t.Errorf("%d changes are outside the second transaction's range", n)
	}
}

func TestValuesDoNotCompressAndAreCheckedWhole(t *testing.T) {
	w := build(t)
	var all []byte
	for row := range w.RowAt(10) {
		h := w.History(row)
		v := h.Value(0)
		value := v.AppendValue(nil)
		all = append(all, value...)
		if !v.HasValue(value) || h.Value(1).HasValue(value) {
			t.Fatalf("row %d does not know its own value", h.Row)
		}
		value[int(h.Row)%len(value)]++
		if v.HasValue(value) {
			t.Fatalf("row %d accepts a corrupt value", h.Row)
		}
	}
	var packed bytes.Buffer
	writer, _ := flate.NewWriter(&packed, flate.BestCompression)
	_, _ = writer.Write(all)
	_ = writer.Close()
	if packed.Len() < len(all) {
		t.Errorf("%d bytes compress to %d", len(all), packed.Len())
	}
}

// BenchmarkCheck is a checker's work for one delivered row.
func BenchmarkCheck(b *testing.B) {
	w := build(b)
	h := w.History(w.RowAt(60))
	key, v := h.AppendKey(nil), h.Version(1)
	value := v.AppendValue(nil)
	for b.Loop() {
		h, _ := w.Find(key)
		if got, ok := h.Change(v.CommitTS); !ok || !got.HasValue(value) {
			b.Fatal("the true row was refused")
		}
	}
}

// BenchmarkCount reports the time for each row of the range.
func BenchmarkCount(b *testing.B) {
	w := build(b, "timeline=[]")
	for b.Loop() {
		w.Count(nil, nil, zero, zero+10*Second)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/float64(w.Rows()), "ns/row")
}
