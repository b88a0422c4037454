package feed

import (
	"math"
	"runtime"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// yieldAfter is how much work is done with one turn before other goroutines get its processor. Go runs a goroutine that was just
// woken ahead of those that the network woke, so without a yield those would wait for seconds. It is short, since a leg
// gets only 64 KiB through gRPC each time that it runs.
const yieldAfter = 400 * time.Microsecond

// Among streams within one stretch of the store's time, the last to ask goes first. So a stream that is behind is read for a whole
// stretch, and each commit finds its lock and its shard still in the processor's cache.
const stretchLength = 250 * time.Millisecond

// turns lets one node's reader for each processor apply a message at a time. See journal/being-late.md.
//
// A reader that is behind always has more to do. Left to Go's scheduler, each would run for 10 ms or more, and the publisher,
// legs, heartbeats and statuses would wait behind them all. Those take no turn, so what has been read is delivered before more is read.
// The stream that is furthest behind goes first, since a watermark is the slowest node's.
type turns struct {
	mu sync.Mutex
	// free has the work that was done with each free turn since it last yielded. That goes with a turn from reader to reader.
	free []time.Duration
	// line has the latest stretch first, and no turn has been free since fullSince. Both are empty while one is.
	line      []*place
	fullSince time.Time
}

// place is one reader's. Its stream has come as far as ts.
type place struct {
	ts    uint64
	high  bool
	given chan time.Duration
	// The turn that it has would have last yielded at since, had it been in use throughout.
	since time.Time
}

// stretch is below 0 for the streams of high subscriptions, which go before all others.
func (p *place) stretch() time.Duration {
	stretch := tso.Sub(p.ts, 0).Truncate(stretchLength)
	if p.high {
		return stretch - math.MaxInt64
	}
	return stretch
}

func newPlace() *place { return &place{given: make(chan time.Duration, 1)} }

// take waits for a turn. Whoever has one waits only for mutexes and for the log, so no context is needed.
func (t *turns) take(p *place) {
	worked := t.await(p)
	if worked >= yieldAfter {
		runtime.Gosched()
		worked = 0
	}
	p.since = time.Now().Add(-worked)
}

func (t *turns) await(p *place) (worked time.Duration) {
	t.mu.Lock()
	if last := len(t.free) - 1; last >= 0 {
		defer t.mu.Unlock()
		worked, t.free = t.free[last], t.free[:last]
		return worked
	}
	if t.fullSince.IsZero() {
		t.fullSince = time.Now()
	}
	t.line = slices.Insert(t.line, sort.Search(len(t.line), func(i int) bool { return t.line[i].stretch() < p.stretch() }), p)
	t.mu.Unlock()
	return <-p.given
}

func (t *turns) end(p *place) {
	worked := time.Since(p.since)
	t.mu.Lock()
	defer t.mu.Unlock()
	last := len(t.line) - 1
	if last < 0 {
		t.free, t.fullSince = append(t.free, worked), time.Time{}
		return
	}
	t.line[last].given <- worked
	t.line = t.line[:last]
}

// Saturated returns for how long the nodes' changes have waited for a processor without a break, beyond the tick in which
// they are read together. It is 0 while the puller keeps up. It does not wait for the feed's mutex.
func (f *Feed) Saturated() time.Duration {
	f.turns.mu.Lock()
	defer f.turns.mu.Unlock()
	if f.turns.fullSince.IsZero() {
		return 0
	}
	return max(time.Since(f.turns.fullSince)-PublishInterval, 0)
}

// Late reports whether it has been saturated in the last two seconds, for more than a moment.
func (f *Feed) Late() bool { return f.output.late.Load() }
