package feed

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// The watchdog counts in its own ticks, so a pause of the puller is nobody's silence.
const (
	tickInterval   = 100 * time.Millisecond
	ticksPerSecond = int(time.Second / tickInterval)

	// silentRounds is how many resolved intervals a shard or a node may miss.
	silentRounds = 5
	// defaultRoundTicks is TiKV's default interval, assumed until one is measured.
	defaultRoundTicks = ticksPerSecond
	// catchUpTicks is how long a registration may bring nothing. It may be waiting
	// in the node's own queue, so this doubles each time that it runs out.
	catchUpTicks = 10 * ticksPerSecond
	// Nodes cannot resolve without the placement server, and get this long to find it again.
	placementGraceTicks = 2 * ticksPerSecond

	ticksPerSweep  = 4
	ticksPerSample = 5 * ticksPerSecond
)

// guard notices the failures that raise no error.
func (f *Feed) guard(ctx context.Context) {
	var placementUp atomic.Bool
	f.workers.Go(func() { f.readClock(ctx, &placementUp) })
	placementTicks, sampled := placementGraceTicks, time.Now()
	for tick := 1; wait.Sleep(ctx, tickInterval); tick++ {
		if placementTicks++; !placementUp.Load() {
			placementTicks = 0
		}
		for _, n := range f.allNodes() {
			n.check(placementTicks >= placementGraceTicks, (tick+int(n.id%ticksPerSweep))%ticksPerSweep == 0)
		}
		f.measureDelay()
		if tick%ticksPerSample == 0 {
			// Ticks stretch on a busy puller.
			f.sampleLoad(time.Since(sampled))
			sampled = time.Now()
		}
	}
}

func (f *Feed) readClock(ctx context.Context, up *atomic.Bool) {
	for {
		late := time.AfterFunc(silentRounds*tickInterval, func() { up.Store(false) })
		now, err := f.store.Now(ctx)
		late.Stop()
		if up.Store(err == nil); err == nil {
			f.now.Store(now)
		}
		if !wait.Sleep(ctx, tickInterval) {
			return
		}
	}
}

// check judges the stream's silence, or looks for the new leaders of a dead node's shards.
func (n *node) check(placementSteady, sweep bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.conn == nil {
		n.probeParked()
		return
	}
	n.pulse.tick(placementSteady && n.anyInitializedLocked())
	if err := n.judgeSilenceLocked(); err != nil {
		n.cancel(err)
	}
	if sweep && !n.doubted && n.pulse.suspect(n.shards.count, n.feed.Now()) {
		n.sweepLocked()
	}
}

func (n *node) anyInitializedLocked() bool {
	for s := range n.shards.all() {
		if s.initialized {
			return true
		}
	}
	return false
}

// sweepLocked finds the shards that are silent or held back.
func (n *node) sweepLocked() {
	var stalled, silent, held []*shard
	behind := tso.Add(n.feed.Now(), -regroupAfter)
	for s := range n.shards.all() {
		switch {
		case !s.initialized:
			if s.attempt.quietTicks += ticksPerSweep; s.attempt.quietTicks > catchUpTicks<<min(s.attempt.stalls, 5) {
				stalled = append(stalled, s)
			}
		case s.resolved >= behind:
		case n.pulse.round-s.round <= silentRounds:
			held = append(held, s)
		case n.pulse.highTS <= s.liveAt:
			// Its catch-up overtook a backlog of rounds that were cut before it existed.
			s.round = n.pulse.round - 1
		default:
			silent = append(silent, s)
		}
	}
	if len(stalled)+len(silent)+len(held) == 0 {
		return
	}

	f := n.feed
	n.lockFeed()
	defer f.mu.Unlock()
	for _, s := range stalled {
		f.metrics.retries.WithLabelValues("catch_up_stalled").Inc()
		f.failLocked(s, "its catch-up stalled")
		s.attempt.stalls++
	}
	for _, s := range silent {
		f.metrics.retries.WithLabelValues("silent").Inc()
		f.failLocked(s, "it went silent")
	}
	for _, s := range held {
		n.examineLocksLocked(s)
	}
}
