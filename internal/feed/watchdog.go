package feed

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/fairfeed/fairfeed/internal/keys"
	"github.com/fairfeed/fairfeed/internal/tso"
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
	// catchUpTicks is how long a registration may bring nothing; it may be waiting in the node's own queue.
	catchUpTicks = 10 * ticksPerSecond
	// Nodes cannot resolve without the placement server, and get this long to find it again.
	placementGraceTicks = 2 * ticksPerSecond

	ticksPerSweep  = 3
	ticksPerSample = 5 * ticksPerSecond
	// parkedProbes is how many of a dead node's shards are looked up in each tick.
	parkedProbes = 16
	// staleAfter is how far behind a chunk must be for its shards to be looked at.
	staleAfter = 700 * time.Millisecond
)

var (
	errNodeQuiet      = errors.New("it has gone quiet")
	errNodeUnresolved = errors.New("it has stopped resolving its shards")
)

// pulse is a stream's signs of life.
type pulse struct {
	// round counts resolved intervals without a clock: one has passed when a shard is listed again.
	round uint32
	// roundTicks is the longest recent round; ticksInRound is the current one so far.
	roundTicks, ticksInRound int
	// The ticks since any message, and since a resolved timestamp.
	quietTicks, unresolvedTicks int
	highTS                      uint64
}

func (p *pulse) list(s *shard) {
	if s.round == p.round {
		p.round++
		p.roundTicks, p.ticksInRound = max(min(p.ticksInRound, 2*p.roundTicks+1), p.roundTicks-1, 1), 0
	}
	s.round = p.round
}

// guard notices the failures that raise no error.
func (f *Feed) guard(ctx context.Context) {
	var placementUp atomic.Bool
	f.workers.Go(func() { f.readClock(ctx, &placementUp) })
	placementTicks := placementGraceTicks
	for tick := 1; sleep(ctx, tickInterval); tick++ {
		if placementTicks++; !placementUp.Load() {
			placementTicks = 0
		}
		f.checkNodes(placementTicks >= placementGraceTicks)
		if tick%ticksPerSweep == 0 {
			f.sweep()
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
		if !sleep(ctx, tickInterval) {
			return
		}
	}
}

// checkNodes drops the streams that have gone quiet, and looks for the new leaders of dead nodes' shards.
func (f *Feed) checkNodes(placementSteady bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, n := range f.nodes {
		switch st := n.stream; {
		case st == nil && n.failingOver:
			n.failingOver = false
			f.unparkLocked(n, len(n.parked))
		case st == nil:
			f.unparkLocked(n, parkedProbes)
		case st.cancel != nil:
			if err := st.pulse.tick(placementSteady && st.anyLive()); err != nil {
				st.cancel(err)
			}
		}
	}
}

func (st *stream) anyLive() bool {
	for _, s := range st.shards {
		if s.state == live {
			return true
		}
	}
	return false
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

// sweep examines the shards that are behind, releasing the mutex between chunks.
func (f *Feed) sweep() {
	stale := tso.Add(f.Now(), -staleAfter)
	var blocked []*shard
	for key := ""; key != keys.Infinity; {
		f.mu.Lock()
		c := f.table.chunks[f.table.chunkAt(key)]
		if key = c.span.End; c.lowestResolved() < stale {
			for slot, resolved := range c.resolved {
				if resolved < stale && f.examineLocked(c.shards[slot]) {
					blocked = append(blocked, c.shards[slot])
				}
			}
		}
		f.mu.Unlock()
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.blocked = blocked; len(blocked) > 0 {
		f.wakeResolver.raise()
	}
}

// examineLocked registers s again if it is silent, and reports whether old locks hold it.
func (f *Feed) examineLocked(s *shard) (blocked bool) {
	switch {
	case s.state == catchingUp:
		if s.attempt.quietTicks += ticksPerSweep; s.attempt.quietTicks > catchUpTicks {
			f.metrics.retries.WithLabelValues("catch_up_stalled").Inc()
			f.failLocked(s, "its catch-up stalled")
		}
	case s.state != live:
	case f.nodes[s.route.Node].stream.pulse.round-s.round > silentRounds:
		f.metrics.retries.WithLabelValues("silent").Inc()
		f.failLocked(s, "it went silent")
	case s.locks != nil || s.shedding():
		return f.examineLocksLocked(s)
	}
	return false
}
