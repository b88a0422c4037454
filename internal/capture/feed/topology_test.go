package feed

import (
	"fmt"
	"slices"
	"testing"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

func TestSplitChildrenResumeFromTheirParent(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.startLive(left)
		r.resolve(110, left)
		r.send(left, committed("b", "1", 120), committed("g", "1", 121))
		r.published()

		// The placement server never hears of the split.
		first, second := route(3, 2, 1, "a", "f"), route(1, 2, 1, "f", "m")
		r.reject(left, outdated(first, second))
		r.reroute()
		r.wantRegistrations(1, "1 from 110", "3 from 110")
		r.send(first, committed("b", "1", 120), initialized)
		r.send(second, committed("g", "2", 125), committed("g", "1", 121), initialized)
		r.wantLogged("PUT g=2@125")
	})
}

func TestMergedShardResumesFromItsSlowerHalf(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.startLive(left, right)
		r.send(right, committed("n", "1", 120))
		r.resolve(110, left)
		r.resolve(130, right)
		r.published()

		// One half is told long before the other.
		merged := route(2, 2, 1, "a", "q")
		r.directory = []tikv.Route{merged}
		r.reject(right, outdated())
		r.routerTurn(tikv.MaxLookup)
		r.wantCoverage(merged.Range, 100, 110)
		r.reject(left, outdated())
		r.reroute()
		r.wantRegistrations(1, "2 from 110")
		r.wantCoverage(merged.Range, 100, 110)
		r.send(merged, committed("b", "1", 115), committed("n", "1", 120), initialized)
		r.wantLogged("PUT b=1@115")
	})
}

func TestHoleInTheRoutesHoldsTheWatermark(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.Follow(set("a", "q"), 100)
		r.startLive(left)
		for range 100 {
			r.reroute()
		}
		r.resolve(200, left)
		r.wantCoverage(span("a", "q"), 100, 0)
		if slowest := r.Slowest(set("a", "q"), 1)[0]; string(slowest.Range.Start) != "m" || slowest.WaitingFor == "" {
			r.t.Fatalf("the slowest shard is %v", slowest)
		}

		r.directory = []tikv.Route{left, right}
		r.reroute()
		r.wantRegistrations(1, "2 from 100")
	})
}

func TestRangeFollowedAgainIsNotLoggedAgain(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.startLive(left)
		r.send(left, committed("b", "1", 110), committed("b", "2", 120))
		r.Retain(nil)
		r.wantCoverage(left.Range, 0, 0)

		r.start(left)
		r.send(left, committed("b", "3", 130), committed("b", "2", 120), committed("b", "1", 110), initialized)
		r.wantLogged("PUT b=1@110", "PUT b=2@120", "PUT b=3@130")
	})
}

func TestManyRangesComeAndGoInSteps(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		var many keys.Set
		for i := range 3 * entriesPerLock {
			many = append(many, keys.Prefix(fmt.Appendf(nil, "k%05d/", i)))
		}
		everything := keys.Set{keys.Everything}
		watch := r.Watch(many[:1], 100, change.NoPrevious)
		defer watch.Close()
		r.Follow(many, 100)
		if followed := r.Count(everything).Total; followed != uint64(len(many)) {
			t.Fatalf("%d of %d ranges are followed", followed, len(many))
		}
		r.Retain(many[len(many)-1:])
		// One range is watched and one retained, with an unfollowed entry on each side.
		if followed, entries := r.Count(everything).Total, len(r.table.Find(everything, nil)); followed != 2 || entries != 5 {
			t.Errorf("%d ranges are followed, in %d entries", followed, entries)
		}
	})
}

func TestAnswerToADeregistrationDoesNotEndItsSuccessor(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.startLive(left)
		retired := r.groups[left.Shard]
		r.Retain(nil)
		r.startLive(left)
		failure := &tikv.ShardError{Reason: tikv.ShardNotFound}
		r.receive(1, tikv.Batch{Events: []tikv.Event{{Group: retired, Shard: left.Shard, Err: failure}}})
		r.resolve(110, left)
		r.wantCoverage(left.Range, 100, 110)
	})
}

func TestLeaderHintNeedsNoLookUp(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.startLive(left)
		r.reject(left, tikv.ShardError{Reason: tikv.NotLeader, LeaderNode: 2})
		if asked := r.routerTurn(tikv.MaxLookup); len(asked) > 0 {
			r.t.Fatalf("looked up %v", asked)
		}
		r.wantRegistrations(2, "1 from 100")
	})
}

func TestBusyNodeClosesTheSlotAndIsAskedAgainAtOnce(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.start(left)
		r.reject(left, tikv.ShardError{Reason: tikv.Busy})
		if queues, _ := r.slots.Stats(); !slices.ContainsFunc(queues, func(q *fairfeedv1.QueueStatus) bool { return q.Running == 1 }) {
			t.Fatalf("the refused slot was handed on: %v", queues)
		}
		if asked := r.routerTurn(tikv.MaxLookup); len(asked) > 0 {
			t.Fatalf("it looked up %v", asked)
		}
		r.wantRegistrations(1, "1 from 100")
		r.pass(time.Minute)
	})
}

func TestEndlessRefusalsBackOff(t *testing.T) {
	for _, reason := range []tikv.Reason{tikv.NotLeader, tikv.EpochNotMatch, tikv.ShardNotFound, tikv.Busy, tikv.Congested} {
		t.Run(string(reason), func(t *testing.T) {
			withRig(t, plentyOfMemory, func(r *rig) {
				r.start(left)
				current, tries := left, 0
				for range 1000 {
					for range r.requests(1) {
						tries++
						// Neither a hint nor a new name may reset the back-off.
						r.directory = []tikv.Route{route(current.Shard+1, current.Version+1, 1, "a", "m")}
						failure := outdated(r.directory...)
						failure.Reason = reason
						r.reject(current, failure)
						current = r.directory[0]
					}
					r.pass(10 * time.Millisecond)
					r.routerTurn(tikv.MaxLookup)
				}
				if tries < 5 || tries > 30 {
					r.t.Fatalf("tried %d times in ten simulated seconds", tries)
				}
				r.pass(time.Minute) // for the slots that refusals closed
			})
		})
	}
}

func TestDeadNodeIsReroutedInBulk(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		var routes []tikv.Route
		for n := range uint64(500) {
			routes = append(routes, route(n+1, 1, 1, fmt.Sprintf("%03d", n), fmt.Sprintf("%03d", n+1)))
		}
		r.startLive(routes...)
		r.crash(1)
		r.audit()

		// The new leader could as well be a new node at the old one's address.
		for i := range r.directory {
			r.directory[i].Node = 2
		}
		for range 2 { // a probe, and the rest
			r.watchdogTurn()
			r.routerTurn(tikv.MaxLookup)
		}
		if counts := r.Count(set("", "")); counts.Queued+counts.CatchingUp != 500 || len(r.Nodes("self")) != 1 {
			r.t.Fatalf("the shards are {%v}", counts)
		}
	})
}

func TestRecoveryIsNotLookedUpBehindANewRange(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.startLive(right)
		r.Follow(set("a", "m"), 100)
		r.reject(right, tikv.ShardError{Reason: tikv.ShardNotFound})
		r.directory = []tikv.Route{route(3, 1, 1, "a", "f"), route(4, 1, 1, "f", "m"), route(2, 1, 2, "m", "q")}
		r.routerTurn(1)
		r.wantRegistrations(2, "2 from 100")
	})
}
