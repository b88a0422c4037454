package feed

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// startMany follows enough shards on node 1 for their rounds to be shown together.
func (r *rig) startMany() []tikv.Route {
	routes := make([]tikv.Route, manyShards+20)
	for i := range routes {
		routes[i] = route(uint64(i+1), 1, 1, fmt.Sprintf("k%03d", i), fmt.Sprintf("k%03d", i+1))
	}
	r.startLive(routes...)
	return routes
}

func (r *rig) list(ts uint64, routes []tikv.Route) {
	resolved := tikv.Resolved{Group: sharedGroup, TS: ts}
	for _, route := range routes {
		resolved.Shards = append(resolved.Shards, route.Shard)
	}
	r.receive(1, tikv.Batch{Resolved: resolved})
}

func (r *rig) shown(route tikv.Route) uint64 { return r.Resolved(keys.Set{route.Range}) }

func TestAShardIsShownNoFurtherThanItWasListedAndNotMuchLess(t *testing.T) {
	for seed := range uint64(6) {
		withRig(t, plentyOfMemory, func(r *rig) {
			dice, all := rand.New(rand.NewPCG(seed, 0)), r.startMany()
			registered, listed, shown := all, make(map[uint64]uint64), make(map[uint64]uint64)
			check := func(slack time.Duration) {
				for _, route := range all {
					got, most := r.shown(route), listed[route.Shard]
					if got > most || got < shown[route.Shard] || got < tso.Add(most, -slack) {
						r.t.Fatalf("seed %d: shard %d went from %d to %d, and was listed at %d", seed, route.Shard, shown[route.Shard], got, most)
					}
					shown[route.Shard] = got
				}
			}
			for range 40 {
				r.pass(time.Duration(dice.IntN(200)) * time.Millisecond)
				dice.Shuffle(len(registered), func(i, j int) { registered[i], registered[j] = registered[j], registered[i] })
				for rest := registered[dice.IntN(2)*dice.IntN(30):]; len(rest) > 0; {
					some := rest[:1+dice.IntN(len(rest))]
					ts := tso.Add(r.Now(), -time.Duration(dice.IntN(2)*dice.IntN(120))*time.Millisecond)
					for _, route := range some {
						listed[route.Shard] = max(listed[route.Shard], ts)
					}
					r.list(ts, some)
					check(100 * 365 * 24 * time.Hour)
					rest = rest[len(some):]
				}
				switch gone := registered[0]; dice.IntN(3) { // By the end the node has few.
				case 0:
					r.reject(gone, tikv.ShardError{Reason: tikv.ShardNotFound})
					registered = registered[1:]
				case 1:
					r.nodes[1].lock()
					r.failLocked(r.table.At(gone.Range.Start), "the feed gave it up")
					r.nodes[1].unlock()
					registered = registered[1:]
				}
				r.pass(PublishInterval)
				r.publishOnce()
				check(clockSlack)
			}
			r.list(r.Now(), registered)
			r.pass(PublishInterval)
		})
	}
}

func TestAWholeRoundIsShownAtOnceAndHalfOfOneWaitsATick(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		routes, after := r.startMany(), func(n time.Duration) uint64 { return tso.Add(1<<50, n) }
		r.list(after(0), routes)
		if r.list(after(time.Second), routes[:8]); r.shown(routes[0]) != after(0) {
			t.Fatal("a round's first message took the other shards off the clock")
		}
		if r.list(after(time.Second), routes[8:]); r.shown(routes[0]) != after(time.Second) {
			t.Fatal("a whole round is not shown")
		}
		r.list(after(2*time.Second), routes[:8])
		r.pass(PublishInterval)
		if r.publishOnce(); r.shown(routes[0]) != after(2*time.Second) {
			t.Fatal("silent shards hold back the others")
		}
	})
}

func TestAHeldShardHoldsBackNoOtherWhileTheStoresTimeStandsStill(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		routes := r.startMany()
		r.list(200, routes)
		r.list(200, routes[:1])
		if r.list(201, routes[1:]); r.shown(routes[0]) != 200 || r.shown(routes[1]) != 201 {
			t.Fatalf("they are shown at %d and %d", r.shown(routes[0]), r.shown(routes[1]))
		}
	})
}
