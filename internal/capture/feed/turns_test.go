package feed

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/tso"
)

func TestTheLatestStreamHasTheNextTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &Feed{turns: turns{free: make([]time.Duration, 1)}}
		f.turns.take(newPlace())
		var order []uint64
		for _, ts := range []uint64{5, 9, 2, 7} {
			p := newPlace()
			p.ts = tso.Add(1<<50, time.Duration(ts)*stretchLength)
			go func() {
				f.turns.take(p)
				order = append(order, ts)
				f.turns.end(p)
			}()
		}
		time.Sleep(PublishInterval)
		if f.Saturated() != 0 || len(order) > 0 {
			t.Fatalf("within a tick it is saturated for %s, and %v had turns", f.Saturated(), order)
		}
		if time.Sleep(time.Second); f.Saturated() != time.Second {
			t.Fatalf("a second later it is saturated for %s", f.Saturated())
		}
		f.turns.end(newPlace())
		if synctest.Wait(); !slices.Equal(order, []uint64{2, 5, 7, 9}) || f.Saturated() != 0 || len(f.turns.free) != 1 {
			t.Fatalf("the order is %v, it is saturated for %s, and %d turns are free", order, f.Saturated(), len(f.turns.free))
		}
	})
}

func TestWithinAStretchTheLastToAskGoesFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns := &turns{free: make([]time.Duration, 1)}
		turns.take(newPlace())
		var order []time.Duration
		for _, at := range []time.Duration{0, stretchLength / 2, stretchLength, stretchLength / 4} {
			p := newPlace()
			p.ts = tso.FromTime(time.Unix(1000, 0).Add(at))
			go func() {
				turns.take(p)
				order = append(order, at)
				turns.end(p)
			}()
			synctest.Wait()
		}
		turns.end(newPlace())
		if synctest.Wait(); !slices.Equal(order, []time.Duration{stretchLength / 4, stretchLength / 2, 0, stretchLength}) {
			t.Errorf("the order is %v", order)
		}
	})
}

func TestANodeThatAwaitsItsTurnIsNotSilent(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.startLive(left)
		r.round(left)
		n := r.nodes[1]
		n.awaitsTurn.Store(true)
		for range 2 * unresolvedTicks {
			n.check(true, false)
		}
		if n.state != nodeUp {
			t.Errorf("the node is in state %d", n.state)
		}
	})
}

func TestALateStreamGivesTheWatchdogNothingToExamine(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.startLive(left, right)
		r.pass(time.Minute)
		n := r.nodes[1]
		for range 5 {
			r.pass(time.Second)
			r.resolve(tso.Add(r.Now(), -30*time.Second), left, right)
		}
		r.watchdogTurn()
		if slices.ContainsFunc(n.shards.members, func(m member) bool { return !m.resting }) {
			t.Error("the watchdog has looked at shards that are as far as their stream")
		}
	})
}

func TestALatePullerMakesFewerBlocksUntilItHasKeptUpForAWhile(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.startLive(left)
		blocksIn := func(ticks int) uint64 {
			before := r.output.blocks
			for range ticks {
				r.pass(PublishInterval)
				r.send(left, committed("b", "1", r.Now()))
			}
			return r.output.blocks - before
		}
		r.turns.fullSince = time.Now().Add(-time.Second)
		late := blocksIn(lateTicks)
		r.turns.fullSince = time.Time{}
		blocksIn(lateTicks)
		if fresh := blocksIn(lateTicks); late != uint64(lateTicks/ticksPerLateBlock) || fresh != uint64(lateTicks) || len(r.published()) != 3*lateTicks {
			t.Errorf("%d ticks made %d blocks when late, and %d when fresh", lateTicks, late, fresh)
		}
	})
}
