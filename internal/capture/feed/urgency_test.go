package feed

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

func numberedRoutes(count uint64) (routes []tikv.Route) {
	for i := range count {
		routes = append(routes, route(i+1, 1, 1, fmt.Sprintf("k%02d", i+1), fmt.Sprintf("k%02d", i+2)))
	}
	return routes
}

// registrationOrder answers node 1's registrations one by one, and returns their shards.
func (r *rig) registrationOrder() (order []uint64) {
	for sent := r.requests(1); len(sent) > 0; sent = append(sent[1:], r.requests(1)...) {
		order = append(order, sent[0].Route.Shard)
		r.receive(1, tikv.Batch{Events: []tikv.Event{{Group: sent[0].Group, Shard: sent[0].Route.Shard, Rows: []tikv.Row{initialized}}}})
	}
	return order
}

var lastShardsFirst = keys.Timeline{{Range: span("k", "k18"), TS: 3}, {Range: span("k18", "k20x"), TS: 2}, {Range: span("k20x", "k20y"), TS: 1}}

func TestShardsAreRegisteredByTheirLowestRank(t *testing.T) {
	for _, rankedFirst := range []bool{true, false} {
		withRig(t, plentyOfMemory, func(r *rig) {
			if rankedFirst {
				r.SetRanks(lastShardsFirst)
			}
			routes := numberedRoutes(20)
			r.start(routes[:10]...) // which take every slot
			r.start(routes...)
			r.SetRanks(lastShardsFirst)
			if order := r.registrationOrder(); !slices.Equal(order[slotsPerNode+1:][:4], []uint64{20, 18, 19, 6}) {
				r.t.Errorf("the order is %v", order)
			}
		})
	}
}

func TestAShardThatHasWaitedLongIsNotPassed(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.SetRanks(lastShardsFirst)
		routes := numberedRoutes(20)
		r.start(routes[:17]...)
		r.pass(2*rankDelay + time.Second)
		r.start(routes...)
		if order := r.registrationOrder(); !slices.Equal(order[17:], []uint64{20, 18, 19}) {
			r.t.Errorf("the order is %v", order)
		}
	})
}

// The lane of flapping shards may never empty, so a rank there would be a wait of its whole length.
func TestFlappingShardsGoInTheOrderOfTheirErrorsWhateverTheirRanks(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.SetRanks(lastShardsFirst)
		routes := numberedRoutes(20)
		r.startLive(routes...)
		for round := range 2 {
			for _, route := range routes {
				r.receive(1, tikv.Batch{Events: []tikv.Event{{Group: r.groups[route.Shard], Shard: route.Shard, Err: &backToItsNode}}})
				r.routerTurn(tikv.MaxLookup)
				r.pass(time.Millisecond)
			}
			if order := r.registrationOrder(); len(order) != 20 || (order[19] == 20) != (round == 1) {
				r.t.Errorf("after error %d, the order is %v", round+1, order)
			}
			r.readSafepoint(0)
		}
	})
}
