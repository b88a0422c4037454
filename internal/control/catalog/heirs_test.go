package catalog

import (
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

func TestKeysThatOneSinkClearsAreSentAgainByAnotherAtItsPlace(t *testing.T) {
	w, handed := newWorld(t), keys.Set{span("m", "n")}
	for name, place := range map[string]string{"giver": "here", "heir": "here", "stranger": "there"} {
		w.createSink(name, fairfeedv1.SubscriptionSpec_ROLLING, span("a", "b"), handed[0])
		must(w.BindSink(w.ctx, name, &fairfeedv1.SinkIdentity{Place: place}, func(*Subscription) error { return nil }))
		w.settle(name)
	}
	giver := w.change(Change{Name: "giver", Remove: handed})
	check(t, w.RefillHeirs(must(w.IfEpoch(w.ctx, "giver", &giver.Epoch)), giver, noCensus))
	heir := w.Cached("heir")
	if owed := w.OwedAt(heir, 0); heir.Epoch < giver.Epoch || !owed.Contains("m") || owed.Contains("a") {
		t.Errorf("the heir has epoch %d against %d, and is owed %v", heir.Epoch, giver.Epoch, owed)
	}

	w.settle("giver")
	check(t, w.RefillHeirs(w.ctx, w.change(Change{Name: "giver", Add: keys.Set{span("x", "z")}}), noCensus))
	if w.Cached("heir").Epoch != heir.Epoch || w.Cached("stranger").Edition != 0 {
		t.Error("there was a needless rescan")
	}
}

func TestATombstoneDoesNotVouchForAPlaceThatAnotherSinkHasCleared(t *testing.T) {
	borrow := func(w *world) {
		w.change(Change{Name: "other", Add: keys.Set{span("a", "b")}})
		w.change(Change{Name: "other", Remove: keys.Set{span("a", "b")}})
	}
	for name, test := range map[string]struct {
		meanwhile func(*world)
		refills   bool
	}{
		"it keeps to its own keys": {func(w *world) { w.change(Change{Name: "other", Add: keys.Set{span("p", "q")}}) }, false},
		"it borrows the keys":      {borrow, true},
		"and is then deleted":      {func(w *world) { borrow(w); check(w.t, w.Delete(w.ctx, "other")) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			for name, followed := range map[string]keys.Range{"orders": span("a", "b"), "other": span("x", "z")} {
				w.createSink(name, fairfeedv1.SubscriptionSpec_ROLLING, followed)
				must(w.BindSink(w.ctx, name, &fairfeedv1.SinkIdentity{Place: "here"}, func(*Subscription) error { return nil }))
				w.settle(name)
			}
			export := must(w.Export(w.ctx))
			export.Subscriptions = export.Subscriptions[:1]
			check(t, w.Delete(w.ctx, "orders"))
			test.meanwhile(w)
			if sub := must(w.Import(w.ctx, export, noCensus))[0]; w.Progress(sub).owesRows() != test.refills {
				t.Errorf("it is owed %v", w.Progress(sub)[0].Owed)
			}
		})
	}
}

func TestKeysAreClearedAtAPlaceThatASinkHasLeft(t *testing.T) {
	create := func(w *world, name string, followed ...keys.Range) {
		request := spec(name, 1, followed...)
		request.Options.Sink, request.SinkPlace = hook, "here"
		must(w.Create(w.ctx, request, admission.Census{}))
		must(w.BindSink(w.ctx, name, &fairfeedv1.SinkIdentity{Place: "here"}, func(*Subscription) error { return nil }))
	}
	left, own := span("a", "b"), span("x", "z")
	for leaving, leave := range map[string]func(*world){
		"deleted": func(w *world) { check(w.t, w.Delete(w.ctx, "former")) },
		"removed": func(w *world) { must(w.SetSink(w.ctx, w.Cached("former"), "")) },
	} {
		for arriving, arrive := range map[string]func(*world){
			"added":   func(w *world) { w.change(Change{Name: "orders", Add: keys.Set{left}}) },
			"created": func(w *world) { check(w.t, w.Delete(w.ctx, "orders")); create(w, "orders", left, own) },
		} {
			t.Run(leaving+" and "+arriving, func(t *testing.T) {
				w := newWorld(t)
				create(w, "former", left)
				create(w, "orders", own)
				w.settle("orders")
				leave(w)
				arrive(w)
				check(t, w.uncleared("a"))
			})
		}
	}
}
