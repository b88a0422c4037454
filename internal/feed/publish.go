package feed

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/fairfeed/fairfeed/internal/keys"
)

const (
	// publishInterval is how long a change may wait for its block.
	publishInterval = 15 * time.Millisecond
	// Every ticksPerStamp, a block says how far the whole feed is resolved, and
	// every watch is woken, so that a quiet one does not hold the log back.
	ticksPerStamp = 32
	// Marks are taken at most once in markCostMultiple times what they cost.
	markCostMultiple = 5
)

// output is the changes on their way to the log.
type output struct {
	encoded []byte
	changes int
	highTS  uint64
	// blocks counts those handed to the log, including one that it may still be sorting.
	blocks uint64
	// resolved is the stamp for that block.
	resolved uint64
	// advanced says that some shard was resolved since the last marks.
	advanced bool
	// previousValues says whether to log them. Changes above previousSince have them.
	previousValues atomic.Bool
	previousSince  uint64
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

// publisher gathers the nodes' changes into a block, marks every watch, and wakes
// those that have news. Nodes and readers therefore leave the feed's mutex alone:
// thousands of them a second queueing for it formed a convoy.
type publisher struct {
	*Feed
	ticks     int
	spare     []byte
	watches   []*Watch
	nextMarks time.Time
}

func (f *Feed) publish(ctx context.Context) {
	ticker := time.NewTicker(publishInterval)
	defer ticker.Stop()
	for p := (publisher{Feed: f}); ; p.tick() {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

func (p *publisher) tick() {
	p.ticks++
	p.gather()
	encoded, changes, overLimit := p.cut()
	touches := func(keys.Range) bool { return false }
	if changes > 0 {
		touches = p.log.Append(encoded)
		p.metrics.changes.Add(float64(changes))
	}
	stamp := p.ticks%ticksPerStamp == 0
	if stamp {
		p.stamp()
	}
	for _, w := range p.watches {
		if w.deliverMark() || stamp || w.GapTS() != 0 || touches(w.span) {
			w.wake.raise()
		}
	}
	if p.spare = encoded[:0]; cap(encoded) > 2*maxOutputBytes {
		p.spare = nil
	}
	if overLimit {
		p.shed()
	}
}

// gather publishes every node's effects, coming back to those that are busy.
func (p *publisher) gather() {
	var busy []*node
	for _, n := range p.allNodes() {
		if !n.mu.TryLock() {
			busy = append(busy, n)
			continue
		}
		n.lockFeed()
		n.unlock()
	}
	for _, n := range busy {
		n.lock()
		n.unlock()
	}
}

func (p *publisher) cut() (encoded []byte, changes int, overLimit bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	o := &p.output
	encoded, changes = o.encoded, o.changes
	o.encoded, o.changes = p.spare, 0
	if changes > 0 {
		o.blocks++
	}
	if p.ticks%ticksPerStamp == 0 {
		o.resolved = min(p.table.lowestResolved(keys.Set{keys.Everything}), p.Now())
	}

	began := time.Now()
	marking := o.advanced && !began.Before(p.nextMarks)
	clear(p.watches)
	p.watches = p.watches[:0]
	for w := range p.Feed.watches {
		p.watches = append(p.watches, w)
		if marking {
			w.taken = Mark{Blocks: o.blocks, TS: w.minimum.compute(&p.table, w.ranges)}
		}
	}
	if marking {
		o.advanced, p.nextMarks = false, began.Add(markCostMultiple*time.Since(began))
	}
	return encoded, changes, p.memoryBytes > p.memoryLimit
}

// stamp gives readers that are far behind something to report on their way. It
// holds the mutex so that a range followed meanwhile can take the stamp back.
func (f *Feed) stamp() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.log.Stamp(f.output.resolved)
}
