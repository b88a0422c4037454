package catalog

import "testing"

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
