package store_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/cdcpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"github.com/tikv/client-go/v2/tikv"

	"github.com/fairfeed/fairfeed/lab/store"
	"github.com/fairfeed/fairfeed/lab/store/node"
	"github.com/fairfeed/fairfeed/lab/writer"
)

func outline(rows []*cdcpb.Event_Row) string {
	var lines []string
	for _, r := range rows {
		lines = append(lines, fmt.Sprintf("%v %v %d generation %d", r.Type, r.OpType, len(r.Value), r.Generation))
	}
	return strings.Join(lines, "; ")
}

func TestOfficialClientFlushesOneKeyManyTimes(t *testing.T) {
	c := newCluster(t, quietNode...)
	stream, _ := c.register(c.regionAt(23), c.now())
	txn, key := must(c.client().Begin(tikv.WithPipelinedMemDB())), []byte("order")
	for _, size := range []int{300, 400} {
		must(0, txn.Set(key, bytes.Repeat([]byte("v"), size)))
		must(0, writer.Flush(context.Background(), txn))
	}
	if own := must(txn.Get(c.ctx, key)); len(own.Value) != 400 {
		t.Errorf("the transaction reads %d bytes of its own", len(own.Value))
	}
	must(0, txn.Delete(key))
	must(0, txn.Commit(c.ctx))

	rows, _ := readTo(stream, c.now())
	// Heartbeats repeat a lock, without its long value.
	rows = slices.DeleteFunc(rows, func(r *cdcpb.Event_Row) bool { return r.OpType == cdcpb.Event_Row_PUT && len(r.Value) == 0 })
	rows = slices.CompactFunc(rows, func(a, b *cdcpb.Event_Row) bool { return a.String() == b.String() })
	const want = "PREWRITE PUT 300 generation 0; PREWRITE PUT 400 generation 0; PREWRITE DELETE 0 generation 0; COMMIT DELETE 0 generation 0"
	if got := outline(rows); got != want {
		t.Errorf("the feed has %s", got)
	}
	if commits := must(c.control.Commits(c.ctx, 0)); len(commits) != 1 || !commits[0].Delete {
		t.Errorf("the record has %v", commits)
	}
}

// flush locks a key with a value as long as its generation.
func (c *cluster) flush(r *pdpb.Region, startTS, generation uint64) {
	kv, where := c.kv(r)
	key := []byte("order")
	request := &kvrpcpb.FlushRequest{
		Context: where, Mutations: []*kvrpcpb.Mutation{{Key: key, Value: make([]byte, generation)}},
		PrimaryKey: key, StartTs: startTS, Generation: generation, LockTtl: 600_000,
	}
	if reply := must(kv.KvFlush(c.ctx, request)); reply.RegionError != nil || len(reply.Errors) > 0 {
		c.t.Fatal(reply)
	}
}

func TestOlderFlushFromTheScanFollowsANewerLiveOne(t *testing.T) {
	c := newCluster(t, append(quietNode, "store.catchup_setup_ms=300")...)
	region, startTS := c.regionAt(23), c.now()
	c.flush(region, startTS, 2)
	c.flush(region, startTS, 1) // delayed, and so ignored
	generation := uint64(2)
	c.until("a flush falls within a catch-up", func() bool {
		stream := must(c.openFeed(c.ctx, region))
		defer func() { _ = stream.CloseSend() }()
		for range 2 {
			must(0, stream.Send(c.registration(region, startTS)))
		}
		nextError(stream) // the duplicate, so the first has its snapshot
		generation++
		c.flush(region, startTS, generation)
		var sizes []uint64
		next(stream, func(m *cdcpb.ChangeDataEvent) bool {
			for _, r := range rowsOf(m) {
				sizes = append(sizes, uint64(len(r.Value)))
			}
			return isResolved(m)
		})
		return slices.Equal(sizes, []uint64{generation, generation - 1, 0})
	})
}

// relayUntil stands between a node and placement. It breaks the first link on which placement sends fatal, which never arrives.
func (c *cluster) relayUntil(fatal []byte) (address string, broken *atomic.Bool) {
	listener, broken := must(net.Listen("tcp", "127.0.0.1:0")), new(atomic.Bool)
	c.t.Cleanup(func() { _ = listener.Close() })
	relay := func(near net.Conn) {
		defer func() { _ = near.Close() }()
		far, err := net.Dial("tcp", c.placement.Endpoints[0].Listen)
		if err != nil {
			return
		}
		go func() {
			_, _ = io.Copy(far, near)
			_ = far.Close()
		}()
		var all []byte
		for chunk := make([]byte, 1<<16); ; {
			n, err := far.Read(chunk)
			all = append(all[max(len(all)-len(fatal), 0):], chunk[:n]...)
			if err != nil || bytes.Contains(all, fatal) && !broken.Swap(true) {
				return
			}
			_, _ = near.Write(chunk[:n])
		}
	}
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			go relay(near)
		}
	}()
	return listener.Addr().String(), broken
}

func TestRegistrationEndsOrHearsOfAFlushThatItsNodeMissed(t *testing.T) {
	c := newCluster(t, quietNode...)
	key, later, startTS := []byte("order"), bytes.Repeat([]byte("later"), 60), c.now()
	relay, broken := c.relayUntil(later)
	c.stopNode[0]()
	c.launch(node.Run, store.Config{Scenario: c.scenario, Dir: c.nodeDirs[0], Placement: relay, Endpoints: freePorts()})
	var region *pdpb.Region
	locked := func() (value []byte, served bool) {
		region = c.regionAt(23)
		if region.Leader.GetStoreId() == 0 {
			return nil, false
		}
		kv, where := c.kv(region)
		ctx, cancel := context.WithTimeout(c.ctx, time.Second) // the address may still be the stopped node's
		defer cancel()
		reply, err := kv.KvBufferBatchGet(ctx, &kvrpcpb.BufferBatchGetRequest{Context: where, Keys: [][]byte{key}, Version: startTS})
		for _, pair := range reply.GetPairs() {
			value = pair.Value
		}
		return value, err == nil && reply.RegionError == nil
	}
	c.until("the node is back", func() bool { _, served := locked(); return served })
	stream, _ := c.register(region, startTS)
	c.flush(region, startTS, 1)

	kv, where := c.kv(region)
	_, _ = kv.KvFlush(c.ctx, &kvrpcpb.FlushRequest{
		Context: where, Mutations: []*kvrpcpb.Mutation{{Key: key, Value: later}}, PrimaryKey: key, StartTs: startTS, Generation: 2, LockTtl: 600_000,
	})
	c.until("the node has the later lock", func() bool { value, _ := locked(); return bytes.Equal(value, later) })
	if !broken.Load() {
		t.Fatal("the node missed nothing")
	}
	kv, where = c.kv(region)
	commitTS := c.now()
	must(kv.KvCommit(c.ctx, &kvrpcpb.CommitRequest{Context: where, Keys: [][]byte{key}, StartVersion: startTS, CommitVersion: commitTS}))
	rows, ended := readTo(stream, commitTS)
	if ended == nil && !slices.ContainsFunc(rows, func(r *cdcpb.Event_Row) bool { return bytes.Equal(r.Value, later) }) {
		t.Errorf("the feed has %s", outline(rows))
	}
}

func TestPipelinedStreamLeavesNoLockAndKeepsItsWord(t *testing.T) {
	c := newCluster(t, "writes=[{id: bulk, range: [0, 24], changes_per_s: 100, delete_share: 0.3, txn_rows: 4, rollback_share: 0.3, clients: 1, flushes: 3}]")
	stream := must(writer.Connect(c.ctx, c.placement.Endpoints[0].Listen, c.scenario.Writes[0], c.truth.Layout, 1))
	t.Cleanup(stream.Close)
	var writing sync.WaitGroup
	writing.Go(func() { stream.Run(c.ctx) })
	t.Cleanup(writing.Wait)
	c.until("some commit and some roll back", func() bool { return len(stream.Told().Committed) > 20 && len(stream.Told().Failed) > 0 })
	told := stream.Told()
	c.follow(c.now()).catchUp()
	recorded := must(c.control.Commits(c.ctx, 0))
	if all := must(told.Reconcile(recorded)); len(all) != len(recorded) {
		t.Errorf("the store has %d of %d commits", len(recorded), len(all))
	}
}
