package store_test

import (
	"context"
	"slices"
	"sync"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/fairfeed/fairfeed/lab/workload"
)

func TestOnlyIdleShardsAreWoken(t *testing.T) {
	c := newCluster(t, quietNode...)
	written := c.regionAt(23)
	c.commit(written, "order", c.lock(written, "order"))
	c.register(written, c.now())
	c.register(c.regionAt(1), c.now())
	c.register(c.regionAt(1), c.now())
	must(c.page(c.ctx, 2, c.now()))
	c.until("the page is on record", func() bool { return c.record().PageBytes > 0 })
	if r := c.record(); r.Wakes != 2 || r.PeakWakes == 0 {
		t.Errorf("%d shards were woken, and %d in one second", r.Wakes, r.PeakWakes)
	}
}

func TestPagesThatFillTheReadPoolDelayAGet(t *testing.T) {
	c := newCluster(t, append(quietNode, "store.scan_slots_per_node=6", "store.cores_per_node=4", "store.initial_setup_ms=600000")...)
	reading, stop := context.WithCancel(c.ctx)
	var pages sync.WaitGroup
	for position := range 6 {
		pages.Go(func() { _, _ = c.page(reading, float64(position), c.now()) })
	}
	c.until("pages have the four threads", func() bool { return c.record().PeakPageThreads == 4 })
	answered := make(chan struct{})
	go func() {
		defer close(answered)
		kv, where := c.kv(c.regionAt(7))
		must(kv.KvGet(c.ctx, &kvrpcpb.GetRequest{Context: where, Key: c.truth.KeyAt(7), Version: c.now()}))
	}()
	c.until("the get waits", func() bool { return c.record().DelayedReads == 1 })
	select {
	case <-answered:
		t.Error("the get was answered with no thread free")
	default:
	}
	stop()
	pages.Wait()
	<-answered
	if peak := c.record().PeakPageThreads; peak != 4 {
		t.Errorf("pages held %d threads of 4", peak)
	}
}

func TestAPageWalksTheDeletedRowsBeforeItsFirst(t *testing.T) {
	c := newCluster(t, quietNode...)
	txn := must(c.client().Begin())
	for _, key := range []string{"queue/1", "queue/2", "queue/3", "queue/5"} {
		must(0, txn.Delete([]byte(key)))
	}
	must(0, txn.Set([]byte("queue/4"), []byte("v")))
	txn.SetEnable1PC(true)
	must(0, txn.Commit(c.ctx))
	kv, where := c.kv(c.regionAt(23))
	must(kv.KvScan(c.ctx, &kvrpcpb.ScanRequest{Context: where, StartKey: []byte("queue/"), Limit: 1, Version: c.now()}))
	c.until("the page is on record", func() bool { return c.record().PageBytes > 0 })
	if walked := c.record().DeletedRowsWalked; walked != 3 {
		t.Errorf("the page walked %d deleted rows, want 3", walked)
	}
}

func TestACatchUpFromAnOldCheckpointWalksItsRange(t *testing.T) {
	c := newCluster(t, append(quietNode, "store.data.0.value_bytes=[[94, 1]]")...)
	c.register(c.regionAt(1), c.now()-59*60*workload.Second)
	if _, rows := c.register(c.regionAt(2), c.now()-61*60*workload.Second); len(rows) > 0 {
		t.Errorf("the walk sent %d rows", len(rows))
	}
	c.until("both are on record", func() bool { return c.record().Wakes == 2 })
	if walked := c.record().WalkedBytes; walked != 16*100 {
		t.Errorf("%d bytes were walked, want those of one shard", walked)
	}
}

func TestReadsOfTheSafepointAreCounted(t *testing.T) {
	c := newCluster(t, quietNode...)
	for range 3 {
		must(c.pd.GetGCSafePoint(c.ctx, &pdpb.GetGCSafePointRequest{Header: c.header}))
	}
	c.until("they are on record", func() bool { return c.record().SafepointReads == 3 })
}

// rollBackOverCommit commits a key, and then locks it and rolls it back in a transaction that began at that commit.
func (c *cluster) rollBackOverCommit(r *pdpb.Region, primary, key string) (startTS uint64) {
	kv, where := c.kv(r)
	change := []*kvrpcpb.Mutation{{Key: []byte(key), Value: []byte("v")}}
	prewrite := &kvrpcpb.PrewriteRequest{Context: where, Mutations: change, PrimaryLock: []byte(key), StartVersion: c.now(), TryOnePc: true}
	startTS = must(kv.KvPrewrite(c.ctx, prewrite)).OnePcCommitTs
	prewrite.PrimaryLock, prewrite.StartVersion, prewrite.TryOnePc = []byte(primary), startTS, false
	if reply := must(kv.KvPrewrite(c.ctx, prewrite)); len(reply.Errors) > 0 {
		c.t.Fatal(reply)
	}
	must(kv.KvBatchRollback(c.ctx, &kvrpcpb.BatchRollbackRequest{Context: where, StartVersion: startTS, Keys: [][]byte{[]byte(key)}}))
	return startTS
}

func TestASilentRollbackHoldsItsShardUntilTheKeyIsLockedAgain(t *testing.T) {
	c := newCluster(t, quietNode...)
	region := c.regionAt(23)
	first, _ := c.register(region, c.now())
	c.rollBackOverCommit(region, "order/1", "order/1")
	if rows, _ := readTo(first, c.now()); len(rows) != 3 {
		t.Errorf("a primary's rollback is written, but the feed had %v", rows)
	}

	startTS := c.rollBackOverCommit(region, "order/1", "order/2")
	if rows, _ := readTo(first, startTS); len(rows) > 2 {
		t.Errorf("the feed had %v", rows)
	}
	second, rows := c.register(region, c.now())
	if held := []uint64{nextResolved(second), nextResolved(second)}; len(rows) > 0 || slices.Max(held) != startTS {
		t.Errorf("a later registration found %v, and was resolved to %d, want %d", rows, held, startTS)
	}
	c.commit(region, "order/2", c.lock(region, "order/2"))
	if _, err := readTo(second, c.now()); err != nil {
		t.Error(err)
	}
}

func TestBeforeItsFixABrokenStreamStaysUntilAWriteEndsTheShardForAll(t *testing.T) {
	c := newCluster(t, append(quietNode, "store.tikv_version=8.5.1")...)
	region := c.regionAt(23)
	bystander, _ := c.register(region, c.now())
	closed, _ := c.register(region, c.now())
	must(0, closed.CloseSend())
	c.until("the closed stream is forgotten", func() bool { return must(c.control.Status(c.ctx)).Registrations == 1 })

	c.breakStream(region)
	for range 20 {
		nextResolved(bystander)
	}
	if left := must(c.control.Status(c.ctx)).Registrations; left != 2 {
		t.Errorf("%d registrations are left", left)
	}
	c.lock(region, "order")
	if err := nextError(bystander); err.RegionNotFound == nil {
		t.Errorf("the other client got %v", err)
	}
}

// breakStream cancels a stream that has had a resolved timestamp for a region.
func (c *cluster) breakStream(r *pdpb.Region) {
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	stream := must(c.openFeed(ctx, r))
	must(0, stream.Send(c.registration(r, c.now())))
	nextResolved(stream)
}

func TestAWriteQueuedForABrokenStreamEndsTheShardForAll(t *testing.T) {
	c := newCluster(t, "store.nodes=1", "writes.0.range=[0, 1]", "store.failed_send_ends_shard=true")
	region := c.regionAt(0)
	bystander, _ := c.register(region, c.now())
	c.until("a send has failed", func() bool {
		c.breakStream(region)
		return c.record().FailedSends > 0
	})
	if err := nextError(bystander); err.RegionNotFound == nil {
		t.Errorf("the other client got %v", err)
	}
}
