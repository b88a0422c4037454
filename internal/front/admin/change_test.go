package admin

import (
	"context"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
	"github.com/fairfeed/fairfeed/internal/tidb/view"
)

// emptyTiDB has never had a table.
type emptyTiDB struct{ Tables }

func (emptyTiDB) Trail(_ context.Context, _ []string, from, to uint64, _ ...*view.Rules) (view.Trail, error) {
	return view.TrailOf(view.Step{TS: from}, view.Step{TS: to}), nil
}

func (emptyTiDB) CheckedTS(sub *catalog.Subscription, rules *view.Rules, acked catalog.Progress) uint64 {
	return sub.CheckedTS(rules, acked)
}

func (emptyTiDB) Extended(_ context.Context, sub *catalog.Subscription, _ uint64) (*view.Rules, error) {
	return sub.Rules().View()
}

func TestAChangeOfRulesThatNoScanMakesUpForWaitsForEveryPuller(t *testing.T) {
	w := newWorld(t)
	w.cfg.Tables = emptyTiDB{}
	w.cfg.AwaitHeard = func(context.Context, *catalog.Subscription) error {
		return status.Error(codes.Unavailable, "puller b has not answered")
	}
	for start, rule := range map[fairfeedv1.SubscriptionSpec_Start]string{fairfeedv1.SubscriptionSpec_NOW: "more.*", fairfeedv1.SubscriptionSpec_ROLLING: "!shop.secrets"} {
		spec := must(subscription.ParseSpec(&fairfeedv1.SubscriptionSpec{Name: start.String(), Tables: []string{"shop.*", "shop.secrets"}, Start: start}))
		must(w.cfg.Catalog.Create(w.ctx, spec, admission.Census{}))
		for range 2 { // A repeat changes nothing, and must wait too.
			_, err := w.change(w.ctx, &fairfeedv1.ChangeSubscriptionRequest{Name: spec.Name, AddTables: []string{rule}})
			catalogtest.WantError(t, err, codes.Unavailable, "puller b has not answered")
		}
	}
}

func TestARemovalOfKeysWaitsForEveryPuller(t *testing.T) {
	w := newWorld(t)
	w.cfg.AwaitHeard = func(context.Context, *catalog.Subscription) error {
		return status.Error(codes.Unavailable, "puller b has not answered")
	}
	prefixes := [][]byte{[]byte("order/"), []byte("secret/")}
	must(w.cfg.Catalog.Create(w.ctx, must(subscription.ParseSpec(&fairfeedv1.SubscriptionSpec{Name: "orders", Prefixes: prefixes})), admission.Census{}))
	request := &fairfeedv1.ChangeSubscriptionRequest{Name: "orders", Remove: &fairfeedv1.Keys{Prefixes: prefixes[1:]}}
	for range 2 {
		_, err := w.change(w.ctx, request)
		catalogtest.WantError(t, err, codes.Unavailable, "puller b has not answered")
	}
	w.cfg.AwaitHeard = func(context.Context, *catalog.Subscription) error { return nil }
	must(w.change(w.ctx, request))
}

func (emptyTiDB) CheckRecord(context.Context, *view.Rules, uint64) (stop, _ error) { return nil, nil }
