package store_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/pingcap/kvproto/pkg/cdcpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/store/control"
	"github.com/fairfeed/fairfeed/lab/workload"
)

func newZonedCluster(t *testing.T, sets ...string) *cluster {
	return newCluster(t, append([]string{"store.nodes=6", "store.zones=3", "store.safe_ts_interval_s=0.2"}, sets...)...)
}

func (c *cluster) zoneOf(peer *metapb.Peer) string {
	labels := lookUp(c.ctx, c.pd.GetStore, &pdpb.GetStoreRequest{Header: c.header, StoreId: peer.StoreId}).Store.Labels
	if len(labels) != 1 || labels[0].Key != "zone" {
		c.t.Fatalf("store %d has the labels %v", peer.StoreId, labels)
	}
	return labels[0].Value
}

// atFollower returns the region as if its first follower led it.
func atFollower(r *pdpb.Region) *pdpb.Region {
	i := slices.IndexFunc(r.Region.Peers, func(p *metapb.Peer) bool { return p.Id != r.Leader.Id })
	return &pdpb.Region{Region: r.Region, Leader: r.Region.Peers[i]}
}

func (c *cluster) stalePage(r *pdpb.Region, position float64, ts uint64) *kvrpcpb.ScanResponse {
	kv, where := c.kv(r)
	where.StaleRead = true
	return must(kv.KvScan(c.ctx, &kvrpcpb.ScanRequest{Context: where, StartKey: c.truth.KeyAt(position), Limit: 1 << 20, Version: ts}))
}

func (c *cluster) awaitStalePage(r *pdpb.Region, position float64, ts uint64) (page *kvrpcpb.ScanResponse) {
	c.until("the follower is ready", func() bool {
		page = c.stalePage(r, position, ts)
		return page.RegionError.GetDataIsNotReady() == nil
	})
	return page
}

func TestEachShardKeepsAPeerInEachZone(t *testing.T) {
	c := newZonedCluster(t, "store.nodes=7")
	c.change(scenario.Move, 24)
	c.change(scenario.ChangeLeaders, 24)
	c.change(scenario.Move, 24)
	c.until("the moves are heard of", func() bool {
		return !slices.ContainsFunc(c.regions(nil, nil), func(r *pdpb.Region) bool { return r.Region.RegionEpoch.ConfVer < 5 })
	})
	for _, r := range c.regions(nil, nil) {
		var zones []string
		for _, peer := range r.Region.Peers {
			zones = append(zones, c.zoneOf(peer))
		}
		if slices.Sort(zones); fmt.Sprint(zones) != "[zone-0 zone-1 zone-2]" {
			t.Errorf("%v is in %v", r, zones)
		}
	}
}

func TestAFollowerServesTheLeadersPageOnceItIsReady(t *testing.T) {
	c := newZonedCluster(t)
	txn := must(c.client().Begin())
	must(0, txn.Set(c.account(0), []byte("written")))
	must(0, txn.Commit(c.ctx))
	follower, ts := atFollower(c.regionAt(0)), c.now()
	got := c.awaitStalePage(follower, 0, ts)
	if want := must(c.page(c.ctx, 0, ts)); got.String() != want.String() || len(got.Pairs) < 2 {
		t.Errorf("the follower has %v, and the leader %v", got, want)
	}

	kv, where := c.kv(follower)
	if reply := must(kv.KvGet(c.ctx, &kvrpcpb.GetRequest{Context: where, Key: c.account(0), Version: ts})); reply.RegionError == nil {
		t.Errorf("a follower served a read that is not stale: %v", reply)
	}
	stream := must(c.openFeed(c.ctx, follower))
	must(0, stream.Send(c.registration(follower, ts)))
	next(stream, func(m *cdcpb.ChangeDataEvent) bool {
		if len(m.Events) != 1 || m.Events[0].GetError() == nil {
			t.Errorf("a follower's feed sent %v", m)
		}
		return true
	})
	for id := range uint64(6) {
		stranger := &metapb.Peer{Id: follower.Region.Id<<16 | (id + 1), StoreId: id + 1}
		isPeer := slices.ContainsFunc(follower.Region.Peers, func(p *metapb.Peer) bool { return p.Id == stranger.Id })
		reply := c.stalePage(&pdpb.Region{Region: follower.Region, Leader: stranger}, 0, ts)
		if isPeer == (reply.RegionError.GetRegionNotFound() != nil) {
			t.Errorf("store %d answered %v", stranger.StoreId, reply.RegionError)
		}
	}
}

func TestAFollowerRefusesUntilItsLeadersNextRound(t *testing.T) {
	c := newZonedCluster(t, "store.safe_ts_interval_s=1e8")
	region, ts := c.regionAt(0), c.now()
	if reply := c.stalePage(atFollower(region), 0, ts); reply.RegionError.GetDataIsNotReady().GetRegionId() != region.Region.Id {
		t.Errorf("the follower answered %v", reply)
	}
	if reply := c.stalePage(region, 0, ts); len(reply.Pairs) == 0 {
		t.Errorf("the leader answered %v", reply)
	}
}

func TestALockHoldsBackAFollower(t *testing.T) {
	c := newZonedCluster(t, "timeline=[{at_s: 0, do: transaction, range: [3, 4], rows: 2, open_s: 500}]")
	c.start()
	kv, where := c.kv(c.regionAt(0))
	lockedAt, put := c.now(), &kvrpcpb.Mutation{Key: c.account(0), Value: []byte("locked")}
	must(kv.KvPrewrite(c.ctx, &kvrpcpb.PrewriteRequest{Context: where, Mutations: []*kvrpcpb.Mutation{put}, PrimaryLock: put.Key, StartVersion: lockedAt}))
	ts := c.truth.Zero() + workload.Second/10
	c.awaitStalePage(atFollower(c.regionAt(6)), 6, ts) // It has the same leader as shard 0, and no long lock.
	c.awaitStalePage(atFollower(c.regionAt(9)), 9, ts)
	for position, want := range map[float64]uint64{0: lockedAt, 3: c.truth.Runs()[0].StartTS} {
		if reply := c.stalePage(atFollower(c.regionAt(position)), position, ts); reply.RegionError.GetDataIsNotReady().GetSafeTs() != want {
			t.Errorf("shard %v answered %v, behind a lock of %d", position, reply, want)
		}
	}
}

func TestALostZonesLeadersAreElectedAmongFollowers(t *testing.T) {
	c := newZonedCluster(t, quickFailover)
	before := c.regions(nil, nil)
	c.stopNode[0]()
	c.stopNode[1]()
	lost := func(r *pdpb.Region) bool { return c.zoneOf(r.Leader) == "zone-0" }
	c.until("zone 0 leads nothing", func() bool { return !slices.ContainsFunc(c.regions(nil, nil), lost) })
	after := c.regions(nil, nil)
	for i, r := range after {
		if r.Region.String() != before[i].Region.String() {
			t.Errorf("%v became %v", before[i], r)
		}
	}

	// One peer of three elects nobody, until another returns.
	c.stopNode[2]()
	c.until("node 2 is missed", func() bool { return must(c.control.Status(c.ctx)).Nodes[2] == "" })
	missed := c.now()
	c.until("its failover is past", func() bool { return c.now() > missed+3*workload.Second })
	if now := c.regions(nil, nil); fmt.Sprint(now) != fmt.Sprint(after) {
		t.Errorf("with no majority, %v became %v", after, now)
	}
	c.startNode(0)
	c.startNode(1)
	c.until("node 2 leads nothing", func() bool {
		return !slices.ContainsFunc(c.regions(nil, nil), func(r *pdpb.Region) bool { return r.Leader.StoreId == 3 })
	})
}

func TestBytesAreCountedByPullerAndZone(t *testing.T) {
	c := newZonedCluster(t, "writes=[]", "store.resolved_interval_ms=600000")
	var want control.Sent
	for position := range 2 { // Their leaders are in the puller's zone, and in the next.
		region := c.regionAt(float64(position))
		page := int64(must(c.page(c.ctx, float64(position), c.now())).Size())
		stream := must(c.openFeed(c.ctx, region))
		must(0, stream.Send(c.registration(region, 1)))
		feed := int64(must(stream.Recv()).Size())
		want = control.Sent{Feeds: want.Feeds + feed, Pages: want.Pages + page, CrossingFeeds: feed, CrossingPages: page}
	}
	c.until(fmt.Sprintf("the record has %+v", want), func() bool {
		record, loads := c.record(), control.Load{}
		for _, l := range record.Load {
			loads.PageBytes, loads.CrossingPageBytes = loads.PageBytes+l.PageBytes, loads.CrossingPageBytes+l.CrossingPageBytes
		}
		return slices.Equal(record.ToPullers, []control.Sent{want}) && loads.PageBytes == want.Pages && loads.CrossingPageBytes == want.CrossingPages
	})
}
