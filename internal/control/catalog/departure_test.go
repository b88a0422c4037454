package catalog

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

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
		at := must(w.Delivered(must(w.seekToNow())))
		if ts, rules := at.TS, at.Rules; ts != left || len(rules.Where) > 0 || !holds() {
			t.Errorf("the copy at %d is taken to be at %d under %v, and held is %t", left, ts, rules, holds())
		}
	}
	w.settle("shop")
	at := must(w.Delivered(w.Cached("shop")))
	if ts, rules := at.TS, at.Rules; ts <= left || len(rules.Where) == 0 || holds() {
		t.Errorf("once acknowledged, the copy is taken to be at %d under %v, and held is %t", ts, rules, holds())
	}
}

func TestAnExportAndATombstoneSayWhereATopicsReadersWereLeft(t *testing.T) {
	w := newShopWorld(t, fairfeedv1.SubscriptionSpec_NOW, "kafka://broker/{table}")
	left := w.Progress(w.Cached("shop")).Slowest().TS
	w.changeShop(Change{Where: paidOnly})
	w.fake.Advance(time.Minute)
	must(w.seekToNow())
	export := must(w.ExportPage(w.ctx, nil))
	sub := w.returnTo(export)
	imported := must(w.Delivered(sub))
	check(t, w.Delete(w.ctx, "shop"))
	for _, at := range []Delivery{imported, must(w.DeliveredBy(w.ctx, sub, "shop", sub.ID))} {
		if at.TS != left || len(at.Rules.Where) > 0 || !at.Left {
			t.Errorf("the copy at %d is taken to be at %+v", left, at)
		}
	}
	export.Subscriptions[0].Departure = []byte("?")
	_, err := w.Import(w.ctx, export, noCensus)
	wantError(t, err, codes.InvalidArgument, "departure is damaged")
}
