package catalog

import (
	"testing"

	"google.golang.org/grpc/codes"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// wantStray checks how the parts of orders begin by removing a key that is not followed: as from a copy of that kind, or not at all.
func (w *world) wantStray(want fairfeedv1.SubscriptionSpec_Copy) {
	w.t.Helper()
	const key = "y"
	sub, got := w.Cached("orders"), subscription.CopyUnsaid
	for part := range sub.Parts {
		if start := must(w.Resume(sub, uint32(part), nil, 0)); start.Clear.Contains([]byte(key)) {
			got = fairfeedv1.SubscriptionSpec_OWN
		} else if start.ClearOwn.Contains([]byte(key)) {
			got = fairfeedv1.SubscriptionSpec_SHARED
		}
	}
	if got != want {
		w.t.Errorf("%q is removed as for %v, want %v", key, got, want)
	}
}

// Such a copy cannot act on Reassigned, so only a clear takes a key out of it.
func TestACopyThatPartsShareLosesTheKeysThatAreNotFollowed(t *testing.T) {
	other := keys.Set{span("x", "z")}
	for _, kind := range []fairfeedv1.SubscriptionSpec_Copy{fairfeedv1.SubscriptionSpec_OWN, fairfeedv1.SubscriptionSpec_SHARED} {
		t.Run("the copy is restored/"+kind.String(), func(t *testing.T) {
			w := newWorld(t)
			w.create("orders", 2, span("a", "z"))
			must(w.Seek(w.ctx, w.settle("orders"), 0, true, admission.Census{})) // No key can be left yet.
			w.change(Change{Name: "orders", Remove: other})
			sub := w.settle("orders")
			_, err := w.Seek(w.ctx, sub, 0, true, admission.Census{})
			catalogtest.WantError(t, err, codes.FailedPrecondition, "update orders --copy own")
			if w.Cached("orders").Epoch != sub.Epoch {
				t.Error("the seek that was refused has changed it")
			}
			must(w.Seek(w.ctx, must(w.Update(w.ctx, &fairfeedv1.UpdateSubscriptionRequest{Name: "orders", Copy: kind})), 0, true, admission.Census{}))
			w.wantStray(kind)
			w.settle("orders")
			w.wantStray(subscription.CopyUnsaid)
		})
		t.Run("etcd is lost/"+kind.String(), func(t *testing.T) {
			w := newWorld(t)
			w.create("orders", 2, span("a", "m"))
			w.settle("orders")
			export := must(w.Export(w.ctx))
			w.change(Change{Name: "orders", Add: other})
			w.settle("orders")
			w.pd = catalogtest.Etcd(t) // The ledger would know which keys to clear.
			lost := w.withNewEtcd()
			catalogtest.WantError(t, must(lost.Import(w.ctx, export, noCensus))[0].CheckCopyIsKnown(), codes.FailedPrecondition, "--copy")
			check(t, must(lost.Update(w.ctx, &fairfeedv1.UpdateSubscriptionRequest{Name: "orders", Copy: kind})).CheckCopyIsKnown())
			lost.wantStray(kind)
		})
		t.Run("everything is lost/"+kind.String(), func(t *testing.T) {
			w, request := newWorld(t), spec("orders", 2, span("a", "m"))
			request.Options.Copy = kind
			must(w.Create(w.ctx, request, admission.Census{}))
			w.wantStray(kind)
			if got := must(w.Export(w.ctx)).Subscriptions[0].Spec.Copy; got != kind {
				t.Errorf("the export has %v", got)
			}
		})
	}
}

// A program that shares its copy with another subscription, and has not said so, must not lose that one's rows.
func TestASinglePartThatHasNotSaidIsOnlyToldWhichKeysToKeep(t *testing.T) {
	w := newWorld(t)
	w.create("orders", 1, span("a", "z"))
	w.change(Change{Name: "orders", Remove: keys.Set{span("x", "z")}})
	sub := must(w.Seek(w.ctx, w.settle("orders"), 0, true, admission.Census{}))
	if !w.wantDuties("orders", sub.Ranges, sub.Ranges).Reassigned {
		t.Error("it is not told")
	}
}

func TestBadKindsOfCopyAreRefused(t *testing.T) {
	w := newWorld(t)
	w.create("orders", 1, span("a", "z"))
	w.createSink("s", fairfeedv1.SubscriptionSpec_NOW, span("a", "z"))
	_, err := w.Update(w.ctx, &fairfeedv1.UpdateSubscriptionRequest{Name: "orders", Copy: 7})
	catalogtest.WantError(t, err, codes.InvalidArgument, "not OWN or SHARED")
	_, err = w.Update(w.ctx, &fairfeedv1.UpdateSubscriptionRequest{Name: "s", Copy: fairfeedv1.SubscriptionSpec_OWN})
	catalogtest.WantError(t, err, codes.InvalidArgument, "for consumers")
}
