package feed

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/fairfeed/fairfeed/internal/tso"
	"github.com/fairfeed/fairfeed/internal/wait"
)

// The watchdog counts in its own ticks, so a pause of the puller is nobody's silence.
const (
	tickInterval   = 100 * time.Millisecond
	ticksPerSecond = int(time.Second / tickInterval)

	// silentRounds is how many resolved intervals a shard or a node may miss.
	silentRounds = 5
	// defaultRoundTicks is TiKV's default interval, assumed until one is measured.
	defaultRoundTicks = ticksPerSecond
	// A node that still sends rows gets longer to resolve them, as it may be in the midst of a huge transaction.
	unresolvedTicks = 5 * ticksPerSecond
	// catchUpTicks is how long a registration may bring nothing. It may be waiting
	// in the node's own queue, so this doubles each time that it runs out.
	catchUpTicks = 10 * ticksPerSecond
	// Nodes cannot resolve without the placement server, and get this long to find it again.
	placementGraceTicks = 2 * ticksPerSecond

	ticksPerSweep  = 4
	ticksPerSample = 5 * ticksPerSecond
	// parkedProbes is how many of a dead node's shards are looked up in each tick.
	parkedProbes = 16
)

var (
	errNodeQuiet      = errors.New("it has gone quiet")
	errNodeUnresolved = errors.New("it has stopped resolving its shards")
)

// pulse is a stream's signs of life.
type pulse struct {
	// round counts resolved intervals without a clock: one has passed when a shard is listed again.
	round uint16
	// highRound is the round in which highTS last rose.
	highRound uint16
	// roundTicks is the longest recent round; ticksInRound is the current one so far.
	roundTicks, ticksInRound int
	// The ticks since any message, and since a resolved timestamp.
	quietTicks, unresolvedTicks int
	highTS                      uint64
	current, last               roundSummary
}

type roundSummary struct {
	listed int
	// began is the store's time at its first listing.
	lowTS, began uint64
}

// lagging reports whether it listed a shard that was already well behind.
func (r roundSummary) lagging() bool { return tso.Sub(r.began, r.lowTS) >= regroupAfter/2 }

func newPulse() pulse { return pulse{roundTicks: defaultRoundTicks} }

func (p *pulse) heard(ts uint64) {
	if p.unresolvedTicks = 0; ts > p.highTS {
		p.highTS, p.highRound = ts, p.round
	}
}

// stopped tells a stream whose every group is held back from one that is merely behind.
func (p *pulse) stopped() bool { return p.round-p.highRound > 2 }

func (p *pulse) list(s *shard, ts, now uint64) {
	if s.round == p.round {
		p.round++
		p.roundTicks, p.ticksInRound = max(min(p.ticksInRound, 2*p.roundTicks+1), p.roundTicks-1, 1), 0
		p.last, p.current = p.current, roundSummary{lowTS: ts, began: now}
	}
	s.round = p.round
	p.current.listed++
	p.current.lowTS = min(p.current.lowTS, ts)
}

// suspect reports whether a sweep could find anything: a shard went unlisted, or is far behind.
// Age alone says nothing, since at TiKV's default interval the last round is always a second old.
func (p *pulse) suspect(shards int, now uint64) bool {
	return p.last.listed != shards || tso.Sub(now, p.last.lowTS) >= regroupAfter && (p.last.lagging() || p.current.lagging())
}

// tick returns why the stream should be given up, if resolved timestamps are expected of it.
func (p *pulse) tick(expected bool) error {
	if !expected {
		p.quietTicks, p.unresolvedTicks, p.ticksInRound = 0, 0, 0
		return nil
	}
	p.quietTicks++
	p.unresolvedTicks++
	p.ticksInRound++
	patience := max(silentRounds*p.roundTicks, ticksPerSecond)
	switch {
	case p.quietTicks > patience:
		return errNodeQuiet
	case p.unresolvedTicks > max(patience, unresolvedTicks):
		return errNodeUnresolved
	}
	return nil
}

// guard notices the failures that raise no error.
func (f *Feed) guard(ctx context.Context) {
	var placementUp atomic.Bool
	f.workers.Go(func() { f.readClock(ctx, &placementUp) })
	placementTicks := placementGraceTicks
	for tick := 1; wait.Sleep(ctx, tickInterval); tick++ {
		if placementTicks++; !placementUp.Load() {
			placementTicks = 0
		}
		for _, n := range f.allNodes() {
			n.check(placementTicks >= placementGraceTicks, (tick+int(n.id%ticksPerSweep))%ticksPerSweep == 0)
		}
		if tick%ticksPerSample == 0 {
			f.sampleLoad(time.Duration(ticksPerSample) * tickInterval)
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

// check drops the stream if it has gone quiet, or looks for the new leaders of a dead node's shards.
func (n *node) check(placementSteady, sweep bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.conn == nil {
		n.probeParked()
		return
	}
	if err := n.pulse.tick(placementSteady && n.anyInitializedLocked()); err != nil {
		n.cancel(err)
	}
	if sweep && n.pulse.suspect(len(n.shards), n.feed.Now()) {
		n.sweepLocked()
	}
}

func (n *node) probeParked() {
	n.feed.mu.Lock()
	defer n.feed.mu.Unlock()
	if len(n.parked) > 0 {
		n.wakeDialer.Raise()
	}
	if n.failingOver {
		n.failingOver = false
		n.unparkLocked(len(n.parked))
	}
	n.unparkLocked(parkedProbes)
}

func (n *node) anyInitializedLocked() bool {
	for _, s := range n.shards {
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
	for _, s := range n.shards {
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
