package feed

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

const (
	// PublishInterval is how long a change may wait for its block, unless there are thousands of watches.
	PublishInterval = 10 * time.Millisecond
	// Each block costs every watch a look, and its cursor another. So while there are many, a small
	// block waits one more tick for each watchesPerTick of them, up to maxTicksPerBlock.
	watchesPerTick, maxTicksPerBlock = 1000, 10
	// Every ticksPerStamp, a block says how far each slice is resolved.
	ticksPerStamp = 50
	// Marks are taken at most once in markCostMultiple times what they cost.
	markCostMultiple = 5
	minMarkInterval  = PublishInterval * 3 / 2
	maxMarkInterval  = 250 * time.Millisecond
)

// output is the changes on their way to the log.
type output struct {
	encoded []byte
	changes int
	highTS  uint64
	// blocks counts those handed to the log, including one that it may still be sorting.
	blocks uint64
	// Stamps have a step for each of slices. stampLimit is the lowest that a range has been followed from since the last.
	slices     []keys.Range
	stampLimit uint64
	// advanced says that some shard was resolved since the last marks.
	advanced  bool
	nextMarks time.Time
	// ticks counts those since the last release, and unstamped those since the last stamp.
	ticks, unstamped int
	drained          sync.Cond
	// previousValues says whether to log them. Changes above previousSince have them.
	previousValues atomic.Bool
	previousSince  uint64
}

// SetSlices divides the whole key space, so that a slow slice does not hold back those who read another's backlog.
func (f *Feed) SetSlices(slices []keys.Range) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.output.slices = slices
}

// LogPreviousValues says whether any subscription wants them.
func (f *Feed) LogPreviousValues(wanted bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for w := range f.watches {
		wanted = wanted || w.previousValues
	}
	f.output.previousValues.Store(wanted)
}

// release is one tick's changes, and the marks that go with them.
type release struct {
	encoded []byte
	changes int
	stamp   keys.Timeline
	watches []markedWatch
}

type markedWatch struct {
	watch *Watch
	mark  Mark
}

// publish gathers the nodes' changes and marks every watch, in one hold of the
// feed's mutex. Nodes and readers can therefore leave it alone: thousands of them
// a second queueing for it would form a convoy. Sorting is a second stage.
func (f *Feed) publish(ctx context.Context) {
	releases, empty := make(chan *release), make(chan *release, 2)
	empty <- new(release)
	empty <- new(release)
	defer close(releases)
	f.workers.Go(func() {
		for e := range releases {
			f.deliver(e)
			empty <- e
		}
	})

	ticker := time.NewTicker(PublishInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		e := <-empty
		overLimit := f.gather(e)
		releases <- e
		if overLimit {
			f.shed()
		}
	}
}

func (f *Feed) gather(e *release) (overLimit bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, n := range f.nodeList {
		// This is against the order of the mutexes, so it must not wait. A busy node publishes for itself.
		if n.mu.TryLock() {
			n.publishLocked()
			n.mu.Unlock()
		} else {
			n.overdue.Store(true)
		}
	}
	o := &f.output
	o.ticks++
	o.unstamped++
	*e = release{encoded: e.encoded[:0], watches: e.watches[:0]}
	if o.ticks > min(len(f.watches)/watchesPerTick, maxTicksPerBlock-1) || len(o.encoded) >= largeBlockBytes {
		f.cutLocked(e)
	}
	return f.memoryBytes > f.memoryLimit
}

// cutLocked fills an empty release with the output so far.
func (f *Feed) cutLocked(e *release) {
	o := &f.output
	o.ticks = 0
	o.encoded, e.encoded, o.changes, e.changes = e.encoded[:0], o.encoded, 0, o.changes
	o.drained.Broadcast()
	if e.changes > 0 {
		o.blocks++
	}
	if o.unstamped >= ticksPerStamp {
		o.unstamped, o.stampLimit = 0, never
		for _, r := range o.slices {
			e.stamp = append(e.stamp, keys.Step{Range: r, TS: f.table.LowestResolved(keys.Set{r})})
		}
	}

	began := time.Now()
	marking := o.advanced && !began.Before(o.nextMarks)
	for w := range f.watches {
		marked := markedWatch{watch: w}
		if marking {
			marked.mark = Mark{Blocks: o.blocks, TS: w.minimum.Compute(&f.table, w.ranges)}
		}
		e.watches = append(e.watches, marked)
	}
	if marking {
		o.advanced, o.nextMarks = false, began.Add(min(max(markCostMultiple*time.Since(began), minMarkInterval), maxMarkInterval))
	}
}

// deliver logs a release, and wakes the watches that it brings news.
func (f *Feed) deliver(e *release) {
	touches := func(keys.Range) bool { return false }
	if e.changes > 0 {
		touches = f.log.Append(e.encoded)
		f.metrics.changes.Add(float64(e.changes))
	}
	if e.stamp != nil {
		f.stamp(e.stamp)
	}
	for _, marked := range e.watches {
		w := marked.watch
		// A stamp wakes even a watch with no news, so that its cursor does not hold the log back.
		if w.offer(marked.mark) || e.stamp != nil || touches(w.span) {
			w.wake.Raise()
		}
	}
	clear(e.watches)
	if cap(e.encoded) > 8*max(len(e.encoded), largeBlockBytes) { // a burst's buffer is not kept
		e.encoded = nil
	}
}

// stamp gives readers that are far behind something to report on their way. It
// holds the mutex so that a range followed meanwhile can take the stamp back.
func (f *Feed) stamp(resolved keys.Timeline) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for i := range resolved {
		resolved[i].TS = min(resolved[i].TS, f.output.stampLimit)
	}
	f.log.Stamp(resolved)
}
