package feed

import (
	"sync/atomic"

	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/capture/keyspace"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// Watch is one reader's claim on some ranges: they are followed until it is closed.
type Watch struct {
	feed           *Feed
	ranges         keys.Set
	span           keys.Range
	previousValues bool
	gapTS          atomic.Uint64
	wake           wait.Signal
	mark           atomic.Pointer[Mark]
	// touched is the log's length after the last block that may concern it, and touchedBefore after the one before that.
	touched, touchedBefore atomic.Uint64

	markedTS uint64                   // under Feed.mu
	minimum  keyspace.Minimum[*shard] // under Feed.mu
}

// Mark says that a cursor which has passed Blocks blocks has seen every change
// of the watch at or below TS, unless the watch has a gap.
type Mark struct{ Blocks, TS uint64 }

// Watch follows ranges, from ts where they are not followed yet.
func (f *Feed) Watch(ranges keys.Set, ts uint64, previousValues bool) *Watch {
	if len(ranges) > entriesPerLock {
		f.Follow(ranges, ts) // so that little is left to do under the mutex
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	w := &Watch{feed: f, ranges: ranges, span: ranges.Span(), previousValues: previousValues, wake: wait.NewSignal()}
	w.mark.Store(new(Mark))
	f.watches[w], f.output.advanced = struct{}{}, true
	w.touched.Store(f.output.blocks)
	w.touchedBefore.Store(f.output.blocks)
	f.output.watches.opened(w)
	if previousValues {
		f.output.previousValues.Store(true)
	}
	f.promoteLocked(w)
	f.followLocked(ranges, ts)
	return w
}

// Close gives up the claim.
func (w *Watch) Close() {
	w.feed.mu.Lock()
	defer w.feed.mu.Unlock()
	delete(w.feed.watches, w)
	w.feed.output.watches.closed()
}

// News receives when the watch may have new changes in the log, a new mark or a gap.
func (w *Watch) News() <-chan struct{} { return w.wake }

// Mark returns how far the watch's shards are resolved, and where that is in the log.
func (w *Watch) Mark() Mark { return *w.mark.Load() }

// GapTS returns the timestamp at or below which the log has lost some of the
// watch's changes since the last call of Missing, or 0. A reader checks it after
// reading from the log or taking a mark, and before acting on either.
func (w *Watch) GapTS() uint64 { return w.gapTS.Load() }

// Missing returns the ranges of which the log was not given every change above
// the reader's position: ts, or ahead where that is later. It was given all above upTo.
func (w *Watch) Missing(ts uint64, ahead keys.Timeline) (missing keys.Set, upTo uint64) {
	f := w.feed
	f.mu.Lock()
	defer f.mu.Unlock()
	w.gapTS.Store(0)
	var since keys.Timeline
	for _, s := range f.table.Find(w.ranges, func(leaf *keyspace.Summary) bool { return leaf.Since > ts }) {
		if s.Since() > ts {
			since.Raise(s.Span(), s.Since())
		}
	}
	if floor := f.floorLocked(w.previousValues); floor > ts {
		since.Raise(keys.Everything, floor)
	}
	var lacking []keys.Range
	for _, step := range since {
		if part := w.ranges.Clip(step.Range).Subtract(ahead.Clip(step.Range).Reached(step.TS)); len(part) > 0 {
			lacking, upTo = append(lacking, part...), max(upTo, step.TS)
		}
	}
	return keys.NewSet(lacking...), upTo
}

// floorLocked returns the timestamp at or below which the log lacks changes of any range.
func (f *Feed) floorLocked(previousValues bool) uint64 {
	switch floor := f.log.Floor(); {
	case !previousValues:
		return floor
	case f.output.previousValues.Load():
		return max(floor, f.output.previousSince)
	default:
		return never
	}
}

// Coverage returns the timestamp above which the log was given every change of set, and how far the store has
// resolved set. That can be the lower, and is 0 until the store has spoken. Both are 0 if not all of set is followed.
func (f *Feed) Coverage(set keys.Set, previousValues bool) (since, resolved uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	since = max(f.table.HighestSince(set), f.floorLocked(previousValues))
	if since == never || len(set) == 0 {
		return 0, 0
	}
	return since, f.table.LowestResolved(set)
}

// ShareLacking returns the share of set's shards of which the log was not given every change above ts.
func (f *Feed) ShareLacking(set keys.Set, previousValues bool, ts uint64) float64 {
	total := f.Count(set).Total
	f.mu.Lock()
	defer f.mu.Unlock()
	if total == 0 || f.floorLocked(previousValues) > ts || f.table.HighestSince(set) == never {
		return 1
	}
	return min(float64(f.table.CountSinceAbove(set, ts))/float64(total), 1)
}
