package catalog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/backend"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
)

func TestWatchSignalsWhatChanged(t *testing.T) {
	w := newWorld(t)
	writer := w.deaf()
	changed := w.Changed()
	must(writer.Create(w.ctx, spec("orders", 1, span("a", "z")), admission.Census{}))
	<-changed

	changed, first := w.Changed(), w.Cached("orders")
	taken := must(writer.TakeOver(w.ctx, "orders", 0, nil))
	<-first.Outdated()
	second, now := w.Cached("orders"), w.fake.Advance(time.Second)
	check(t, writer.Ack(w.ctx, "orders", token(taken, 0, now)))
	eventually(func() bool { return w.Acked(second, 0).TS == now })
	if closed(changed) || closed(second.Outdated()) {
		t.Fatal("a takeover signalled Changed, or an acknowledgement Outdated")
	}

	must(w.Update(w.ctx, &fairfeedv1.UpdateSubscriptionRequest{Name: "orders", Priority: new(fairfeedv1.SubscriptionSpec_HIGH)}))
	if !closed(changed) {
		t.Fatal("a new priority did not signal Changed")
	}

	changed = w.Changed()
	check(t, writer.SetScanCap(w.ctx, 9))
	<-changed
	if w.ScanCap() != 9 {
		t.Errorf("the scan cap is %d", w.ScanCap())
	}
	last := w.Cached("orders")
	check(t, writer.Delete(w.ctx, "orders"))
	<-last.Outdated()
	_, err := w.Get(w.ctx, "orders")
	wantError(t, err, codes.NotFound, `"orders"`)
}

func TestCacheSurvivesCompaction(t *testing.T) {
	w := newWorld(t)
	w.create("kept", 1, span("a", "b"))
	w.create("gone", 1, span("a", "b"))
	behind := w.openOn(w.etcd)
	kept, gone := behind.Cached("kept"), behind.Cached("gone")
	check(t, w.Delete(w.ctx, "gone"))
	w.create("new", 1, span("a", "b"))
	must(w.etcd.Compact(w.ctx, w.revision(), clientv3.WithCompactPhysical()))

	catalogtest.Background(t, behind.Run)
	<-gone.Outdated()
	if behind.Cached("new") == nil || closed(kept.Outdated()) {
		t.Error("the reload missed a create, or disturbed an unchanged subscription")
	}
	w.create("later", 1, span("a", "b"))
	eventually(func() bool { return behind.Cached("later") != nil })
}

func TestOneDamagedRecordStopsNothingElse(t *testing.T) {
	w := newWorld(t)
	w.create("good", 1, span("a", "b"))
	must(w.etcd.Put(w.ctx, backend.HeadKey("bad"), "\xff\xff"))
	c := w.deaf()
	if len(c.All()) != 1 {
		t.Errorf("the catalog has %d subscriptions", len(c.All()))
	}
	_, err := c.Get(w.ctx, "bad")
	wantError(t, err, codes.DataLoss, "damaged")
	_, err = c.Export(w.ctx) // It would pass for a whole backup.
	wantError(t, err, codes.DataLoss, "subscriptions/bad/head")
}

func TestWipedEtcdIsReported(t *testing.T) {
	w := newWorld(t)
	w.create("orders", 1, span("a", "b"))
	c := w.openOn(w.etcd)
	c.etcd.Client = catalogtest.Etcd(t)
	_, err := c.Refresh(w.ctx, "orders")
	wantError(t, err, codes.FailedPrecondition, "restart the pullers")
	must(c.Get(w.ctx, "orders"))
}

// Reads that arrive late, in any order and between the watch's steps, never move the cache back.
func TestCacheNeverGoesBackward(t *testing.T) {
	w := newWorld(t)
	census := admission.Census{Shards: 2, ByNode: map[uint64]uint64{1: 2}, Marks: []admission.Mark{{Key: "a"}, {Key: "m", Before: 1}}}
	var history []*clientv3.GetResponse
	record := func() {
		history = append(history, must(w.etcd.Get(w.ctx, backend.SubscriptionPrefix("orders"), clientv3.WithPrefix())))
	}
	for life := range 3 {
		if life > 0 {
			check(t, w.Delete(w.ctx, "orders"))
			record()
		}
		must(w.Create(w.ctx, spec("orders", 1, span("a", "z")), census))
		record()
		for range 2 {
			sub := must(w.TakeOver(w.ctx, "orders", 0, nil))
			record()
			check(t, w.Ack(w.ctx, "orders", token(sub, 0, sub.StartTS, span("m", "z"))))
			record()
			check(t, w.Ack(w.ctx, "orders", token(sub, 0, w.fake.Advance(time.Second))))
			record()
			must(w.Seek(w.ctx, sub, 0, true, census))
			record()
		}
	}
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		c := &Catalog{Owner: w.Owner, cache: newCache()}
		var seen []int64
		for watched := 0; watched < len(history); {
			if random.IntN(3) > 0 {
				check(t, c.applyRead(w.ctx, "orders", history[random.IntN(min(watched+6, len(history)))]))
			} else {
				var updates []update
				for _, kv := range history[watched].Kvs {
					updates = append(updates, must(c.decode(w.ctx, kv)))
				}
				c.replace(history[watched].Header.Revision, updates)
				watched++
			}
			if e := c.Lookup("orders"); e.Subscription != nil {
				seen = append(seen, max(e.Revision(), e.Progress[0].Revision))
			}
		}
		if !slices.IsSorted(seen) || c.Cached("orders").Revision() != w.Cached("orders").Revision() {
			t.Fatalf("seed %d: the cache went through revisions %v", seed, seen)
		}
		if len(c.deleted) > 0 {
			t.Fatalf("seed %d: there are %d tombstones", seed, len(c.deleted))
		}
	}
}

func TestCatalogLimits(t *testing.T) {
	c := &Catalog{cache: newCache()}
	for i := range subscription.MaxSubscriptions {
		c.entries[fmt.Sprint(i)] = nil
	}
	wantError(t, c.checkRoom(shapes{{}}, nil), codes.ResourceExhausted, "100001 subscriptions is over the limit of 100000")
	wantError(t, c.checkRoom(shapes{{KeyBytes: subscription.MaxCatalogBytes + 1}}, shapes{{}}), codes.ResourceExhausted, "in all subscriptions")
}
