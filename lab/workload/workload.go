// Package workload computes the stand-in store's data from the scenario, the
// key and the time. Nothing is stored, so any node can lead any shard and the
// checker can recompute the truth anywhere.
//
// It covers the background rows, which may be TiDB's tables and their definitions, and the keys of transaction events.
// Keys that store clients write are not computed; the placement process records those.
package workload

import (
	"iter"
	"math"
	"sync/atomic"
	"time"

	"github.com/fairfeed/fairfeed/lab/scenario"
)

// A timestamp is TiKV's: milliseconds << 18 plus a logical part. The lab uses
// the logical part as a fraction of the millisecond, so timestamps are linear in time.
const (
	Millisecond = 1 << 18
	Second      = 1000 * Millisecond
	// Never is above every timestamp.
	Never = math.MaxUint64
)

// Ticks converts a duration that is not negative to a difference of timestamps.
func Ticks(d time.Duration) uint64 {
	return uint64(d/time.Millisecond)*Millisecond + uint64(d%time.Millisecond)*Millisecond/1e6
}

// Duration is the inverse of Ticks.
func Duration(ticks uint64) time.Duration {
	return time.Duration(ticks/Millisecond*1e6 + ticks%Millisecond*1e6/Millisecond)
}

// TS returns the timestamp of a moment.
func TS(t time.Time) uint64 { return Ticks(time.Duration(t.UnixNano())) }

// Time returns the moment of a timestamp.
func Time(ts uint64) time.Time { return time.Unix(0, int64(Duration(ts))) }

// Workload is the truth about every computed key. It is safe for concurrent use.
//
// Background streams run from the origin, when the store first starts. The
// timeline (rate changes, transactions, the end of writes) counts from time 0,
// which is chosen later and at least Lead ahead, so that SetZero never changes
// an answer about a time that has already passed.
type Workload struct {
	*Layout
	scenario *scenario.Scenario
	origin   uint64
	seed     uint64 // of the rows
	streams  []*stream
	zones    []zone
	// switched has the numbers of the zones with clocks of their own.
	switched []int
	plan     atomic.Pointer[plan]
}

// plan is the part of the workload that depends on time 0.
type plan struct {
	zero   uint64
	clocks []clock // by stream, and then by switched zone
	runs   []*Run
}

// New returns the workload of a valid scenario whose store first started at origin.
func New(s *scenario.Scenario, origin uint64) *Workload {
	w := &Workload{Layout: NewLayout(s), scenario: s, origin: origin, seed: Hash(s.Seed, 0)}
	w.divide()
	w.SetZero(0)
	return w
}

// SetZero fixes time 0. Zero means that it is not known yet.
func (w *Workload) SetZero(ts uint64) {
	if old := w.plan.Load(); old != nil && old.zero == ts {
		return
	}
	var events []scenario.Event
	end := uint64(Never)
	if ts != 0 {
		events, end = w.scenario.Occurrences(), ts+Ticks(w.scenario.Duration.Duration())
	}
	p := &plan{zero: ts, runs: w.planRuns(events, ts)}
	for _, s := range w.streams {
		p.clocks = append(p.clocks, newClock(s.Write, w.origin, ts, end, events))
	}
	for _, i := range w.switched {
		z := &w.zones[i]
		p.clocks = append(p.clocks, p.clocks[z.stream.number].during(w.writtenDuring(z, ts)))
	}
	w.plan.Store(p)
}

// Zero returns time 0, or 0 while it is not known.
func (w *Workload) Zero() uint64 { return w.plan.Load().zero }

// Origin returns the timestamp at which background writes began.
func (w *Workload) Origin() uint64 { return w.origin }

// Notice is how long after time 0 is chosen the old answers stay true.
const Notice = 500 * Millisecond

// Lead is how far ahead time 0 must be chosen: Notice, plus the longest time
// by which a lock can precede its commit.
func (w *Workload) Lead() uint64 { return Notice + w.longestLock() }

func (w *Workload) longestLock() uint64 {
	var open uint64
	for _, s := range w.streams {
		open = max(open, s.open)
	}
	return 2*open + 4*maxApplyDelay
}

// Settled returns a time before which no lock began that a background row of s holds at a later time.
func (w *Workload) Settled(s Span, at uint64) uint64 {
	if !w.Written(s) {
		return at
	}
	return at - max(w.longestLock(), ddlOpen)
}

// Planned returns how many background changes the streams' rates call for in (from, to].
func (w *Workload) Planned(from, to uint64) float64 {
	var n float64
	clocks := w.plan.Load().clocks
	work := func(clock int) float64 { return clocks[clock].work(to) - clocks[clock].work(from) }
	for _, s := range w.streams {
		n += work(s.number)
	}
	for _, i := range w.switched {
		z := &w.zones[i]
		idle := work(z.stream.number) - work(z.clock)
		for row := range z.Hi - z.Lo {
			n -= idle * z.share(z.Lo+row)
		}
	}
	return n
}

// Find returns the history of a computed key. Any other key is a client's.
func (w *Workload) Find(key []byte) (h History, computed bool) {
	row, ok := w.parse(key)
	if !ok {
		return History{}, false
	}
	if w.hasSuffix(row, key) {
		return w.findTransactionKey(key)
	}
	w.load(&h, row)
	return h, !h.absent
}

// Histories yields every computed key in [start, end) in key order, whether or
// not it ever has a value. An empty end is unbounded. The History is reused.
func (w *Workload) Histories(start, end []byte) iter.Seq[*History] {
	rows := w.RowsIn(start, end)
	return w.withTransactions(start, end, func(yield func(*History) bool) {
		var h History
		var block [blockRows]float64
		for row := rows.Lo; row < rows.Hi; {
			z := w.zoneOf(row)
			w.enter(&h, z)
			for _, share := range z.shares(&block, row, min(rows.Hi, z.Hi)) {
				if h.moveTo(z, row, share); !h.absent && !yield(&h) {
					return
				}
				row++
			}
		}
	})
}

// ActiveHistories is Histories without the keys that are Quiet in [from, to].
func (w *Workload) ActiveHistories(start, end []byte, from, to uint64) iter.Seq[*History] {
	return w.withTransactions(start, end, w.ActiveRows(w.RowsIn(start, end), from, to))
}

// withTransactions adds the transactions' keys in [start, end) to some of its rows.
func (w *Workload) withTransactions(start, end []byte, rows iter.Seq[*History]) iter.Seq[*History] {
	if len(w.Runs()) == 0 {
		return rows
	}
	return func(yield func(*History) bool) {
		var cursors []runCursor
		for _, run := range w.Runs() {
			if lo, hi := run.Within(start, end); lo < hi && run.victim == nil {
				cursors = append(cursors, runCursor{run, lo, hi})
			}
		}
		var key History
		// They sort just after the row that anchors them.
		yieldBefore := func(row Row) bool {
			for c := firstBefore(cursors, row); c != nil; c = firstBefore(cursors, row) {
				key = c.run.History(c.next)
				c.next++
				if !yield(&key) {
					return false
				}
			}
			return true
		}
		for h := range rows {
			if !yieldBefore(h.Row) || !yield(h) {
				return
			}
		}
		yieldBefore(w.rows)
	}
}

// Count returns how many computed changes in [start, end) commit in (from, to].
// Its cost follows the number of keys, however many changes there are.
func (w *Workload) Count(start, end []byte, from, to uint64) (n int64) {
	for h := range w.Histories(start, end) {
		n += max(h.At(to)-h.At(from), 0)
	}
	return n
}

// CountRows returns how many computed keys in [start, end) have a value at ts.
func (w *Workload) CountRows(start, end []byte, ts uint64) (n int64) {
	for h := range w.Histories(start, end) {
		if !h.Deleted(h.At(ts)) {
			n++
		}
	}
	return n
}

type runCursor struct {
	run       *Run
	next, end int64
}

// firstBefore returns the cursor with the lowest key among those anchored before row.
func firstBefore(cursors []runCursor, row Row) (first *runCursor) {
	for i := range cursors {
		c := &cursors[i]
		if c.next == c.end || c.run.Anchor(c.next) >= row {
			continue
		}
		if first == nil || c.run.Anchor(c.next) < first.run.Anchor(first.next) {
			first = c
		}
	}
	return first
}
