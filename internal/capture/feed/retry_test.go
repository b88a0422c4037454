package feed

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// crowdAt returns a hundred shards on node 1, whose keys begin with prefix.
func crowdAt(prefix string) []tikv.Route {
	routes := make([]tikv.Route, 100)
	for i := range routes {
		routes[i] = route(uint64(100+i), 1, 1, fmt.Sprintf("%s%03d", prefix, i), fmt.Sprintf("%s%03d", prefix, i+1))
	}
	return routes
}

func (r *rig) passRouting(d time.Duration) {
	for end := time.Now().Add(d); time.Now().Before(end); {
		r.pass(lookupSpacing)
		r.routerTurn(tikv.MaxLookup)
	}
}

// A try at the old node would be in the way when the placement server learns of the new one.
func TestARefusedShardWaitsForNewsOfItsRoute(t *testing.T) {
	for reason, lateBy := range map[tikv.Reason]time.Duration{tikv.NotLeader: 50 * time.Millisecond, tikv.ShardNotFound: 300 * time.Millisecond} {
		withRig(t, plentyOfMemory, func(r *rig) {
			r.startLive(left)
			r.reject(left, tikv.ShardError{Reason: reason})
			r.passRouting(lateBy)
			r.wantRegistrations(1)
			r.directory = []tikv.Route{route(left.Shard, left.Version, 2, "a", "m")}
			r.passRouting(2 * lookupSpacing)
			r.wantRegistrations(2, "1 from 100")
		})
	}
}

func TestACongestedNodeIsLeftToDrainEveryTime(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.startLive(left)
		for range 3 {
			r.reject(left, tikv.ShardError{Reason: tikv.Congested})
			r.passRouting(300 * time.Millisecond)
			r.wantRegistrations(1)
			r.reroute()
			r.wantRegistrations(1, "1 from 100")
		}
	})
}

func TestANodesShardsShareABudgetOfRetries(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		const perSecond, seconds = 10, 5
		routes, tries := crowdAt("b"), 0
		r.start(routes...)
		r.nodes[1].retries = rate.NewLimiter(perSecond, 1)
		for end := time.Now().Add(seconds * time.Second); time.Now().Before(end); r.passRouting(lookupSpacing) {
			for _, request := range r.requests(1) {
				tries++
				r.receive(1, tikv.Batch{Events: []tikv.Event{{Group: request.Group, Shard: request.Route.Shard, Err: &tikv.ShardError{Reason: tikv.NotLeader}}}})
			}
		}
		if free := 2 * len(routes); tries < free || tries > free+perSecond*seconds {
			t.Errorf("%d shards were tried %d times", len(routes), tries)
		}
	})
}

var backToItsNode = tikv.ShardError{Reason: tikv.NotLeader, LeaderNode: 1}

func TestARareErrorPassesACrowdOfTroubledShards(t *testing.T) {
	for name, trouble := range map[string]func(r *rig, crowd []tikv.Route){
		"flapping": func(r *rig, crowd []tikv.Route) {
			for range 2 {
				r.initializeAll()
				for _, shard := range crowd {
					r.reject(shard, backToItsNode)
				}
				r.routerTurn(tikv.MaxLookup)
			}
		},
		"held by a transaction": func(r *rig, crowd []tikv.Route) {
			startTS := r.Now()
			for _, shard := range crowd {
				r.send(shard, prewrite(shard.Range.Start, "1", startTS))
			}
			for range 2 {
				r.resolve(startTS, crowd...)
				r.round(right)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, plentyOfMemory, func(r *rig) {
				crowd := crowdAt("b")
				r.startLive(append(crowd, right)...)
				trouble(r, crowd)
				r.pass(time.Millisecond)
				r.reject(right, backToItsNode)
				r.routerTurn(tikv.MaxLookup)
				for r.Count(keys.Set{right.Range}).Queued > 0 {
					running := r.table.Find(set("b", "c"), nil)
					running = slices.DeleteFunc(running, func(s *shard) bool { return s.State() != catchingUp })
					r.send(running[0].route, initialized)
					r.publishNodes()
				}
				if left := r.Count(set("b", "c")).Queued; left < uint64(len(crowd)/2) {
					t.Errorf("it waited until only %d of the crowd were left", left)
				}
			})
		})
	}
}

// idleStore has no changes, and takes a while over each poll.
type idleStore struct {
	polledStore
	takes time.Duration
	polls atomic.Int64
}

func (s *idleStore) Resolve(_ context.Context, _ tikv.Route, _, ts uint64, _ func()) (uint64, error) {
	time.Sleep(s.takes)
	s.polls.Add(1)
	return ts, nil
}

func (*idleStore) History(context.Context, tikv.HistoryRequest, func(*tikv.Row) bool) error {
	return nil
}

// withPolledCrowd has right live, and a crowd of shards of unfed keys beside it, on a node that resolves five times a second.
func withPolledCrowd(t *testing.T, store *idleStore, test func(*rig)) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.startLive(right)
		r.nodes[1].pulse.roundTicks = ticksPerSecond / 5
		store.Store, r.store, r.life = r.store, store, r.t.Context()
		r.start(append([]tikv.Route{right}, crowdAt("r")...)...)
		test(r)
		r.Retain(nil)
		r.pass(time.Minute)
	})
}

func TestACrowdOfIdleShardsIsPolledLessOften(t *testing.T) {
	store := new(idleStore)
	withPolledCrowd(t, store, func(r *rig) {
		r.passRouting(5 * time.Second)
		if each := store.polls.Load() / 100; each < 4 || each > 15 {
			t.Errorf("each was polled %d times in five seconds", each)
		}
	})
}

func TestARareErrorPassesACrowdOfPolls(t *testing.T) {
	store := &idleStore{takes: 100 * time.Millisecond}
	withPolledCrowd(t, store, func(r *rig) {
		r.passRouting(5 * time.Second)
		r.reject(right, backToItsNode)
		r.passRouting(3 * store.takes)
		r.wantRegistrations(1, "2 from 100")
	})
}

// A registration would not do: the next large event could end it before its catch-up did, again and again.
func TestShardWhoseRowsWereSkippedGetsThemByAPoll(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.startLive(left)
		r.store, r.life = &polledStore{Store: r.store, lockTS: never, rows: []tikv.Row{committed("b", "2", 120), committed("b", "1", 110)}}, r.t.Context()
		r.resolve(105, left)
		old := r.groups[left.Shard]
		r.receive(1, tikv.Batch{Events: []tikv.Event{
			{Group: old, Shard: left.Shard, Skipped: true},
			{Group: old, Shard: left.Shard, Rows: []tikv.Row{committed("b", "2", 120)}},
		}})
		r.resolve(130, left)
		r.wantLogged()
		r.wantCoverage(left.Range, 100, 105)
		if sent := r.requests(1); len(sent) != 1 || !sent[0].Deregister {
			t.Fatalf("the node was sent %+v", sent)
		}
		r.reroute()
		r.wantRegistrations(1)
		r.wantLogged("PUT b=1@110", "PUT b=2@120")
		polledTo := r.Now()
		r.wantCoverage(left.Range, 100, polledTo)

		r.pass(flapWindow)
		r.reroute()
		r.wantRegistrations(1, fmt.Sprint("1 from ", polledTo))
	})
}
