package feed

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/tikv"
)

// hungPeer answers no poll.
type hungPeer struct {
	Store
	peer uint64
}

func (s hungPeer) Resolve(ctx context.Context, route tikv.Route, floor, ts uint64, heard func()) (uint64, error) {
	if route.Peer == s.peer {
		<-ctx.Done()
		return 0, ctx.Err()
	}
	return s.Store.Resolve(ctx, route, floor, ts, heard)
}

func (s hungPeer) ResolveSettled(ctx context.Context, route tikv.Route, floor, ts uint64, heard func()) (uint64, error) {
	return s.Resolve(ctx, route, floor, ts, heard)
}

func TestAPolledShardFollowsItsLeaderAwayFromAHungNode(t *testing.T) {
	withPolls(t, plentyOfMemory, set("r", "s"), &polledStore{lockTS: never}, func(r *rig) {
		r.settle()
		r.store = hungPeer{r.store, spanning.Peer}
		began := r.Now()
		for range 20 {
			r.pass(time.Second)
			r.routerTurn(tikv.MaxLookup)
		}
		if cause := r.Slowest(set("r", "s"), 1)[0].WaitingFor; r.Resolved(set("r", "s")) > began || !strings.Contains(cause, "does not answer") {
			t.Fatalf("at a hung node, the shard waits for %s", cause)
		}
		r.directory[0].Peer++
		for waited := time.Duration(0); r.Resolved(set("r", "s")) <= began; waited += time.Second {
			if waited > 30*time.Second {
				t.Fatalf("the shard still waits for %s", r.Slowest(set("r", "s"), 1)[0].WaitingFor)
			}
			r.pass(time.Second)
			r.routerTurn(tikv.MaxLookup)
		}
	})
}
