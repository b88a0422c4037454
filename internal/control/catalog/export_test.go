package catalog

import (
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

func TestAnExportNamesTheTakeoversBeforeIt(t *testing.T) {
	w := newWorld(t)
	displaced := w.consume("orders")
	successor := must(w.TakeOver(w.ctx, "orders", 0, nil))
	w.fake.Advance(time.Second)
	other := w.withNewEtcd()
	other.importFrom(w)
	wantError(t, other.Ack(w.ctx, "orders", token(displaced, 0, displaced.StartTS)), codes.Aborted, "taken over")
	wantError(t, other.Ack(w.ctx, "orders", token(successor, 0, successor.StartTS)), codes.Aborted, "subscribe again")
}

func TestAfterARestoreAnImportTakesOnlyTheSettingsOfOneThatWasOnceImported(t *testing.T) {
	first := newWorldToRestore(t)
	first.createSink("orders", fairfeedv1.SubscriptionSpec_ROLLING, span("a", "z"))
	first.settle("orders")
	w := first.withNewEtcd()
	w.importFrom(first)
	w.settle("orders")
	backup := w.backUpEtcd()
	must(w.Update(w.ctx, &fairfeedv1.UpdateSubscriptionRequest{Name: "orders", Priority: new(fairfeedv1.SubscriptionSpec_HIGH)}))
	export := must(w.Export(w.ctx))

	restored := w.start(backup, Config{})
	restored.wantGoesOn("orders", export.Subscriptions[0].Epoch, false)
	if sub := must(restored.Import(w.ctx, export, noCensus))[0]; sub.Priority != fairfeedv1.SubscriptionSpec_HIGH {
		t.Errorf("its priority is %s", sub.Priority)
	}
	restored.wantGoesOn("orders", 0, false)
}

func TestAnImportLeavesALaterMoveAlone(t *testing.T) {
	w := newWorld(t)
	w.createSink("orders", fairfeedv1.SubscriptionSpec_ROLLING, span("a", "z"))
	monday := must(w.Export(w.ctx))
	w.change(Change{Name: "orders", Rescan: keys.Set{span("a", "b")}})
	tuesday := must(w.Export(w.ctx))
	check(t, w.Delete(w.ctx, "orders"))
	moved := must(w.MoveSink(w.ctx, must(w.Import(w.ctx, monday, noCensus))[0], Move{URI: "file:new"}, true, true, admission.Census{}))
	if sub := must(w.Import(w.ctx, tuesday, noCensus))[0]; sub.Epoch != moved.Epoch {
		t.Errorf("it has gone back to %s", sub.Options().Sink)
	}
}
