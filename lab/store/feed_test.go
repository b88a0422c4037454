package store_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/cdcpb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/store/control"
	"github.com/fairfeed/fairfeed/lab/workload"
)

func TestFeedIsTheTruthThroughTopologyChanges(t *testing.T) {
	c := newCluster(t, `timeline=[
		{at_s: 0, do: transaction, range: [2.5, 23], rows: 900, open_s: 0.2},
		{at_s: 0.1, do: set_write_rate, stream: shop, changes_per_s: 0, for_s: 0.1},
		{at_s: 0.3, do: transaction, range: [0, 24], rows: 50, open_s: 0.1, outcome: rollback},
		{at_s: 0.4, do: set_write_rate, stream: shop, changes_per_s: 3000},
		{at_s: 0.5, do: transaction, range: [5, 24], rows: 300, open_s: 0.1, delete_share: 0.5}]`)
	from := c.now()
	f := c.follow(from)
	f.catchUp()
	c.start()
	for c.now() < c.truth.Zero()+workload.Second {
		for _, do := range []string{scenario.ChangeLeaders, scenario.Split, scenario.Move, scenario.Merge, scenario.Merge} {
			c.change(do, 2)
			time.Sleep(15 * time.Millisecond)
		}
	}
	f.verify(from)
	for kind := cdcpb.Event_PREWRITE; kind <= cdcpb.Event_INITIALIZED; kind++ {
		if f.kinds[kind] == 0 {
			t.Errorf("no %v row was sent", kind)
		}
	}
	if f.repeated+f.inverted > 0 {
		t.Errorf("%d live commits were out of order", f.repeated+f.inverted)
	}
	if r := c.record(); r.LongestWait.For == 0 || r.RegistrationsPeak < 12 {
		t.Errorf("the record has a longest wait of %v and a peak of %d registrations", r.LongestWait.For, r.RegistrationsPeak)
	}
}

func TestFeedIsTheTruthThroughFaults(t *testing.T) {
	c := newCluster(t, quickFailover)
	from := c.now()
	f := c.follow(from)
	ledBy := func(node uint64) bool {
		return slices.ContainsFunc(c.regions(nil, nil), func(r *pdpb.Region) bool { return r.Leader.StoreId == node+1 })
	}
	f.catchUp()
	c.stopNode[0]()
	c.startNode(0)
	c.until("the restarted node leads nothing", func() bool { return !ledBy(0) })
	f.catchUp()

	c.until("the isolated node is deposed", func() bool {
		must(0, c.control.IsolateNode(c.ctx, 1, time.Second))
		return !ledBy(1)
	})
	c.change(scenario.Split, 4)
	c.stopPlacement()
	c.startPlacement()
	if status := must(c.control.WaitReady(c.ctx)); status.Shards != 28 || status.ClusterID != c.header.ClusterId {
		t.Errorf("placement came back as %+v", status)
	}

	must(0, c.control.HandOff(c.ctx, 2, 60*time.Millisecond))
	c.until("the node has handed off", func() bool { return !ledBy(2) })
	must(0, c.control.TakeBack(c.ctx, 2, 60*time.Millisecond))
	c.until("it has taken back", func() bool { return ledBy(2) })
	f.catchUp()
	c.change(scenario.SilenceShards, 3)
	f.verify(from)
}

func TestRepeatedAndInvertedCommits(t *testing.T) {
	c := newCluster(t)
	from := c.now()
	f := c.follow(from)
	for do, count := range map[string]*int{scenario.RepeatCommit: &f.repeated, scenario.InvertCommits: &f.inverted} {
		c.until(do+" is seen", func() bool {
			c.change(do, 2)
			f.catchUp()
			f.mu.Lock()
			defer f.mu.Unlock()
			return *count > 0
		})
	}
	f.verify(from)
}

// next returns the first message that a test is looking for.
func next(stream feed, wanted func(*cdcpb.ChangeDataEvent) bool) *cdcpb.ChangeDataEvent {
	for {
		if message := must(stream.Recv()); wanted(message) {
			return message
		}
	}
}

func nextError(stream feed) (err *cdcpb.Error) {
	next(stream, func(m *cdcpb.ChangeDataEvent) bool {
		return slices.ContainsFunc(m.Events, func(e *cdcpb.Event) bool { err = e.GetError(); return err != nil })
	})
	return err
}

func TestRegistrationErrors(t *testing.T) {
	c := newCluster(t, "store.scan_slots_per_node=1", "store.scan_queue_limit=1", "store.catchup_setup_ms=600000")
	region := c.regionAt(21)
	stream := must(c.openFeed(c.ctx, region))
	send := func(change func(*cdcpb.ChangeDataRequest)) {
		r := c.registration(region, c.now())
		change(r)
		must(0, stream.Send(r))
	}
	refused := func(want string, is func(*cdcpb.Error) bool, change func(*cdcpb.ChangeDataRequest)) {
		send(change)
		if err := nextError(stream); !is(err) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
	type request = *cdcpb.ChangeDataRequest
	notFound := func(e *cdcpb.Error) bool { return e.RegionNotFound != nil }
	refused("a cluster mismatch", func(e *cdcpb.Error) bool { return e.ClusterIdMismatch != nil }, func(r request) { r.Header.ClusterId++ })
	refused("incompatibility", func(e *cdcpb.Error) bool { return e.Compatibility != nil }, func(r request) { r.KvApi = cdcpb.ChangeDataRequest_TxnKV })
	refused("a stale epoch", func(e *cdcpb.Error) bool { return e.EpochNotMatch != nil }, func(r request) { r.RegionEpoch = nil })
	refused("no such region", notFound, func(r request) { r.RegionId++ })
	send(func(request) {})
	refused("a duplicate", func(e *cdcpb.Error) bool { return e.DuplicateRequest != nil }, func(request) {})
	send(func(r request) { r.RequestId = 2 })
	refused("busy", func(e *cdcpb.Error) bool { return e.ServerIsBusy != nil }, func(r request) { r.RequestId = 3 })
	for id := range uint64(2) {
		refused("an answer to Deregister", notFound, func(r request) {
			r.RequestId, r.RegionId = 2-id, id*r.RegionId // The first would take the second with it.
			r.Request = &cdcpb.ChangeDataRequest_Deregister_{Deregister: &cdcpb.ChangeDataRequest_Deregister{}}
		})
	}
	c.until("the record shows the rejections, then free slots", func() bool {
		r := c.record()
		return r.Rejected == 6 && r.WorstRetries.Count > 1 && len(r.Load) > 0 && r.Load[len(r.Load)-1].NodeTasks == 0 &&
			slices.ContainsFunc(r.Load, func(l control.Load) bool { return l.NodeTasks == 2 })
	})
}

func TestRecordShowsTheWorkThatWaitsOnACrowdedNode(t *testing.T) {
	c := newCluster(t, "store.nodes=1", "store.catchup_setup_ms=600000")
	stream := must(c.openFeed(c.ctx, c.regionAt(0)))
	for _, region := range c.regions(nil, nil)[:5] {
		must(0, stream.Send(c.registration(region, c.now())))
	}
	c.until("three catch-ups of ten minutes wait for two slots", func() bool {
		return slices.ContainsFunc(c.record().Load, func(l control.Load) bool { return l.NodeBacklog == 15*time.Minute })
	})
}

func TestSlowReaderIsCongested(t *testing.T) {
	c := newCluster(t, "store.send_quota_mib=1", "store.data.0.value_bytes=[[100000, 1]]", "writes.0.range=[0, 1]", "writes.0.changes_per_s=200")
	stream := must(c.openFeed(c.ctx, c.regionAt(0)))
	must(0, stream.Send(c.registration(c.regionAt(0), c.now())))
	c.until("the quota runs out", func() bool { return c.record().Congested > 0 })
	if err := nextError(stream); err.Congested == nil {
		t.Errorf("got %v", err)
	}
}

func TestLockHoldsItsWholeGroup(t *testing.T) {
	c := newCluster(t, "store.nodes=1", "writes.0.changes_per_s=0", "timeline=[{at_s: 0, do: transaction, range: [20, 21], rows: 3, open_s: 300}]")
	c.start()
	lockedAt := c.truth.Runs()[0].StartTS
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	stream := must(c.openFeed(ctx, c.regionAt(0)))
	for _, region := range c.regions(nil, nil) {
		must(0, stream.Send(c.registration(region, c.now())))
	}
	next(stream, func(m *cdcpb.ChangeDataEvent) bool {
		return m.ResolvedTs.GetTs() > lockedAt && len(m.ResolvedTs.Regions) == 16
	})
	held := next(stream, func(m *cdcpb.ChangeDataEvent) bool { return m.ResolvedTs != nil }).ResolvedTs
	if held.Ts != lockedAt || len(held.Regions) != 8 || held.Regions[0] != c.regionAt(20).Region.Id || held.RequestId != 1 {
		t.Errorf("got %v, want eight regions at %d", held, lockedAt)
	}
	offered := func(r scenario.Range) uint64 {
		return must(c.control.Offered(c.ctx, []scenario.Range{r}, []uint64{c.now()}))[0]
	}
	c.until("the record shows the hold on that shard alone", func() bool {
		return offered(scenario.Range{0, 20}) > lockedAt && offered(scenario.Range{19, 22}) == lockedAt
	})
	again := c.registration(c.regionAt(20), lockedAt)
	c.until("hammering it is recorded", func() bool {
		again.RequestId++
		must(0, stream.Send(again))
		return slices.ContainsFunc(c.record().Repeats, func(r control.Repeat) bool { return r.Kind == control.OnSameStream })
	})
}
