package store_test

import (
	"slices"
	"testing"

	"github.com/pingcap/kvproto/pkg/cdcpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/workload"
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

func TestRawLookingLockPinsOnlyIfTheFirstRegistrationFindsIt(t *testing.T) {
	c := newCluster(t, append(quietNode, "store.r_key_writes=missed")...)
	region := c.regionAt(23)
	found := c.lock(region, "refund")
	first, rows := c.register(region, c.now())
	if len(rows) != 1 || rows[0].Type != cdcpb.Event_PREWRITE {
		t.Fatalf("the catch-up has %v", rows)
	}
	c.commit(region, "refund", found)
	c.lock(region, "review")
	neighbour, _ := c.register(region, c.now(), "order/", "order0")
	other, _ := c.register(region, c.now(), "review", "review0")
	_, _ = readTo(neighbour, c.now())
	_, _ = readTo(other, c.now())
	second, _ := c.register(region, c.now())
	if ts := next(second, isResolved).ResolvedTs.Ts; ts != found {
		t.Errorf("the shard resolved %d, though a lock from %d was never removed", ts, found)
	}
	for _, stream := range []feed{first, neighbour, other, second} {
		must(0, stream.CloseSend())
	}
	c.until("nobody is registered", func() bool { return must(c.control.Status(c.ctx)).Registrations == 0 })
	c.until("a fresh registration passes the lock", func() bool {
		fresh, _ := c.register(region, c.now())
		defer func() { _ = fresh.CloseSend() }()
		return next(fresh, isResolved).ResolvedTs.Ts > found
	})
}

func isResolved(m *cdcpb.ChangeDataEvent) bool { return m.ResolvedTs != nil }

func TestComputedRowsCanLookRaw(t *testing.T) {
	for _, mode := range []string{scenario.Missed, scenario.Fatal} {
		t.Run(mode, func(t *testing.T) {
			c := newCluster(t, "store.r_keys=[3.5, 6]", "store.r_key_writes="+mode, "writes.0.range=[3, 4]",
				"timeline=[{at_s: 0, do: transaction, range: [3.5, 4], rows: 3, open_s: 300}]")
			shared, from := c.regionAt(3), c.now()
			stream := must(c.openFeed(c.ctx, shared))
			must(0, stream.Send(c.registration(shared, from)))
			if mode == scenario.Fatal {
				if err := nextError(stream); err.RegionNotFound == nil {
					t.Errorf("got %v", err)
				}
				c.until("the record has the failure", func() bool { return c.record().RawFailures == 1 })
				return
			}
			next(stream, isResolved)
			c.start()
			c.until("the transaction has its locks", func() bool { return c.now() > c.truth.Zero()+workload.Second/10 })
			// A background lock that the registration found would pin the whole shard.
			below, _ := c.register(shared, from, "a", "r")
			_, _ = readTo(below, c.now())
			_, rows := c.register(shared, from, "r", "s")
			if !slices.ContainsFunc(rows, func(r *cdcpb.Event_Row) bool { return r.Type == cdcpb.Event_COMMITTED && r.Key[0] == 'r' }) {
				t.Errorf("the catch-up has %v", rows)
			}
			for range 20 {
				if rows := rowsOf(must(stream.Recv())); slices.ContainsFunc(rows, func(r *cdcpb.Event_Row) bool { return r.Key[0] == 'r' }) {
					t.Fatalf("%v was sent live", rows)
				}
			}
		})
	}
}
