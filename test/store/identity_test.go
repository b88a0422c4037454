package store

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/vet"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tikv"
	"github.com/fairfeed/fairfeed/lab/store/storetest"
)

func TestNothingIsReadFromAnotherStoresNode(t *testing.T) {
	r := newRig(t)
	route, now := r.route("k"), must(r.Now(r.ctx))
	// The other store has one node, which leads the same shard as the same peer as soon as it is back.
	other := storetest.Start(t, "seed=2", "store.nodes=1", "store.failover_s=0.1")
	other.Nodes[0].Displace(r.lab.Nodes[route.Node-1])
	own := must(tikv.Connect(r.ctx, tikv.Config{PD: []string{other.Placement.Address}}))
	defer own.Close()
	// A client that opens no feed keeps the first address that it is given.
	r.until("its placement server has heard of the move", func() bool {
		nodes, _ := own.Nodes(r.ctx)
		return len(nodes) == 1 && nodes[0].Address == other.Nodes[0].Address
	})
	page := tikv.PageRequest{Route: route, Span: route.Range, TS: now, MaxRows: 10, MaxBytes: 1 << 20}
	r.until("the node serves that very route to its own store's client", func() bool {
		_, err := own.ReadPage(r.ctx, page)
		return err == nil
	})

	if got, err := r.ReadPage(r.ctx, page); err == nil {
		t.Errorf("read %d of its rows", got.Rows)
	}
	if _, _, err := r.ScanLocks(r.ctx, route, now); err == nil {
		t.Error("read its locks")
	}
	if r.Unchanged(r.ctx, route, now-1, now) {
		t.Error("read its versions")
	}
	history := tikv.HistoryRequest{Route: route, Span: route.Range, To: now, Heard: func() {}}
	if r.History(r.ctx, history, func(*tikv.Row) bool { return true }) == nil {
		t.Error("read its history")
	}
	if _, err := r.OpenStream(r.ctx, route.Node); err == nil || !strings.Contains(err.Error(), "another store") {
		t.Errorf("opening a feed gave %v", err)
	}
}

func TestAnotherStoresPlacementCountsAsAway(t *testing.T) {
	r := newRig(t)
	lock := []*tikv.Lock{{Key: []byte("a"), PrimaryLock: []byte("a"), LockVersion: 1}}
	must(r.ClearLocks(r.ctx, lock, 1)) // starts the official client, which a mismatch would make end the process
	other := storetest.Start(t)
	for _, node := range r.lab.Nodes {
		node.Stop()
	}
	other.Placement.Displace(r.lab.Placement)
	r.until("the other has answered", func() bool {
		_, _, err := r.Lookup(r.ctx, keys.Set{keys.Everything}, 1)
		if err == nil || strings.Contains(err.Error(), "mismatch cluster id") {
			t.Fatalf("a look-up gave %v", err)
		}
		return strings.Contains(err.Error(), "another store")
	})

	if _, err := r.Count(r.ctx, keys.Everything); err == nil {
		t.Error("counted its shards")
	}
	if _, err := r.Safepoint(r.ctx); err == nil {
		t.Error("read its safepoint")
	}
	if _, err := r.DialPlacement(r.ctx, other.Placement.Address); !errors.Is(err, vet.ErrStranger) {
		t.Errorf("connecting to its etcd gave %v", err)
	}
	ctx, cancel := context.WithTimeout(r.ctx, time.Second)
	defer cancel()
	if _, err := r.ClearLocks(ctx, lock, 1); err == nil {
		t.Error("cleared a lock by its word")
	}
	r.lab.Placement.Displace(other.Placement)
	r.until("the store's own is used again", func() bool {
		_, err := r.Now(r.ctx)
		return err == nil
	})
}
