package store_test

import (
	"context"
	"slices"
	"sync"
	"testing"

	"github.com/pingcap/kvproto/pkg/cdcpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/store/control"
	"github.com/fairfeed/fairfeed/lab/workload"
)

func TestPagesAreTheTruthOrALock(t *testing.T) {
	c := newCluster(t)
	locks := 0
	for shard := 0.0; shard < 24 || locks == 0; shard++ {
		position, ts := float64(int(shard)%24), c.now()
		got := map[string]*kvrpcpb.KvPair{}
		for _, pair := range must(c.page(c.ctx, position, ts)).Pairs {
			got[string(pair.Key)+string(pair.Error.GetLocked().GetKey())] = pair
		}
		for h := range c.truth.Histories(c.truth.KeyAt(position), c.truth.KeyAt(position+1)) {
			pair, v := got[string(h.AppendKey(nil))], h.Value(h.At(ts))
			if pair.GetError() != nil {
				locks++
			} else if (pair == nil) != v.Delete || !v.HasValue(pair.GetValue()) {
				t.Fatalf("%s at %d is %v", h.AppendKey(nil), ts, pair)
			}
		}
	}
}

func TestReadsNameTheirPeerAndStayInTheShard(t *testing.T) {
	c := newCluster(t)
	kv, where := c.kv(c.regionAt(3))
	request := &kvrpcpb.ScanRequest{Context: where, StartKey: c.truth.KeyAt(3), EndKey: c.truth.KeyAt(4), Limit: 1, Version: c.now()}
	if reply := must(kv.KvScan(c.ctx, request)); len(reply.Pairs) != 1 {
		t.Errorf("a scan to the shard's end got %v", reply)
	}
	request.EndKey = append(request.EndKey, 0)
	if reply := must(kv.KvScan(c.ctx, request)); reply.Error.GetAbort() == "" {
		t.Errorf("a scan past the shard's end got %v", reply)
	}
	where.Peer.Id++
	if reply := must(kv.KvScanLock(c.ctx, &kvrpcpb.ScanLockRequest{Context: where})); reply.RegionError.GetMismatchPeerId() == nil {
		t.Errorf("a read for another peer got %v", reply)
	}
}

func TestPagesShareSlotsAndAreRecorded(t *testing.T) {
	c := newCluster(t, "store.nodes=1", "store.initial_setup_ms=600000")
	ctx, cancel := context.WithCancel(c.ctx)
	var group sync.WaitGroup
	ts := c.now()
	for shard := range 5 {
		group.Go(func() { _, _ = c.page(ctx, float64(shard), ts) })
	}
	latest := func() control.Load { load := append([]control.Load{{}}, c.record().Load...); return load[len(load)-1] }
	c.until("five pages are counted", func() bool { return latest().NodePages == 5 })
	// A page is counted when it asks for a slot, and recorded only once it runs.
	c.until("two pages have begun", func() bool { return len(must(c.control.FirstPages(c.ctx, ts))) >= 2 })
	if pages := must(c.control.FirstPages(c.ctx, ts)); len(pages) != 2 {
		t.Errorf("two slots began %v", pages)
	}
	cancel()
	group.Wait()
	c.until("cancelling frees the slots", func() bool { return latest().Pages == 0 })
	if floor := must(c.control.ScanFloor(c.ctx, []scenario.Range{{0, 4}})); int(floor.Seconds()) != 4*600/2 {
		t.Errorf("the floor is %v", floor)
	}
}

func TestAPageIsRecordedThoughItsNodeDiesWhilePlacementIsAway(t *testing.T) {
	c := newCluster(t, "store.nodes=1")
	ts, region := c.now(), c.regionAt(3)
	kv, where := c.kv(region)
	// Once a node has served a timestamp, it needs placement no more for it.
	must(c.page(c.ctx, 0, ts))
	c.stopPlacement()
	request := &kvrpcpb.ScanRequest{Context: where, StartKey: c.truth.KeyAt(3), Limit: 1, Version: ts}
	if reply := must(kv.KvScan(c.ctx, request)); len(reply.Pairs) != 1 {
		t.Fatal(reply)
	}
	c.stopNode[0]()
	c.startPlacement()
	c.startNode(0)
	c.until("both pages are on record", func() bool {
		pages, _ := c.control.FirstPages(c.ctx, ts)
		return len(pages) == 2
	})
}

func TestHistoryIsLostSilentlyUnlessHeld(t *testing.T) {
	c := newCluster(t, "store.history_retention_s=0.2", "writes.0.range=[0, 1]")
	var ts uint64
	c.until("a hold is in time", func() bool { ts = c.now(); return c.hold("test", ts, 600) <= ts })
	c.until("the safepoint reaches the hold", func() bool {
		return must(c.pd.UpdateGCSafePoint(c.ctx, &pdpb.UpdateGCSafePointRequest{Header: c.header})).NewSafePoint == ts
	})
	if got, want := len(must(c.page(c.ctx, 0, ts)).Pairs), c.truth.CountRows(nil, c.truth.KeyAt(1), ts); int64(got) != want {
		t.Errorf("a held snapshot has %d rows of %d", got, want)
	}
	c.hold("test", ts, 0)
	c.until("the snapshot is collected", func() bool { return len(must(c.page(c.ctx, 0, ts)).Pairs) == 0 })
	if c.hold("test", ts, 600) <= ts {
		t.Error("a late hold was accepted")
	}

	stream := must(c.openFeed(c.ctx, c.regionAt(0)))
	must(0, stream.Send(c.registration(c.regionAt(0), ts)))
	next(stream, func(m *cdcpb.ChangeDataEvent) bool {
		for _, event := range m.Events {
			for _, row := range event.GetEntries().Entries {
				if h, _ := c.truth.Find(row.Key); row.Type == cdcpb.Event_COMMITTED && row.CommitTs == h.CommitTS(h.At(ts)+1) {
					t.Errorf("the catch-up has a collected version of %s", row.Key)
				}
			}
		}
		return m.ResolvedTs != nil
	})
}

func TestHoldIsOverrun(t *testing.T) {
	c := newCluster(t, "store.history_retention_s=0.1", "store.history_hold_s=0.2")
	request := &pdpb.UpdateServiceGCSafePointRequest{Header: c.header, ServiceId: []byte("test"), SafePoint: c.now() + workload.Second/10, TTL: 600}
	c.until("the safepoint passes the hold", func() bool {
		return must(c.pd.UpdateServiceGCSafePoint(c.ctx, request)).MinSafePoint > request.SafePoint
	})
}

func TestRoutesAreStale(t *testing.T) {
	c := newCluster(t, "store.routing_stale_ms=600000")
	before := c.regions(nil, nil)
	if len(before) != 24 || len(before[0].Region.StartKey)+len(before[23].Region.EndKey) != 0 {
		t.Fatalf("the regions are %v", before)
	}
	if some := c.regions(before[3].Region.StartKey, before[5].Region.StartKey); len(some) != 2 || some[0].Region.Id != before[3].Region.Id {
		t.Errorf("regions 3 and 4 are %v", some)
	}
	c.change(scenario.Split, 24)
	if !slices.EqualFunc(before, c.regions(nil, nil), func(a, b *pdpb.Region) bool { return a.String() == b.String() }) {
		t.Error("routes changed at once")
	}
	c.until("the old route is refused with the new epoch", func() bool {
		current := must(c.page(c.ctx, 3, c.now())).RegionError.GetEpochNotMatch().GetCurrentRegions()
		return len(current) == 1 && current[0].RegionEpoch.Version == 2
	})
}
