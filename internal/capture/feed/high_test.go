package feed

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

func TestAHighShardIsResolvedWhileItsNodesOtherStreamIsLateOrEnded(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		busy, quiet := route(1, 1, 1, "a", "m"), route(2, 1, 1, "m", "q")
		r.SetHigh(keys.Set{quiet.Range})
		r.startLive(busy, quiet)
		r.nodes[1].markDown(errBacklog)
		r.receive(1|highStream, tikv.Batch{Resolved: tikv.Resolved{Group: r.groups[quiet.Shard], TS: 200, Shards: []uint64{quiet.Shard}}})
		r.wantCoverage(quiet.Range, 100, 200)
		if _, heldBy := r.UnheardNodes(keys.Set{quiet.Range}); heldBy != 0 {
			t.Errorf("the high shard is said to wait for node %d", heldBy)
		}
		r.nodes[1|highStream].markDown(errors.New("crashed"))
		if unheard, nodes := r.Unheard(), r.Nodes("self"); unheard != 1 || len(nodes) != 1 {
			t.Errorf("one node counts as %d that are unheard, among %v", unheard, nodes)
		}
	})
}

func TestShardsChangeStreamsNoFasterThanTheyGoLiveAgain(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		const shards = 3000
		var routes []tikv.Route
		for i := range uint64(shards) {
			routes = append(routes, route(1+i, 1, 1, fmt.Sprintf("k%04d", i), fmt.Sprintf("k%04d", i+1)))
		}
		r.directory = routes
		r.Follow(set("k0000", routes[shards-1].Range.End), 100)
		for range shards/tikv.MaxLookup + 1 {
			r.routerTurn(tikv.MaxLookup)
		}
		notLive := func() int { return shards - r.table.CountStates(keys.Set{keys.Everything})[live] }
		for notLive() > 0 {
			r.reroute()
			r.initializeAll()
		}
		r.pass(reregisterAfter)
		r.SetHigh(keys.Set{keys.Everything})
		for tick := range 10 * shards / movesPerNode {
			r.changeStreams()
			r.pass(tickInterval)
			r.routerTurn(tikv.MaxLookup)
			if down := notLive(); down > movesPerNode {
				t.Fatalf("at tick %d, %d shards are not live", tick, down)
			}
			if tick%5 == 4 {
				r.initializeAll()
			}
		}
		if high := r.nodes[1|highStream].shards.count(); high != shards {
			t.Errorf("the high stream has %d shards of %d", high, shards)
		}
	})
}

func TestAHighStreamTakesItsTurnBeforeOneThatIsLater(t *testing.T) {
	if late, high := (&place{ts: 1}), (&place{ts: 1 << 60, high: true}); high.stretch() >= late.stretch() {
		t.Errorf("their places are %v and %v", high.stretch(), late.stretch())
	}
}

func TestAStreamWithAQueueLeavesItsNodesSlotsToHighShards(t *testing.T) {
	t.Run("its shards fail", func(t *testing.T) { playJam(t, false) })
	t.Run("it breaks", func(t *testing.T) { playJam(t, true) })
}

func playJam(t *testing.T, breaks bool) {
	withRig(t, plentyOfMemory, func(r *rig) {
		busy, quiet := []tikv.Route{}, route(100, 1, 1, "m", "q")
		for i := range byte(6) {
			busy = append(busy, route(1+uint64(i), 1, 1, string('a'+i), string('b'+i)))
		}
		r.SetHigh(keys.Set{quiet.Range})
		r.startLive(append(busy, quiet)...)
		ordinary, ts := r.nodes[1], r.Now()
		for range 40 { // It reads a quarter of 4 MB a second.
			r.pass(400 * time.Millisecond)
			ts = tso.Add(ts, 100*time.Millisecond)
			r.send(busy[0], committed("a", strings.Repeat("x", 400_000), ts))
			r.resolve(ts, busy...)
		}
		if breaks {
			r.crash(1)
			ordinary.markUp(idleStream{}, func(error) {})
		} else {
			for _, shard := range busy {
				r.reject(shard, tikv.ShardError{Reason: tikv.NotLeader})
			}
		}
		for range 3 {
			r.reroute()
		}
		if ordinary.catchUps != 1 {
			t.Fatalf("%d catch-ups are under way", ordinary.catchUps)
		}
		last := ordinary.jam.withheld[len(ordinary.jam.withheld)-1]
		r.SetHigh(keys.NewSet(quiet.Range, last.Span()))
		r.changeStreams()
		r.settle()
		if r.gather(new(release)); !last.high || last.State() != catchingUp {
			t.Fatalf("a shard that has become high is in state %d", last.State())
		}
		r.receive(1|highStream, tikv.Batch{Events: []tikv.Event{{Group: last.group, Shard: last.route.Shard, Rows: []tikv.Row{initialized}}}})
		r.pass(drainJump)
		for _, want := range []int{1, len(busy) - 3} { // The first is slow, and the second quick.
			r.send(r.table.InState(keys.Set{keys.Everything}, catchingUp)[0].route, initialized)
			r.gather(new(release))
			r.settle()
			if ordinary.catchUps != want {
				t.Fatalf("%d catch-ups are under way, want %d", ordinary.catchUps, want)
			}
		}
	})
}

func TestLoweredShardsStayOffAJammedStreamAndHoldUpNoRaise(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		var routes []tikv.Route
		for i := range uint64(2 * movesPerNode) {
			routes = append(routes, route(1+i, 1, 1, fmt.Sprintf("k%02d", i), fmt.Sprintf("k%02d", i+1)))
		}
		raised := routes[len(routes)-1]
		r.SetHigh(set("k00", raised.Range.Start))
		r.directory = routes
		r.Follow(set("k00", raised.Range.End), 100)
		for r.table.CountStates(keys.Set{keys.Everything})[live] < len(routes) {
			r.reroute()
			r.initializeAll()
		}
		r.pass(reregisterAfter)
		r.nodes[1].jam.queuedAt = time.Now()
		r.SetHigh(keys.Set{raised.Range})
		for range 3 {
			r.changeStreams()
			r.reroute()
		}
		if high := r.nodes[1|highStream].shards.count(); high != len(routes) {
			t.Errorf("the high stream has %d shards of %d", high, len(routes))
		}
		r.nodes[1].queued[1].Store(100 << 20)
		for range 2 {
			r.changeStreams()
			r.reroute()
		}
		if r.nodes[1|highStream].shards.count() == len(routes) {
			t.Error("no lowered shard has left a high stream that has a queue")
		}
	})
}

func TestAJamEndsOnceTheStreamIsPromptWithMostOfItsShards(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.startLive(left)
		for _, shards := range []int{10, 1} {
			r.nodes[1].jam = jam{queuedAt: time.Now(), shards: shards}
			r.pass(time.Second)
			if r.resolve(r.Now(), left); r.nodes[1].jammedLocked() != (shards > 1) {
				t.Errorf("with one shard of %d, jammed is %t", shards, shards == 1)
			}
		}
	})
}
