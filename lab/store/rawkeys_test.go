package store_test

import (
	"slices"
	"testing"

	"github.com/pingcap/kvproto/pkg/cdcpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/pdpb"
)

// quietNode is a store of one node with no background writes.
var quietNode = []string{"store.nodes=1", "writes.0.changes_per_s=0"}

// register returns a stream with one registration that has been initialized, and its catch-up.
func (c *cluster) register(r *pdpb.Region, checkpoint uint64, keys ...string) (stream feed, caughtUp []*cdcpb.Event_Row) {
	stream, request := must(c.openFeed(c.ctx, r)), c.registration(r, checkpoint)
	if len(keys) == 2 {
		request.StartKey, request.EndKey = encode([]byte(keys[0])), encode([]byte(keys[1]))
	}
	must(0, stream.Send(request))
	next(stream, func(m *cdcpb.ChangeDataEvent) bool {
		caughtUp = append(caughtUp, rowsOf(m)...)
		return slices.ContainsFunc(caughtUp, func(r *cdcpb.Event_Row) bool { return r.Type == cdcpb.Event_INITIALIZED })
	})
	return stream, slices.DeleteFunc(caughtUp, func(r *cdcpb.Event_Row) bool { return r.Type == cdcpb.Event_INITIALIZED })
}

func rowsOf(m *cdcpb.ChangeDataEvent) (rows []*cdcpb.Event_Row) {
	for _, event := range m.Events {
		rows = append(rows, event.GetEntries().GetEntries()...)
	}
	return rows
}

// readTo reads a stream until it has resolved ts, or fails.
func readTo(stream feed, ts uint64) (rows []*cdcpb.Event_Row, err *cdcpb.Error) {
	next(stream, func(m *cdcpb.ChangeDataEvent) bool {
		rows = append(rows, rowsOf(m)...)
		if len(m.Events) > 0 {
			err = m.Events[len(m.Events)-1].GetError()
		}
		return err != nil || m.ResolvedTs.GetTs() >= ts
	})
	return rows, err
}

// lock prewrites a key for ten minutes, and returns the transaction's start.
func (c *cluster) lock(r *pdpb.Region, key string) uint64 {
	kv, where := c.kv(r)
	request := &kvrpcpb.PrewriteRequest{
		Context: where, Mutations: []*kvrpcpb.Mutation{{Key: []byte(key), Value: []byte("v")}},
		PrimaryLock: []byte(key), StartVersion: c.now(), LockTtl: 600_000,
	}
	if reply := must(kv.KvPrewrite(c.ctx, request)); reply.RegionError != nil || len(reply.Errors) > 0 {
		c.t.Fatal(reply)
	}
	return request.StartVersion
}

func (c *cluster) commit(r *pdpb.Region, key string, startTS uint64) {
	kv, where := c.kv(r)
	request := &kvrpcpb.CommitRequest{Context: where, Keys: [][]byte{[]byte(key)}, StartVersion: startTS, CommitVersion: c.now()}
	if reply := must(kv.KvCommit(c.ctx, request)); reply.RegionError != nil || reply.Error != nil {
		c.t.Fatal(reply)
	}
}

func TestWritesToRawLookingKeysAreMissedOrEndTheShard(t *testing.T) {
	c := newCluster(t, quietNode...)
	region, from := c.regionAt(23), c.now()
	var missed, fatal int
	for missed == 0 || fatal == 0 {
		whole, _ := c.register(region, c.now())
		neighbour, _ := c.register(region, c.now(), "order/", "order0")
		c.commit(region, "refund", c.lock(region, "refund"))
		rows, err := readTo(whole, c.now())
		_, neighbourErr := readTo(neighbour, c.now())
		switch {
		case len(rows) > 0:
			t.Fatalf("%v was sent live", rows)
		case err == nil && neighbourErr == nil:
			missed++
		case err.GetRegionNotFound() != nil && neighbourErr.GetRegionNotFound() != nil:
			fatal++
		default:
			t.Fatalf("one client got %v, and the other %v", err, neighbourErr)
		}
	}
	if _, rows := c.register(region, from); len(rows) != missed+fatal {
		t.Errorf("the catch-up has %d of %d commits", len(rows), missed+fatal)
	}
}
