package catalog

import (
	"testing"

	"github.com/fairfeed/fairfeed/internal/control/admission"
)

func TestACatalogKnowsItsSubscriptionsAndTheirPredecessors(t *testing.T) {
	w := newWorld(t)
	first := w.create("orders", 1, span("a", "z"))
	check(t, w.Delete(w.ctx, "orders"))
	second := w.create("orders", 1, span("a", "z"))
	for id, want := range map[uint64]bool{first.ID: true, second.ID: true, first.ID - 1: false} {
		if got := must(w.Knows(w.ctx, "orders", id)); got != want {
			t.Errorf("it knows %d: %t", id, got)
		}
	}
}

func TestASubscriptionOfAnotherClusterLivesUntilItsClaimIsReleased(t *testing.T) {
	first := newWorld(t)
	sub := first.create("orders", 1, span("a", "z"))
	second := first.withNewEtcd()
	expect := func(asker *world, id uint64, want bool) {
		t.Helper()
		if known, elsewhere, err := asker.Owner.FindClaim(asker.ctx, "orders", id); !known || elsewhere != want {
			t.Errorf("it is known: %t, and claimed elsewhere: %t, with %v", known, elsewhere, err)
		}
	}
	if known, _, err := second.Owner.FindClaim(second.ctx, "another", sub.ID); known || err != nil {
		t.Errorf("a name that the store has never had is known: %t, with %v", known, err)
	}
	expect(second, sub.ID, true)
	expect(second, sub.ID-1, false)
	expect(first, sub.ID, false)

	// This is the remedy for a cluster that is gone.
	request := spec("orders", 1, span("a", "z"))
	request.Claim = true
	heir := must(second.Create(second.ctx, request, admission.Census{}))
	expect(second, sub.ID, false)
	expect(first, heir.ID, true)
	check(t, second.Delete(second.ctx, "orders"))
	expect(first, heir.ID, false)
}
