package catalog

import (
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/backend"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

func TestOpenRefusesAnotherStoreOrFormat(t *testing.T) {
	w := newStillWorld(t)
	other := catalogtest.NewStore()
	other.ID = 8
	_, err := Open(w.ctx, Config{Etcd: w.etcd, Store: other})
	wantError(t, err, codes.FailedPrecondition, "belongs to cluster id 7, but this store has cluster id 8")

	must(w.etcd.Do(w.ctx, backend.PutOp(backend.MetaKey, &catalogv1.Meta{FormatVersion: backend.FormatVersion + 1, ClusterId: 7})))
	_, err = Open(w.ctx, Config{Etcd: w.etcd, Store: w.fake})
	wantError(t, err, codes.FailedPrecondition, "has format 6")
}

func TestRacingCreatesMakeOneSubscription(t *testing.T) {
	w := newWorld(t)
	request := spec("orders", 2, scattered(500)...)
	subs := make([]*Subscription, 6)
	var group sync.WaitGroup
	for i := range subs {
		puller := w.deaf()
		group.Go(func() { subs[i] = must(puller.Create(w.ctx, request, admission.Census{})) })
	}
	group.Wait()
	if slices.ContainsFunc(subs, func(sub *Subscription) bool { return sub.ID != subs[0].ID }) {
		t.Error("the creates returned different subscriptions")
	}
	w.wantHeld(subs[0].StartTS)
	if chunks, uploads := w.count(backend.ShapesPrefix), w.count(backend.UploadsPrefix); chunks != 1 || uploads != 0 {
		t.Errorf("etcd has %d chunks and %d uploads, want 1 and 0", chunks, uploads)
	}
}

// A consumer that reconnects without a position is known by its session alone.
func TestANewSubscriptionReusesNoSessionOfADeletedOne(t *testing.T) {
	w := newWorld(t)
	var last uint64
	for range 3 {
		w.create("orders", 1, span("a", "z"))
		session := must(w.TakeOver(w.ctx, "orders", 0, nil)).Parts[0].Session
		if session <= last || session >= 1<<53 {
			t.Errorf("session %d followed %d", session, last)
		}
		last = session
		check(t, w.Delete(w.ctx, "orders"))
	}
}

func TestRacingTakeoversGetSessionsOfTheirOwn(t *testing.T) {
	w := newWorld(t)
	before := subscription.NextSession(0, w.create("orders", 1, span("a", "z")).ID) - 1
	sessions := make([]uint64, 6)
	var group sync.WaitGroup
	for i := range sessions {
		group.Go(func() { sessions[i] = must(w.TakeOver(w.ctx, "orders", 0, nil)).Parts[0].Session - before })
	}
	group.Wait()
	slices.Sort(sessions)
	if !slices.Equal(sessions, []uint64{1, 2, 3, 4, 5, 6}) {
		t.Errorf("the sessions are %v", sessions)
	}
	_, err := w.TakeOver(w.ctx, "orders", 1, nil)
	wantError(t, err, codes.InvalidArgument, "no part 1")
}

func TestRangesLargerThanOneRequest(t *testing.T) {
	w := newWorld(t)
	ranges := scattered(100_000)
	w.create("wide", 3, ranges...)
	if chunks := w.count(backend.ShapesPrefix); chunks < 2 {
		t.Fatalf("the ranges took %d chunks", chunks)
	}
	if size := len(must(w.etcd.Get(w.ctx, backend.HeadKey("wide"))).Kvs[0].Value); size > 200 {
		t.Errorf("the head has %d bytes", size)
	}
	if got := must(w.deaf().Get(w.ctx, "wide")); !slices.Equal(got.Ranges, ranges) || len(got.Parts) != 3 {
		t.Errorf("another puller reads %d ranges in %d parts", len(got.Ranges), len(got.Parts))
	}
	if size, once := proto.Size(must(w.Export(w.ctx))), subscription.KeyBytes(ranges)+9*len(ranges); size > once {
		t.Errorf("the export has %d bytes, and the ranges alone at most %d", size, once)
	}
	check(t, w.Delete(w.ctx, "wide"))
	if left := w.count(backend.ShapesPrefix) + w.count(backend.SubscriptionsPrefix); left != 0 {
		t.Errorf("the delete left %d records", left)
	}
}

func TestSeek(t *testing.T) {
	w := newWorld(t)
	old := w.consume("orders")
	check(t, w.Ack(w.ctx, "orders", token(old, 0, w.fake.Advance(time.Minute))))

	_, err := w.Seek(w.ctx, old, tso.Add(old.StartTS, -2*time.Hour), false, admission.Census{})
	wantError(t, err, codes.OutOfRange, "oldest usable timestamp")
	_, err = w.Seek(w.ctx, old, tso.Add(old.StartTS, time.Hour), false, admission.Census{})
	wantError(t, err, codes.InvalidArgument, "in the future")
	if closed(old.Outdated()) {
		t.Fatal("a refused seek or an acknowledgement replaced the subscription")
	}

	paused := true
	must(w.deaf().Update(w.ctx, &fairfeedv1.UpdateSubscriptionRequest{Name: "orders", Paused: &paused}))
	back := tso.Add(old.StartTS, -time.Minute)
	sub := must(w.Seek(w.ctx, old, back, false, admission.Census{}))
	if sub.ID != old.ID || sub.Generation != 2 || !sub.Paused || !closed(old.Outdated()) {
		t.Errorf("after the seek, the subscription is %+v", sub)
	}
	wantPosition(t, must(w.deaf().ReadAcked(w.ctx, sub, 0)), back)
	w.wantHeld(back)
	_, err = w.ReadAcked(w.ctx, old, 0)
	wantError(t, err, codes.Aborted, "seek")
}
