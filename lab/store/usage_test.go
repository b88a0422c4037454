package store_test

import (
	"maps"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/fairfeed/fairfeed/lab/store/control"
)

func (c *cluster) hold(service string, ts uint64, ttl int64) (lowest uint64) {
	request := &pdpb.UpdateServiceGCSafePointRequest{Header: c.header, ServiceId: []byte(service), SafePoint: ts, TTL: ttl}
	return must(c.pd.UpdateServiceGCSafePoint(c.ctx, request)).MinSafePoint
}

func TestRecordShowsWhatPullersAskOfNodes(t *testing.T) {
	c := newCluster(t, append(quietNode, "store.data.0.value_bytes=[[94, 1]]")...)
	region, ts := c.regionAt(3), c.now()
	kv, where := c.kv(region)
	where.Priority, where.RequestSource = kvrpcpb.CommandPri_Low, "test"
	where.ResourceControlContext = &kvrpcpb.ResourceControlContext{ResourceGroupName: "batch"}
	must(kv.KvScan(c.ctx, &kvrpcpb.ScanRequest{Context: where, StartKey: c.truth.KeyAt(3), Limit: 5, Version: ts}))
	must(c.page(c.ctx, 4, ts+1))
	c.register(region, 0)
	must(kv.KvCheckTxnStatus(c.ctx, &kvrpcpb.CheckTxnStatusRequest{Context: where, PrimaryKey: c.truth.KeyAt(3), LockTs: ts}))

	c.until("the last request is on record", func() bool { return c.record().StatusChecks == 1 })
	const rowBytes = 100
	usage := c.record().Usage
	classes := map[control.PageClass]int64{{}: 1, {Priority: kvrpcpb.CommandPri_Low, Source: "test", ResourceGroup: "batch"}: 1}
	if usage.PageBytes != 21*rowBytes || usage.LargestPageBytes != 16*rowBytes || !maps.Equal(usage.PageClasses, classes) ||
		usage.CatchupBytes < 16*rowBytes || usage.FeedBytes < usage.CatchupBytes {
		t.Errorf("the usage is %+v", usage)
	}
	if pages := must(c.control.PagesSince(c.ctx, ts+1)); len(pages) != 1 || len(pages[ts+1]) != 1 {
		t.Errorf("the later pages are %v", pages)
	}
}

func TestRecordOfHoldsOutlivesPlacement(t *testing.T) {
	c := newCluster(t, quietNode...)
	latest := func() uint64 {
		load := append([]control.Load{{}}, c.record().Load...)
		return load[len(load)-1].OldestHold
	}
	older, newer := c.now(), c.now()
	c.hold("older", older, 600)
	c.hold("newer", newer, 600)
	c.until("the older hold is on record", func() bool { return latest() == older && c.record().HoldsPeak == 2 })
	c.stopPlacement()
	c.startPlacement()
	must(c.control.WaitReady(c.ctx))
	c.hold("older", 0, 0)
	c.until("the newer hold is the oldest", func() bool { return latest() == newer })
	c.hold("newer", 0, 0)
	c.until("none is left", func() bool { return latest() == 0 })
	var seen []uint64
	for _, l := range c.record().Load {
		if l.OldestHold != 0 && (len(seen) == 0 || seen[len(seen)-1] != l.OldestHold) {
			seen = append(seen, l.OldestHold)
		}
	}
	if len(seen) != 2 || seen[0] != older {
		t.Errorf("the oldest holds were %v", seen)
	}
}
