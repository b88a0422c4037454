package check

import (
	"cmp"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/workload"
)

const (
	origin = 1e9 * workload.Second
	start  = origin + 2*workload.Second
	// A perfect stream has a watermark after each step.
	step  = workload.Second / 2
	steps = 8
)

// world is a small store with every kind of key, and a perfect stream from it.
type world struct {
	workload *workload.Workload
	ranges   []*fairfeedv1.KeyRange
	clients  []Write
	snapshot []client.Change
	// changes are in commit order.
	changes []client.Change
}

func newWorld(t testing.TB, sets ...string) *world {
	s, err := scenario.Parse([]byte(`
duration_s: 60
store: {nodes: 1, shards: 10, data: [{range: [0, 10], rows_per_shard: 10, value_bytes: [[100, 0.9], [600, 0.1]]}]}
writes: [{id: w, range: [0, 10], changes_per_s: 100, zipf_s: 0.9, delete_share: 0.2}]
timeline: [{at_s: 0, do: transaction, range: [0, 10], rows: 12, open_s: 0.2, delete_share: 0.5, every_s: 1.5, times: 3}]`), sets...)
	if err != nil {
		t.Fatal(err)
	}
	w := &world{workload: workload.New(s, origin)}
	w.workload.SetZero(origin + workload.Second)
	n := float64(s.Store.Shards)
	for _, r := range []scenario.Range{{0.05 * n, 0.4 * n}, {0.6 * n, n}} {
		w.ranges = append(w.ranges, &fairfeedv1.KeyRange{Start: w.workload.KeyAt(r[0]), End: w.workload.KeyAt(r[1])})
		for h := range w.workload.Histories(w.workload.KeyAt(r[0]), w.workload.KeyAt(r[1])) {
			for n := h.At(start); n <= h.At(start+steps*step); n++ {
				w.add(h.AppendKey(nil), h.Value(n).AppendValue(nil), h.Deleted(n), h.Version(n).StartTS, h.CommitTS(n))
			}
		}
	}
	key := w.workload.ClientKey(w.workload.RowAt(0.7*n), "till")
	for i := range uint64(3 * steps) {
		value, ts := []byte{byte(i)}[:min(i%4, 1)], start-1+i*step/3
		w.clients = append(w.clients, NewWrite(key, value, len(value) == 0, ts))
		w.add(key, value, len(value) == 0, ts-1, ts)
	}
	slices.SortStableFunc(w.changes, func(a, b client.Change) int { return cmp.Compare(a.CommitTS, b.CommitTS) })
	return w
}

func (w *world) add(key, value []byte, deleted bool, startTS, ts uint64) {
	switch {
	case ts <= start && !deleted:
		w.snapshot = append(w.snapshot, client.Change{Key: key, Value: value, CommitTS: start, Op: client.Snapshot})
	case ts > start && deleted:
		w.changes = append(w.changes, client.Change{Key: key, StartTS: startTS, CommitTS: ts, Op: client.Delete})
	case ts > start:
		w.changes = append(w.changes, client.Change{Key: key, Value: value, StartTS: startTS, CommitTS: ts, Op: client.Put})
	}
}

// between returns the changes in (from, to], counted in steps.
func (w *world) between(from, to uint64) []client.Change {
	return slices.DeleteFunc(slices.Clone(w.changes), func(c client.Change) bool { return c.CommitTS <= start+from*step || c.CommitTS > start+to*step })
}

// session feeds a checker.
type session struct {
	*Checker
	*world
	firsts int
}

func (w *world) open() *session {
	s := &session{world: w}
	s.Checker = New(Config{Workload: w.workload, Keys: Keys{Ranges: w.ranges}, StartTS: start, Snapshot: true, FirstReceipt: func(uint64, uint64) { s.firsts++ }})
	s.Open()
	return s
}

func (s *session) send(rows []client.Change) {
	s.Receive(s.Verify(slices.Values(rows), start+steps*step))
}

func (s *session) mark(at uint64) { s.Checkpoint(start+at*step, start+at*step) }

// advance sends all between two steps, and the watermark.
func (s *session) advance(from, to uint64) {
	s.send(s.between(from, to))
	s.mark(to)
}

func (s *session) verdict() string {
	s.Finish(NewRecord(s.workload, s.clients))
	return strings.Join(s.Examples, "\n")
}

func TestLegalReplaysPassAndAreCounted(t *testing.T) {
	s := newWorld(t).open()
	s.send(s.snapshot[:10])
	s.Checkpoint(start, 0)
	s.send(s.snapshot[10:20])
	s.Open()
	s.send(s.snapshot[10:])
	s.FinishSnapshot()
	s.advance(0, 2)
	s.send(s.between(2, 4))
	s.Open()
	s.advance(2, 5)
	s.send(s.between(6, 7)) // an inversion: later changes, then a rewind to fetch the earlier
	s.Rewind(s.ranges, start+5*step)
	s.advance(5, steps)
	if got := s.verdict(); got != "" {
		t.Fatal(got)
	}
	if want := len(s.snapshot); s.SnapshotRows != int64(want) || s.SnapshotSize != int64(want) || s.SnapshotRepeats != 10 || s.Rewinds != 3 {
		t.Errorf("with %d snapshot rows, the tally is %+v", want, s.Tally)
	}
	if s.Duplicates < int64(10+len(s.between(2, 4))+len(s.between(6, 7))) || s.firsts+int(s.Duplicates+s.SnapshotRows) != int(s.Rows) {
		t.Errorf("%d first receipts, and the tally is %+v", s.firsts, s.Tally)
	}
}

func TestKeysOnlyMeansEveryChangeAndNoValue(t *testing.T) {
	w := newWorld(t)
	whole := slices.Concat(w.snapshot, w.changes)
	bare := slices.Clone(whole)
	for i := range bare {
		bare[i].Value = nil
	}
	passes := func(rows ...[]client.Change) bool {
		s := w.open()
		s.config.KeysOnly = true
		s.send(slices.Concat(rows...))
		s.mark(steps)
		return s.verdict() == ""
	}
	for i, row := range whole {
		if passes(bare[:i], bare[i+1:]) || passes(bare[:i], whole[i:i+1], bare[i+1:]) != (len(row.Value) == 0) {
			t.Fatalf("the checker is wrong about a stream that lacks %q at %d, or has it whole", row.Key, row.CommitTS)
		}
	}
}

func TestAnyOneDamagedRowIsCaught(t *testing.T) {
	w := newWorld(t)
	all := slices.Concat(w.snapshot, w.changes)
	for name, damage := range map[string]func(rows []client.Change, i int) []client.Change{
		"dropped": func(rows []client.Change, i int) []client.Change { return slices.Delete(rows, i, i+1) },
		"corrupted": func(rows []client.Change, i int) []client.Change {
			rows[i].Value = append([]byte{1}, rows[i].Value...)
			return rows
		},
		"retimed": func(rows []client.Change, i int) []client.Change { rows[i].CommitTS++; return rows },
		"relabelled": func(rows []client.Change, i int) []client.Change {
			rows[i].Op = rows[i].Op%3 + 1
			return rows
		},
		"invented": func(rows []client.Change, i int) []client.Change {
			extra := rows[i]
			extra.Key = append(slices.Clone(extra.Key), '!')
			return slices.Insert(rows, i, extra)
		},
		"delayed past the watermark": func(rows []client.Change, i int) []client.Change {
			row := rows[i]
			return append(slices.Delete(rows, i, i+1), client.Change{}, row)
		},
	} {
		for i, row := range all {
			s := w.open()
			for _, sent := range append(damage(slices.Clone(all), i), client.Change{}) {
				if sent.Key == nil {
					s.mark(steps)
				} else {
					s.send([]client.Change{sent})
				}
			}
			if got := s.verdict(); !strings.Contains(got, string(row.Key)) {
				t.Fatalf("%q at %d was %s, and the checker said %q", row.Key, row.CommitTS, name, got)
			}
		}
	}
}

func TestBrokenStreamsAreCaught(t *testing.T) {
	w := newWorld(t)
	for want, play := range map[string]func(s *session){
		"out of order": func(s *session) {
			rows := s.between(2, 4)
			rand.New(rand.NewPCG(1, 1)).Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
			s.send(rows)
		},
		"the watermark went back":        func(s *session) { s.Open(); s.mark(1) },
		"missing at the watermark":       func(s *session) { s.send(s.between(2, 3)); s.Open(); s.advance(3, 4) },
		"at or below the saved position": func(s *session) { s.Open(); s.send(s.between(1, 2)) },
		"below the watermark":            func(s *session) { s.Rewind(s.ranges, start+step) },
		"after the snapshot's end":       func(s *session) { s.Open(); s.send(s.snapshot[:1]) },
		"after the key's change": func(s *session) {
			s.send(s.between(2, 6))
			s.Rewind(s.ranges[:1], start+2*step)
			s.send(s.between(2, 6))
		},
		"not its transaction's start": func(s *session) {
			rows := s.between(2, 4)
			for i := range rows {
				rows[i].StartTS = 0
			}
			s.send(rows)
		},
		"start timestamp": func(s *session) {
			rows := s.between(2, 4)
			for i := range rows {
				rows[i].StartTS = rows[i].CommitTS
			}
			s.send(rows)
		},
		"outside the subscription's": func(s *session) {
			s.send([]client.Change{{Key: s.workload.KeyAt(5), CommitTS: start + 1, Op: client.Put}})
		},
	} {
		s := w.open()
		s.send(s.snapshot)
		s.advance(0, 2)
		play(s)
		if got := s.verdict(); !strings.Contains(got, want) {
			t.Errorf("want %q, got %q", want, got)
		}
	}
}

func TestAFirstClearMayComeOnlyBeforeTheRows(t *testing.T) {
	w := newWorld(t)
	for name, test := range map[string]struct {
		afterRows func(*session)
		allowed   bool
	}{
		"in mid-stream":         {func(*session) {}, false},
		"in the next stream":    {(*session).Open, true},
		"once they are covered": {func(s *session) { s.Checkpoint(start, 0); s.Open() }, false},
	} {
		s := w.open()
		s.Drop(client.Clear, Keys{Ranges: w.ranges})
		s.send(s.snapshot[:10])
		test.afterRows(s)
		if s.Drop(client.Clear, Keys{Ranges: w.ranges}); (s.Violations == 0) != test.allowed {
			t.Errorf("a second clear %s gives %q", name, s.Examples)
		}
	}
}

func TestIngestedRowsMayComeButMustBeTrue(t *testing.T) {
	w := newWorld(t)
	key := w.workload.IngestedKey(w.workload.Ceil(w.ranges[0].Start), start+1, 0)
	version, _ := w.workload.Ingested(key)
	for want, row := range map[string]client.Change{
		"":                   {Key: key, Value: version.AppendValue(nil), CommitTS: start + 1, Op: client.Put},
		"not the true value": {Key: key, Value: []byte("forged"), CommitTS: start + 1, Op: client.Put},
		"no such change":     {Key: key, Value: version.AppendValue(nil), CommitTS: start + 2, Op: client.Put},
	} {
		s := w.open()
		s.send(s.snapshot)
		s.send([]client.Change{row})
		s.advance(0, 1)
		if got := s.verdict(); !strings.Contains(got, want) || want == "" && got != "" {
			t.Errorf("want %q, got %q", want, got)
		}
	}
}

func TestSnapshotRowsAfterTheLastCheckpointMustComeAgain(t *testing.T) {
	s := newWorld(t).open()
	s.send(s.snapshot[:1])
	s.Open()
	s.send(s.snapshot[1:])
	s.advance(0, 1)
	if got := s.verdict(); !strings.Contains(got, "missing from the snapshot") {
		t.Errorf("got %q", got)
	}
}

func TestAHashedPartGetsItsKeysAndNoOthers(t *testing.T) {
	w := newWorld(t)
	keys := Keys{Ranges: w.ranges[:1], Hashed: w.ranges[1:], Part: 1, Parts: 3}
	play := func(rows []client.Change) string {
		s := &session{world: w, Checker: New(Config{Workload: w.workload, Keys: keys, StartTS: start, Snapshot: true, FirstReceipt: func(uint64, uint64) {}})}
		s.send(rows)
		s.mark(steps)
		return s.verdict()
	}
	all := slices.Concat(w.snapshot, w.changes)
	own := slices.DeleteFunc(slices.Clone(all), func(c client.Change) bool {
		return string(c.Key) >= string(w.ranges[1].Start) && crc32.ChecksumIEEE(c.Key)%3 != 1
	})
	if got := play(own); got != "" {
		t.Error(got)
	}
	if got := play(all); !strings.Contains(got, outOfRange) {
		t.Errorf("with the other parts' rows: %q", got)
	}
	if got := play(slices.DeleteFunc(own, func(c client.Change) bool { return !inRanges(keys.Ranges, c.Key) })); !strings.Contains(got, "missing") {
		t.Errorf("without its hashed rows: %q", got)
	}
	if other := (Keys{Hashed: w.ranges[1:]}); !Divides([]Keys{keys, other}, w.ranges) || Divides([]Keys{keys, {}}, w.ranges) || Divides([]Keys{keys, keys}, w.ranges) {
		t.Error("parts must have each key once")
	}
}

// BenchmarkChecker reports the cost of a change in each of the two stages.
// Only the second is limited to one core.
func BenchmarkChecker(b *testing.B) {
	w := newWorld(b, "store.shards=100000", "store.data.0.range=[0,100000]", "writes.0.range=[0,100000]", "writes.0.changes_per_s=400000")
	for i, c := range w.changes { // side by side in memory, as in a stream
		w.changes[i].Key, w.changes[i].Value = slices.Clone(c.Key), slices.Clone(c.Value)
	}
	var verify, receive, rows int64
	for b.Loop() {
		s := w.open()
		for batch := range slices.Chunk(w.changes, 1000) {
			began := b.Elapsed()
			verified := s.Verify(slices.Values(batch), start)
			middle := b.Elapsed()
			s.Receive(verified)
			verify, receive, rows = verify+int64(middle-began), receive+int64(b.Elapsed()-middle), rows+int64(len(batch))
		}
	}
	b.ReportMetric(float64(verify)/float64(rows), "verify-ns/row")
	b.ReportMetric(float64(receive)/float64(rows), "ledger-ns/row")
}

// BenchmarkSweep reports the cost of the final pass for each key.
func BenchmarkSweep(b *testing.B) {
	w := newWorld(b, "store.shards=100000", "store.data.0.range=[0,100000]", "writes.0.range=[0,100000]")
	s := w.open()
	s.send(w.snapshot)
	s.advance(0, steps)
	for b.Loop() {
		s.ledger.sweep()
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/float64(s.rows.len()), "ns/key")
}
