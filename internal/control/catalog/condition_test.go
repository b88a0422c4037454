package catalog

import (
	"context"
	"testing"

	"google.golang.org/grpc/codes"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

// Each request is admitted, and then held up while its repeat succeeds.
func TestARequestThatWasOvertakenChangesNothing(t *testing.T) {
	for name, request := range map[string]func(context.Context, *world, *Subscription) error{
		"seek": func(ctx context.Context, w *world, sub *Subscription) error {
			_, err := w.Seek(ctx, sub, 0, false, admission.Census{})
			return err
		},
		"change": func(ctx context.Context, w *world, _ *Subscription) error {
			_, err := w.Change(ctx, Change{Name: "orders", Parts: 2}, noCensus)
			return err
		},
		"delete": func(ctx context.Context, w *world, _ *Subscription) error {
			return w.Delete(ctx, "orders")
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			sub := w.create("orders", 1, span("a", "b"))
			late := must(w.If(w.ctx, "orders", &sub.Epoch, nil))
			sought := must(w.Seek(late, sub, 0, false, admission.Census{}))

			catalogtest.WantError(t, request(late, w, sub), codes.Aborted, "the current epoch")
			_, err := w.If(w.ctx, "orders", &sub.Epoch, nil)
			catalogtest.WantError(t, err, codes.Aborted, "the current epoch")
			if now := must(w.Refresh(w.ctx, "orders")); now.Epoch != sought.Epoch {
				t.Errorf("the epoch has moved from %d to %d", sought.Epoch, now.Epoch)
			}
		})
	}
}

func TestAnUpdateThatWasOvertakenChangesNothing(t *testing.T) {
	w := newWorld(t)
	revision := w.create("orders", 1, span("a", "b")).SettingsRevision()
	late, repeat := must(w.If(w.ctx, "orders", nil, &revision)), must(w.If(w.ctx, "orders", nil, &revision))
	must(w.Update(repeat, &fairfeedv1.UpdateSubscriptionRequest{Name: "orders", Paused: new(true)}))
	must(w.Update(repeat, &fairfeedv1.UpdateSubscriptionRequest{Name: "orders", ScanRowsPerSecond: new(uint64(5))}))
	must(w.Update(w.ctx, &fairfeedv1.UpdateSubscriptionRequest{Name: "orders", Paused: new(false)}))

	_, err := w.Update(late, &fairfeedv1.UpdateSubscriptionRequest{Name: "orders", Paused: new(true)})
	catalogtest.WantError(t, err, codes.Aborted, "the current revision")
}

func TestAnUpdateThatChangesNothingStillOvertakes(t *testing.T) {
	w := newWorld(t)
	late := must(w.If(w.ctx, "orders", nil, new(w.create("orders", 1, span("a", "b")).SettingsRevision())))
	must(w.Update(w.ctx, &fairfeedv1.UpdateSubscriptionRequest{Name: "orders", Paused: new(false)}))

	_, err := w.Update(late, &fairfeedv1.UpdateSubscriptionRequest{Name: "orders", Paused: new(true)})
	catalogtest.WantError(t, err, codes.Aborted, "the current revision")
}

func TestAChangeThatChangesNothingStillOvertakes(t *testing.T) {
	w, handed := newWorld(t), keys.Set{span("m", "n")}
	created := w.create("orders", 1, span("a", "z"))
	named := created.Epoch
	for range 2 {
		late := must(w.If(w.ctx, "orders", &named, nil))
		if same := must(w.Change(late, Change{Name: "orders", Add: handed}, noCensus)); same.Epoch != created.Epoch || same.Edition != 0 {
			t.Errorf("consumers must hear of it: %+v", same)
		}
		_, err := w.Change(late, Change{Name: "orders", Remove: handed}, noCensus)
		catalogtest.WantError(t, err, codes.Aborted, "the current epoch")
		named, _ = position.IfEpoch.Current(err)
	}
	repeat := must(w.If(w.ctx, "orders", &named, nil))
	must(w.Change(repeat, Change{Name: "orders", Remove: handed}, noCensus))
	catalogtest.WantError(t, w.Delete(repeat, "orders"), codes.Aborted, "the current epoch")
}
