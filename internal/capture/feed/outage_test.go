package feed

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fairfeed/fairfeed/internal/schedule/queue"
	"github.com/fairfeed/fairfeed/internal/schedule/slots"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

func TestQuietStreamIsGivenUp(t *testing.T) {
	for name, test := range map[string]struct {
		placementSteady, rows bool
		want                  error
	}{
		"no message":          {true, false, errNodeUnresolved},
		"only rows":           {true, true, errNodeUnresolved},
		"no placement server": {false, false, nil},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, plentyOfMemory, func(r *rig) {
				r.startLive(left, right)
				var cause error
				r.nodes[1].markUp(idleStream{}, func(err error) { cause = err })
				for tick := 0; tick < 60*ticksPerSecond && cause == nil; tick++ {
					if test.rows {
						r.send(left, rollback("b", 105))
					}
					r.nodes[1].check(test.placementSteady, false)
				}
				if !errors.Is(cause, test.want) {
					r.t.Fatalf("the stream ended with %v, want %v", cause, test.want)
				}
			})
		})
	}
}

// Its own full link or processors would otherwise have it probe hundreds of sound nodes, and cut off their reads.
func TestAPullerThatHearsEveryNodeLateIsPatientWithEach(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.startLive(left, right)
		n := &silentNode{rig: r}
		usual := r.nodes[1].pulse.patience()
		r.medianDelay.Store(int64(time.Second))
		n.ticks(usual + ticksPerSecond)
		if r.nodes[1].state == nodeDoubted {
			t.Fatal("the node is doubted for the puller's own delay")
		}
		n.ticks(silentRounds * ticksPerSecond)
		if r.nodes[1].state != nodeDoubted {
			t.Fatal("the node is never doubted")
		}
	})
}

type pingedStream struct {
	idleStream
	unanswered time.Duration
}

func (s *pingedStream) Unanswered() time.Duration { return s.unanswered }

func TestAQuietNodeIsListedAndThenNamedBeforeItIsDoubted(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.startLive(left, right)
		n := &silentNode{rig: r}
		r.resolve(r.Now(), left, right)
		var stages []string
		stream, losses := new(pingedStream), 0
		r.nodes[1].conn, r.onNodeLost = stream, func() { losses++ }
		for r.nodes[1].state == nodeUp {
			stream.unanswered += tickInterval
			listed, heldBy := r.UnheardNodes(set("a", "q"))
			stages = append(stages, fmt.Sprint(listed, heldBy))
			n.ticks(1)
		}
		if want := []string{"[] 0", "[1] 0", "[1] 1"}; !slices.Equal(slices.Compact(stages), want) {
			r.t.Fatalf("until the node was doubted, probes were told %q, want %q", slices.Compact(stages), want)
		}
		if losses != 1 || r.LostNodes() != 1 {
			r.t.Fatalf("it announced %d losses, and counts %d", losses, r.LostNodes())
		}
		stream.unanswered = 0
		r.resolve(r.Now(), left, right)
		n.ticks(1)
		if listed, heldBy := r.UnheardNodes(set("a", "q")); len(listed) > 0 || heldBy != 0 || r.LostNodes() > 0 {
			r.t.Fatalf("once it is heard again, %v are listed and %d is named", listed, heldBy)
		}
	})
}

// The feed counts no silence meanwhile, and another puller's streams must not take that for hearing the node.
func TestAQuietNodeIsListedWhilePlacementIsAway(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.startLive(left, right)
		r.resolve(r.Now(), left, right)
		for range 10 * ticksPerSecond {
			r.pass(tickInterval)
			r.nodes[1].check(false, false)
		}
		if listed, heldBy := r.UnheardNodes(set("a", "q")); !slices.Equal(listed, []uint64{1}) || heldBy != 0 {
			r.t.Fatalf("%v are listed and %d is named", listed, heldBy)
		}
	})
}

// silentNode has many shards on node 1, which has just fallen under doubt.
type silentNode struct {
	*rig
	cause error
	tick  int
}

const silentShards = 1000

func withSilentNode(t *testing.T, shards int, test func(*silentNode)) {
	withRig(t, plentyOfMemory, func(r *rig) {
		routes := make([]tikv.Route, shards)
		for i := range routes {
			routes[i] = route(uint64(i+1), 1, 1, fmt.Sprintf("k%04d", i), fmt.Sprintf("k%04d", i+1))
		}
		r.start(routes...)
		for range shards / tikv.MaxLookup {
			r.routerTurn(tikv.MaxLookup)
		}
		n := &silentNode{rig: r}
		for left := shards - n.registered(1); left > 0; left -= n.registered(1) {
			r.pass(tickInterval) // First registrations are paced.
		}
		r.nodes[1].markUp(idleStream{}, func(err error) { n.cause = err })
		n.ticks(r.nodes[1].pulse.patience() + 5)
		if nodes := r.Nodes("self"); n.cause != nil || len(nodes[0].UnreachableFrom) == 0 {
			t.Fatalf("the stream ended with %v, and the nodes are %v", n.cause, nodes)
		}
		test(n)
	})
}

func (n *silentNode) ticks(count int) {
	for ; count > 0 && n.cause == nil; count-- {
		n.nodes[1].check(true, n.tick%ticksPerSweep == 0)
		n.countLostNodes()
		n.tick++
		n.pass(tickInterval)
		n.routerTurn(tikv.MaxLookup)
	}
}

// registered answers every registration on a node, and counts them.
func (n *silentNode) registered(node uint64) (count int) {
	for sent := n.requests(node); len(sent) > 0; sent = n.requests(node) {
		for _, request := range sent {
			if !request.Deregister {
				count++
				n.receive(node, tikv.Batch{Events: []tikv.Event{{Group: request.Group, Shard: request.Route.Shard, Rows: []tikv.Row{initialized}}}})
			}
		}
	}
	return count
}

func TestPausedNodeKeepsItsRegistrations(t *testing.T) {
	withSilentNode(t, silentShards, func(n *silentNode) {
		n.ticks(6 * ticksPerSecond) // a round that waits for a frozen peer
		if count := n.registered(1); count != 1 {
			n.t.Fatalf("%d registrations took slots on a silent node", count)
		}
		n.resolve(n.Now(), n.directory[0])
		n.ticks(1)
		count := n.registered(1)
		if shards := n.Count(set("a", "q")); n.cause != nil || count != 0 || shards.Live != silentShards {
			n.t.Fatalf("the stream ended with %v; after %d registrations the shards are {%v}", n.cause, count, shards)
		}
	})
}

func TestSoundNodeWhoseShardsAreAllSilentIsFoundOut(t *testing.T) {
	withSilentNode(t, silentShards, func(n *silentNode) {
		sent := n.requests(1)
		scout := sent[len(sent)-1].Route
		n.send(scout, initialized)
		n.readSafepoint(0)
		for range silentRounds + 3 {
			n.resolve(n.Now(), scout)
			n.ticks(2)
		}
		if shards := n.Count(set("a", "q")); n.cause != nil || shards.Live != 1 {
			n.t.Fatalf("the stream ended with %v, and the shards are {%v}", n.cause, shards)
		}
	})
}

func TestSilentNodeIsGivenUpWhenItsShardsFailOver(t *testing.T) {
	withSilentNode(t, silentShards, func(n *silentNode) {
		for i := range n.directory {
			n.directory[i].Node = 2
		}
		n.ticks(2)
		if !errors.Is(n.cause, errFailedOver) {
			n.t.Fatalf("the stream ended with %v", n.cause)
		}
		n.nodes[1].markDown(n.cause)
		n.cause = nil
		n.ticks(1)
		if count := n.registered(2); count != silentShards {
			n.t.Fatalf("%d shards followed their new leader at once", count)
		}
	})
}

// A node that is only cut off from this puller goes on handing shards over.
func TestOrdinaryMovesOffASilentNodeAreNoFailover(t *testing.T) {
	withSilentNode(t, silentShards, func(n *silentNode) {
		// These are among the shards that it samples.
		for _, s := range slices.Collect(n.nodes[1].shards.all())[:2] {
			n.directory[s.route.Shard-1].Node = 2
		}
		n.ticks(5 * ticksPerSecond)
		if n.cause != nil {
			n.t.Fatalf("the stream ended with %v", n.cause)
		}
	})
}

// Its catch-up may take a minute, so only new leaders can show that the node is frozen.
func TestNodeWithOnlyACatchUpIsGivenUpWhenThatFailsOver(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.start(left)
		n := &silentNode{rig: r}
		r.nodes[1].markUp(idleStream{}, func(err error) { n.cause = err })
		n.ticks(50 * ticksPerSecond)
		if sent := r.requests(1); n.cause != nil || len(sent) != 1 {
			t.Fatalf("a quiet catch-up led to the requests %+v, and the stream ended with %v", sent, n.cause)
		}
		r.directory[0].Node = 2
		n.ticks(2)
		if !errors.Is(n.cause, errFailedOver) {
			t.Fatalf("the stream ended with %v", n.cause)
		}
	})
}

func TestStandbysAreReroutedLast(t *testing.T) {
	const shards = tikv.MaxLookup + 100
	withSilentNode(t, shards, func(n *silentNode) {
		n.SetStandby(set("k", n.directory[100].Range.Start))
		n.nodes[1].markDown(errFailedOver)
		if asked := n.routerTurn(tikv.MaxLookup); asked.Span().Start != n.directory[100].Range.Start {
			n.t.Fatalf("the first look-up asks for %v", asked.Span())
		}
	})
}

func TestSilentNodeIsGivenUpInTheEnd(t *testing.T) {
	withSilentNode(t, silentShards, func(n *silentNode) {
		n.ticks(2 * unresolvedTicks)
		if ticks := n.nodes[1].pulse.unresolvedTicks; !errors.Is(n.cause, errNodeUnresolved) || ticks != unresolvedTicks+1 {
			n.t.Fatalf("the stream ended with %v after %d ticks", n.cause, ticks)
		}
	})
}

// disconnections counts how often a node's reads were cut off.
type disconnections struct {
	Store
	count int
}

func (d *disconnections) Disconnect(uint64) { d.count++ }

// They hold slots, and would otherwise wait out their own patience.
func TestASilentNodesReadsAreCutOffOnce(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		store := &disconnections{Store: r.store}
		r.store = store
		r.startLive(left, right)
		(&silentNode{rig: r}).ticks(10 * ticksPerSecond)
		if store.count != 1 {
			t.Errorf("they were cut off %d times", store.count)
		}
	})
}

func TestShardsQueuedForANodeThatCameBackEmptyFollowTheirLeaders(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		var routes []tikv.Route
		for n := range uint64(500) {
			routes = append(routes, route(n+1, 1, 1, fmt.Sprintf("%03d", n), fmt.Sprintf("%03d", n+1)))
		}
		r.startLive(routes...)
		r.crash(1)
		r.nodes[1].markUp(idleStream{}, func(error) {})
		r.routerTurn(tikv.MaxLookup)
		for i := range r.directory {
			r.directory[i].Node = 2
		}

		refused := 0
		for sent := r.requests(1); len(sent) > 0; sent = r.requests(1) {
			for _, request := range sent {
				refused++
				refusal := tikv.Event{Group: request.Group, Shard: request.Route.Shard, Err: &tikv.ShardError{Reason: tikv.ShardNotFound}}
				if err := r.nodes[1].apply(&tikv.Batch{Events: []tikv.Event{refusal}}); err != nil {
					r.t.Fatal(err)
				}
			}
			r.publishOnce()
			synctest.Wait() // The watchdog finds slots that are granted, and not yet used.
			r.watchdogTurn()
			r.settle()
			r.audit()
			r.routerTurn(tikv.MaxLookup)
		}
		r.routerTurn(tikv.MaxLookup)
		r.initializeAll()
		if live := r.nodes[2].shards.count(); live != 500 || refused > 2*routeProbes {
			r.t.Fatalf("%d shards reached their new leader, after %d refusals by the old one", live, refused)
		}
	})
}

// The scheduler grants no slot on a node that does not answer, and a long catch-up starts only in a slot.
func TestShardsThatAreQueuedForALostNodeTakeTheirNewLeaders(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.startLive(left)
		for range 2 * slotsPerNode {
			defer r.slots.Submit(slots.Task{Node: 1, Class: queue.Recovery, Owner: slots.LongOwner, Start: func(*slots.Ticket) {}}).Release()
		}
		r.pass(time.Second)
		r.reject(left, tikv.ShardError{Reason: tikv.NotLeader})
		r.table.At(left.Range.Start).attempt.long = true
		r.reroute()
		r.wantRegistrations(1)

		r.crash(1)
		r.directory = []tikv.Route{route(left.Shard, left.Version, 2, "a", "m")}
		r.watchdogTurn()
		r.reroute()
		r.wantRegistrations(2, "1 from 100")
	})
}

func TestReadsAreEndedOnceWhenANodeLeavesAPingUnanswered(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.startLive(left, right)
		store, stream := &disconnections{Store: r.store}, new(pingedStream)
		r.store, r.nodes[1].conn = store, stream
		for ; stream.unanswered < 2*time.Second; stream.unanswered += tickInterval {
			r.nodes[1].check(true, false)
		}
		if store.count != 1 {
			r.t.Fatalf("they were ended %d times", store.count)
		}
	})
}
