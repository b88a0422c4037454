package consumer

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"slices"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/lab/check"
	"github.com/fairfeed/fairfeed/lab/clock"
	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/workload"
)

const (
	start = 1e9 * workload.Second
	end   = start + 5*workload.Second
)

// recording is a source that plays back a perfect stream.
type recording struct {
	events []event
	acked  []byte
}

func (r *recording) next() (e event, err error) {
	if len(r.events) == 0 {
		return e, io.EOF
	}
	e, r.events = r.events[0], r.events[1:]
	return e, nil
}

func (r *recording) ack(position []byte) { r.acked = position }

func (*recording) close() {}

func record(t testing.TB, batchRows int, sets ...string) (w *workload.Workload, events []event, rows int) {
	s, err := scenario.Parse([]byte(`
duration_s: 60
store: {nodes: 1, shards: 1, data: [{range: [0, 1], rows_per_shard: 100, value_bytes: [[100, 0.9], [600, 0.1]]}]}
writes: [{id: w, range: [0, 1], changes_per_s: 2000, zipf_s: 0.9}]`), sets...)
	if err != nil {
		t.Fatal(err)
	}
	w = workload.New(s, start)
	var changes []client.Change
	for h := range w.Histories(nil, nil) {
		for n := h.At(start) + 1; n <= h.At(end); n++ {
			changes = append(changes, client.Change{Key: h.AppendKey(nil), Value: h.Value(n).AppendValue(nil), StartTS: h.Version(n).StartTS, CommitTS: h.CommitTS(n), Op: client.Put})
		}
	}
	slices.SortFunc(changes, func(a, b client.Change) int { return cmp.Compare(a.CommitTS, b.CommitTS) })
	for i, c := range changes { // side by side in memory, as in a stream
		changes[i].Key, changes[i].Value = slices.Clone(c.Key), slices.Clone(c.Value)
	}
	for batch := range slices.Chunk(changes, batchRows) {
		events = append(events, event{Event: client.Event{Kind: client.Rows}, changes: slices.Values(batch)})
	}
	return w, append(events, event{Event: client.Event{Kind: client.Checkpoint, TS: end, Watermark: end, Position: []byte("end")}}), len(changes)
}

func newConsumer(w *workload.Workload) *Consumer {
	checker := check.New(check.Config{Workload: w, Keys: check.Keys{Ranges: []*fairfeedv1.KeyRange{{}}}, StartTS: start, FirstReceipt: func(uint64, uint64) {}})
	return New(Config{Checker: checker, Clock: clock.Local()})
}

func TestBatchesVerifiedAtOnceStillReachTheLedgerInOrder(t *testing.T) {
	w, events, rows := record(t, 7)
	var pipe bytes.Buffer
	out, in := newEventWriter(&pipe), newEventReader(&pipe)
	for i, e := range events { // as a consumer's own process would pass them on
		err := out.write(relayed{Event: e.Event}, e.changes)
		if err == nil {
			_, events[i], err = in.read()
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	c, source := newConsumer(w), &recording{events: events}
	if err := c.read(t.Context(), source); !errors.Is(err, io.EOF) {
		t.Fatal(err)
	}
	c.config.Checker.Finish(check.NewRecord(w, nil))
	if p := c.Progress(); c.config.Checker.Violations != 0 || p.Rows != int64(rows) || p.Watermark != end || string(source.acked) != "end" {
		t.Errorf("after %d rows: %+v, acknowledged %q, %v", rows, p, source.acked, c.config.Checker.Examples)
	}
}

// BenchmarkOneSubscription reports how fast a single stream can be checked.
func BenchmarkOneSubscription(b *testing.B) {
	w, events, rows := record(b, 1000, "store.data.0.rows_per_shard=10000000", "writes.0.changes_per_s=400000")
	for b.Loop() {
		c := newConsumer(w)
		if err := c.read(b.Context(), &recording{events: events}); !errors.Is(err, io.EOF) || c.config.Checker.Violations != 0 {
			b.Fatal(err, c.config.Checker.Examples)
		}
	}
	b.ReportMetric(float64(rows*b.N)/b.Elapsed().Seconds(), "rows/s")
}

// BenchmarkRelay gives what a row pays to come from a consumer's own process, but for the pipe.
func BenchmarkRelay(b *testing.B) {
	_, events, _ := record(b, 1000)
	var pipe bytes.Buffer
	out, in := newEventWriter(&pipe), newEventReader(&pipe)
	for b.Loop() {
		err := out.write(relayed{Event: events[0].Event}, events[0].changes)
		_, e, readErr := in.read()
		if err := errors.Join(err, readErr); err != nil {
			b.Fatal(err)
		}
		e.changes(func(client.Change) bool { return true })
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/1000, "ns/row")
}
