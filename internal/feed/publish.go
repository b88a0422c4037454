package feed

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fairfeed/fairfeed/internal/keys"
)

const (
	// publishInterval is how long a change may wait for its block.
	publishInterval = 15 * time.Millisecond
	// TickAfterglow is how long ticks go on after the last news, for readers that skip some.
	TickAfterglow = 250 * time.Millisecond
	// maxOutputBytes is where the streams wait for the publisher.
	maxOutputBytes = 8 << 20
	// blocksPerStamp is how often a block says how far the whole feed is resolved.
	blocksPerStamp = 16
)

// output is the changes on their way to the log.
type output struct {
	encoded []byte
	changes int
	// blocks counts those handed to the log, including one that it may still be sorting.
	blocks uint64
	// resolved is the stamp for that block.
	resolved uint64
	// advanced says that some shard was resolved since the last tick.
	advanced bool
	drained  sync.Cond
	highTS   uint64
	// previousValues says whether to log them. Changes above previousSince have them.
	previousValues atomic.Bool
	previousSince  uint64
}

func (f *Feed) appendLocked(e *effects) {
	o := &f.output
	o.encoded, o.changes, o.highTS = append(o.encoded, e.encoded...), o.changes+e.changes, max(o.highTS, e.highTS)
	if e.changes > 0 && !e.previousValues {
		o.previousSince = max(o.previousSince, e.highTS)
		if o.previousValues.Load() { // they were asked for a moment too late
			f.warnLocked(e.highTS, func(w *Watch) bool { return w.previousValues })
		}
	}
}

// end returns how many blocks a cursor must pass to have read every change so far.
func (o *output) end() uint64 {
	if o.changes > 0 {
		return o.blocks + 1
	}
	return o.blocks
}

func (f *Feed) awaitRoomLocked() {
	for len(f.output.encoded) > maxOutputBytes && f.life.Err() == nil {
		f.output.drained.Wait()
	}
}

// Tick returns a channel that is closed when the log has grown or a shard has advanced.
func (f *Feed) Tick() <-chan struct{} { return *f.tick.Load() }

// LogPreviousValues says whether any subscription wants them.
func (f *Feed) LogPreviousValues(wanted bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for w := range f.watches {
		wanted = wanted || w.previousValues
	}
	f.output.previousValues.Store(wanted)
}

// publish cuts the output into blocks, which the log sorts outside the feed's mutex.
func (f *Feed) publish(ctx context.Context) {
	ticker := time.NewTicker(publishInterval)
	defer ticker.Stop()
	var spare []byte
	var lastNews time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		encoded, changes, advanced := f.cut(spare[:0])
		if changes > 0 {
			f.log.Append(encoded)
			f.metrics.changes.Add(float64(changes))
			f.stamp()
		}
		if changes > 0 || advanced {
			lastNews = time.Now()
		}
		if time.Since(lastNews) <= TickAfterglow+publishInterval {
			close(*f.tick.Swap(new(make(chan struct{}))))
		}
		if spare = encoded; cap(spare) > 2*maxOutputBytes {
			spare = nil
		}
	}
}

func (f *Feed) cut(spare []byte) (encoded []byte, changes int, advanced bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	o := &f.output
	encoded, changes, advanced = o.encoded, o.changes, o.advanced
	o.blocks = o.end()
	o.encoded, o.changes, o.advanced = spare, 0, false
	o.drained.Broadcast()
	if changes > 0 && o.blocks%blocksPerStamp == 0 {
		o.resolved = min(f.table.lowestResolved(keys.Set{keys.Everything}), f.Now())
	}
	return encoded, changes, advanced
}

// stamp gives readers that are far behind something to report on their way. It
// holds the mutex so that a range followed meanwhile can take the stamp back.
func (f *Feed) stamp() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.log.Stamp(f.output.resolved)
}
