package feed

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// longRows is a catch-up that is just too long to wait in a crowd.
var longRows = []tikv.Row{committed("k", strings.Repeat("v", longCatchUpBytes), 130)}

func TestALongCatchUpInACrowdIsSentAgainAlone(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		var routes []tikv.Route
		for i := range uint64(200) {
			routes = append(routes, route(1+i, 1, 1, fmt.Sprintf("k%03d", i), fmt.Sprintf("k%03d", i+1)))
		}
		r.start(routes...)
		answer := func(requests []tikv.Request) {
			for _, request := range requests {
				r.receive(1, tikv.Batch{Events: []tikv.Event{{Group: request.Group, Shard: request.Route.Shard, Rows: []tikv.Row{initialized}}}})
			}
		}
		r.pass(time.Second) // the first slots may have been lent before a crowd waited, and then brought no leave
		crowd := r.requests(1)
		for len(crowd) > 0 && len(crowd) < 3*slotsPerNode {
			answer(crowd)
			crowd = r.requests(1)
		}
		if len(crowd) == 0 {
			t.Fatal("the window never widened")
		}
		hot := crowd[len(crowd)-1].Route
		r.send(hot, longRows...)
		if sent := r.requests(1); len(sent) == 0 || !sent[0].Deregister || sent[0].Route.Shard != hot.Shard {
			t.Fatalf("sent %+v, want the end of shard %d's registration", sent, hot.Shard)
		} else {
			crowd = append(crowd[:len(crowd)-1], sent[1:]...)
		}

		r.reroute()
		for !slices.ContainsFunc(crowd, func(request tikv.Request) bool { return request.Route.Shard == hot.Shard }) {
			answer(crowd)
			if crowd = r.requests(1); len(crowd) == 0 {
				t.Fatal("it was never registered again")
			}
		}
		r.send(hot, longRows...)
		if sent := r.requests(1); len(sent) > 0 {
			t.Errorf("sent %+v during its second catch-up", sent)
		}
	})
}

func TestALongCatchUpInNoCrowdIsLeftToFinish(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.start(left)
		r.wantRegistrations(1, "1 from 100")
		r.send(left, longRows...)
		r.wantRegistrations(1)
	})
}

func TestAShardThatIsListedAsHotPassesTheQueueAndMeetsNoCrowd(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		var routes []tikv.Route
		for i := range uint64(500) {
			routes = append(routes, route(1+i, 1, 1, fmt.Sprintf("k%03d", i), fmt.Sprintf("k%03d", i+1)))
		}
		hot := routes[len(routes)-1]
		r.hotShards = func(context.Context, int) ([]tikv.HotShard, error) {
			return []tikv.HotShard{{Range: hot.Range, BytesPerSecond: 1 << 30}}, nil
		}
		go r.listHotShards(r.t.Context())
		r.Follow(keys.Set{{Start: routes[0].Range.Start, End: hot.Range.End}}, r.Now())
		r.pass(time.Second)
		r.directory = routes
		r.routerTurn(tikv.MaxLookup)
		for answered := 0; answered < len(routes)/10; r.pass(tickInterval) {
			sent := r.requests(1)
			if slices.ContainsFunc(sent, func(request tikv.Request) bool { return request.Route.Shard == hot.Shard }) {
				if len(sent) > slotsPerNode+1 {
					t.Errorf("it was sent among %d", len(sent))
				}
				return
			}
			for _, request := range sent {
				r.receive(1, tikv.Batch{Events: []tikv.Event{{Group: request.Group, Shard: request.Route.Shard, Rows: []tikv.Row{initialized}}}})
			}
			answered += max(len(sent), 1)
		}
		t.Error("it waits behind the quiet ones")
	})
}

func TestANewCopyWhoseCatchUpIsLongBeginsAtThePresent(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.SetDuties(nil, keys.Set{left.Range})
		r.start(left)
		r.wantRegistrations(1, "1 from 100")
		r.send(left, longRows...)
		r.publishOnce()
		r.reroute()
		r.wantRegistrations(1, fmt.Sprint("1 from ", r.Now()))
	})
}

func TestAFeedIsRoutingUntilItsLastLookUp(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.directory = []tikv.Route{left, right}
		r.Follow(keys.NewSet(left.Range, right.Range), r.Now())
		if r.routerTurn(1); !r.Routing() {
			t.Error("it is done after one route of two")
		}
		r.pass(time.Second)
		if r.routerTurn(tikv.MaxLookup); r.Routing() {
			t.Error("it is not done after both")
		}
	})
}
