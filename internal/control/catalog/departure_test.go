package catalog

import (
	"slices"
	"testing"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/gchold"
)

func TestASeekHoldsWhatATopicsReadersHadUntilItsSinkHasLooked(t *testing.T) {
	w := newShopWorld(t, fairfeedv1.SubscriptionSpec_NOW, "kafka://broker/{table}")
	left := w.Progress(w.Cached("shop")).Slowest().TS
	holds := func() bool {
		return slices.ContainsFunc(w.entry("shop").need().Positions, func(p gchold.Position) bool { return p.TS <= left })
	}
	w.changeShop(Change{Where: paidOnly})
	for range 2 {
		w.fake.Advance(time.Minute)
		ts, rules, err := w.Delivered(must(w.seekToNow()))
		if check(t, err); ts != left || len(rules.Where) > 0 || !holds() {
			t.Errorf("the copy at %d is taken to be at %d under %v, and held is %t", left, ts, rules, holds())
		}
	}
	w.settle("shop")
	if ts, rules, _ := w.Delivered(w.Cached("shop")); ts <= left || len(rules.Where) == 0 || holds() {
		t.Errorf("once acknowledged, the copy is taken to be at %d under %v, and held is %t", ts, rules, holds())
	}
}
