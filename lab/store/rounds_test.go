package store_test

import (
	"context"
	"slices"
	"testing"

	"github.com/pingcap/kvproto/pkg/cdcpb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/store/control"
	"github.com/fairfeed/fairfeed/lab/store/internal/link"
	"github.com/fairfeed/fairfeed/lab/store/internal/rpc"
	"github.com/fairfeed/fairfeed/lab/store/internal/topology"
	"github.com/fairfeed/fairfeed/lab/workload"
)

func nextResolved(stream feed) uint64 { return next(stream, isResolved).ResolvedTs.Ts }

func TestNewShardMissesItsFirstRound(t *testing.T) {
	c := newCluster(t, append(quietNode, "store.late_first_listing=true", "store.resolved_interval_ms=200")...)
	old, _ := c.register(c.regionAt(0), c.now())
	nextResolved(old)
	fresh, _ := c.register(c.regionAt(1), c.now())
	if skipped, first := nextResolved(old), nextResolved(fresh); first <= skipped {
		t.Errorf("it was listed at %d, in the round of %d", first, skipped)
	}
}

// freeze replaces a node with a link that stays open and says nothing, until die is called.
func (c *cluster) freeze(node topology.Node) (die func()) {
	c.stopNode[node]()
	ctx, die := context.WithCancel(c.ctx)
	stream := must(c.dial(c.placement.Endpoints[0].Listen).NewStream(ctx, &link.Stream, "/"+rpc.Service+"/"+link.Stream.StreamName))
	conn := link.NewConn[link.Request, link.Update](stream)
	must(0, conn.Send(&link.Request{Hello: &link.Hello{Node: node, Incarnation: 1, Addresses: c.placementAddresses()}}))
	must(conn.Receive())
	return die
}

func (c *cluster) placementAddresses() []string {
	return []string{c.placement.Endpoints[0].Listen, c.placement.Endpoints[1].Listen}
}

func TestFrozenPeerDelaysAHealthyNodeAfterADeparture(t *testing.T) {
	c := newCluster(t, "store.leader_check_timeout_s=600")
	healthy, leaving := c.regionAt(0), c.regionAt(3)
	stream, _ := c.register(healthy, c.now())
	doomed, _ := c.register(leaving, c.now())
	die := c.freeze(2)
	defer die()
	for range 25 { // rounds rather than time, which placement does not count while it is paused
		_, err := readTo(stream, c.now())
		if err != nil {
			t.Fatalf("with no departure, the round failed with %v", err)
		}
	}

	must(c.control.Change(c.ctx, control.Change{Do: scenario.Move, Range: scenario.Range{3, 4}, Shards: 1}, 0))
	nextError(doomed)
	departed := c.now()
	next(stream, func(m *cdcpb.ChangeDataEvent) bool {
		if ts := m.ResolvedTs.GetTs(); ts > departed {
			t.Fatalf("%d was resolved while the peer was frozen", ts)
		}
		return slices.ContainsFunc(rowsOf(m), func(r *cdcpb.Event_Row) bool { return r.CommitTs > departed+workload.Second/2 })
	})
	died := c.now()
	die()
	if ts := nextResolved(stream); ts > died {
		t.Errorf("the delayed round carries %d, which was not taken before the wait", ts)
	}
	_, _ = readTo(stream, c.now())
}

// reroute waits until the route at a position is no longer old.
func (c *cluster) reroute(position float64, old *pdpb.Region) (r *pdpb.Region) {
	c.until("the new route is served", func() bool {
		found := c.regions(encode(c.truth.KeyAt(position)), nil)
		r = found[0]
		if r.String() == old.String() || string(r.Region.StartKey) != string(old.Region.StartKey) {
			return false
		}
		return must(c.page(c.ctx, position, c.now())).RegionError == nil
	})
	return r
}
