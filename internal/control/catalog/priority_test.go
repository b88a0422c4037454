package catalog

import (
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

func TestAnImportKeepsThePriorityAndTheOneThatItWasCreatedWith(t *testing.T) {
	w, request := newWorld(t), spec("orders", 1, span("a", "z"))
	request.Options.Priority = fairfeedv1.SubscriptionSpec_LOW
	must(w.Create(w.ctx, request, admission.Census{}))
	must(w.Update(w.ctx, &fairfeedv1.UpdateSubscriptionRequest{Name: "orders", Priority: new(fairfeedv1.SubscriptionSpec_HIGH)}))
	export := must(w.Export(w.ctx))
	check(t, w.Delete(w.ctx, "orders"))
	if sub := must(w.Import(w.ctx, export, noCensus))[0]; sub.Priority != fairfeedv1.SubscriptionSpec_HIGH {
		t.Errorf("its priority is %v", sub.Priority)
	}
	for priority, want := range map[Priority]codes.Code{
		fairfeedv1.SubscriptionSpec_LOW: codes.OK, fairfeedv1.SubscriptionSpec_HIGH: codes.OK, fairfeedv1.SubscriptionSpec_NORMAL: codes.AlreadyExists,
	} {
		request.Options.Priority = priority
		if _, err := w.Find(w.ctx, request); status.Code(err) != want {
			t.Errorf("repeating the create with priority %v: %v", priority, err)
		}
	}
}

func TestAnUnknownPriorityIsRefused(t *testing.T) {
	_, err := subscription.ParseSpec(&fairfeedv1.SubscriptionSpec{Name: "orders", Prefixes: [][]byte{{'a'}}, Priority: 7})
	if status.Code(err) != codes.InvalidArgument {
		t.Errorf("got %v", err)
	}
}

func TestAPullersOwnReadNeedsNothingStored(t *testing.T) {
	all := keys.Set{keys.Everything}
	own := &Subscription{Ranges: all, Parts: []Part{{Ranges: all}}}
	if fromStore, _ := own.FromStore(1); len(fromStore) > 0 || newStillWorld(t).TicketLeft(own).Left != 0 {
		t.Error("it owes something")
	}
}
