package workload

import (
	"bytes"
	"math/bits"
	"slices"
	"sort"

	"github.com/fairfeed/fairfeed/lab/scenario"
)

// Run is the puts, or the deletes, of one transaction event. Its keys ascend
// with their index. They are locked in that order from StartTS, and committed
// or rolled back in that order from EndTS.
type Run struct {
	// Number is the run's place in Workload.Runs.
	Number int
	Keys   int64
	// EndTS is the commit timestamp, the time of the rollback, or when an
	// abandoned transaction's locks expire.
	StartTS, EndTS uint64
	// Primary is the run whose first key is the transaction's primary.
	Primary *Run

	w                 *Workload
	outcome           string
	lockGap, clearGap uint64 // between the steps of neighbouring keys

	// A run of puts spreads keys of its own over span; deletes may hit some later.
	span    Span
	deletes *Run
	// A run of deletes is spread over the keys [first, first+among) of its victim.
	victim       *Run
	first, among int64
}

const (
	runDigits, indexDigits = 7, 13
	// A transaction is written at this speed, or faster if it must be to fit in half its open time.
	transactionBytesPerS = 256 << 20
	maxClearGap          = Millisecond / 500
)

// Runs returns the runs of every transaction event, in order of their start.
func (w *Workload) Runs() []*Run { return w.plan.Load().runs }

func (w *Workload) planRuns(events []scenario.Event, zero uint64) (runs []*Run) {
	for i, e := range events {
		span := w.Span(e.Range)
		if e.Do != scenario.Transaction || span.Empty() {
			continue
		}
		rows, open := uint64(max(e.Rows, 1)), Ticks(e.Open.Duration())
		base := Run{w: w, outcome: e.Outcome, StartTS: zero + Ticks(e.At.Duration()) + uint64(i)}
		bytesPerRow := w.Bytes(span) / float64(span.Hi-span.Lo)
		base.lockGap = max(min(uint64(bytesPerRow*Second/transactionBytesPerS), open/2/rows), 1)
		base.clearGap = min(base.lockGap, maxClearGap)
		base.EndTS = base.StartTS + max(open, rows*base.lockGap+1)

		puts, deletes := base, base
		deletes.aim(runs, span, int64(e.DeleteShare*float64(e.Rows)))
		puts.span, puts.Keys = span, int64(e.Rows)-deletes.Keys
		var primary *Run
		for _, run := range []*Run{&puts, &deletes} {
			if run.Keys == 0 {
				continue
			}
			if primary == nil {
				primary = run
			}
			run.Number, run.Primary = len(runs), primary
			runs = append(runs, run)
		}
	}
	return runs
}

// aim points a run of deletes at the latest finished puts in span that no other deletes have hit.
func (r *Run) aim(earlier []*Run, span Span, want int64) {
	for _, e := range slices.Backward(earlier) {
		lo, hi := e.Over(span)
		if want > 0 && lo < hi && e.victim == nil && e.deletes == nil && e.Commits() && e.Finished(r.StartTS-1) == e.Keys {
			r.victim, r.first, r.among, r.Keys, e.deletes = e, lo, hi-lo, min(want, hi-lo), r
			return
		}
	}
}

// Commits reports whether the transaction commits.
func (r *Run) Commits() bool { return r.outcome == "commit" }

// Abandoned reports whether the transaction's client dies, leaving its locks.
func (r *Run) Abandoned() bool { return r.outcome == "abandon" }

// Prewritten returns how many keys have been locked by a time.
func (r *Run) Prewritten(at uint64) int64 { return r.stepsBy(at, r.StartTS, r.lockGap) }

// Finished returns how many keys the transaction itself has unlocked by a time.
func (r *Run) Finished(at uint64) int64 {
	if r.Abandoned() {
		return 0
	}
	return r.stepsBy(at, r.EndTS, r.clearGap)
}

func (r *Run) stepsBy(at, first, gap uint64) int64 {
	if at < first {
		return 0
	}
	return int64(min((at-first)/gap, uint64(r.Keys-1))) + 1
}

// scale returns i*to/from, for i below from.
func scale(i, from, to int64) int64 {
	hi, lo := bits.Mul64(uint64(i), uint64(to))
	q, _ := bits.Div64(hi, lo, uint64(from))
	return int64(q)
}

// key returns the run of puts that owns r's i-th key, and its index there.
func (r *Run) key(i int64) (*Run, int64) {
	if r.victim == nil {
		return r, i
	}
	return r.victim, r.first + scale(i, r.Keys, r.among)
}

// Anchor returns the background row that the i-th key follows.
func (r *Run) Anchor(i int64) Row {
	puts, i := r.key(i)
	return puts.span.Lo + Row(scale(i, puts.Keys, int64(puts.span.Hi-puts.span.Lo)))
}

// History returns the history of the i-th key.
func (r *Run) History(i int64) History {
	puts, index := r.key(i)
	row := r.Anchor(i)
	seed := Hash(Hash(r.w.scenario.Seed, uint64(puts.Number+1)), uint64(index))
	return History{Row: row, w: r.w, seed: seed, sizes: &r.w.segmentOfRow(row).sizes, puts: puts, index: index}
}

// Writes returns the number of the version that the run writes to each of its keys.
func (r *Run) Writes() int64 {
	if r.victim == nil {
		return 1
	}
	return 2
}

func (r *Run) search(atOrAfter func(i int64) bool) int64 {
	switch {
	case atOrAfter(0):
		return 0
	case !atOrAfter(r.Keys - 1):
		return r.Keys
	}
	return int64(sort.Search(int(r.Keys), func(i int) bool { return atOrAfter(int64(i)) }))
}

// Over returns the indexes [lo, hi) of the keys in a shard of these rows.
func (r *Run) Over(s Span) (lo, hi int64) {
	return r.search(func(i int64) bool { return r.Anchor(i) >= s.Lo }), r.search(func(i int64) bool { return r.Anchor(i) >= s.Hi })
}

// Within returns the indexes [lo, hi) of the keys in [start, end). An empty end is unbounded.
func (r *Run) Within(start, end []byte) (lo, hi int64) {
	if len(end) == 0 {
		return r.ceil(start), r.Keys
	}
	return r.ceil(start), r.ceil(end)
}

func (r *Run) ceil(key []byte) int64 {
	row := r.w.Floor(key)
	return r.search(func(i int64) bool {
		if anchor := r.Anchor(i); anchor != row {
			return anchor > row
		}
		h := r.History(i)
		return bytes.Compare(h.AppendKey(nil), key) >= 0
	})
}

func (r *Run) appendSuffix(dst []byte, index int64) []byte {
	return appendDigits(appendDigits(append(dst, "/t"...), int64(r.Number), runDigits), index, indexDigits)
}

func (w *Workload) findTransactionKey(key []byte) (History, bool) {
	digits, ok := bytes.CutPrefix(key[w.keyLen:], []byte("/t"))
	if !ok || len(digits) != runDigits+indexDigits {
		return History{}, false
	}
	runs, number, index := w.Runs(), parseDigits(digits[:runDigits]), parseDigits(digits[runDigits:])
	if number < 0 || number >= int64(len(runs)) || index < 0 || index >= runs[number].Keys || runs[number].victim != nil {
		return History{}, false
	}
	h := runs[number].History(index)
	return h, h.Row == w.Floor(key)
}

// writer returns the run that writes version n of a transaction's key, and the key's index in it.
func (h *History) writer(n int64) (*Run, int64) {
	switch {
	case h.puts != nil && n == 1:
		return h.puts, h.index
	case h.puts == nil || n != 2 || h.puts.deletes == nil:
		return nil, 0
	}
	d := h.puts.deletes
	if offset := h.index - d.first; offset >= 0 && offset < d.among {
		below := scale(offset, d.among, d.Keys)
		for i := below; i <= below+1 && i < d.Keys; i++ {
			if _, index := d.key(i); index == h.index {
				return d, i
			}
		}
	}
	return nil, 0
}
