package catalog

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

func (w *world) wantHandedOver(leaver *Subscription, key string) {
	w.t.Helper()
	if sub := w.Cached("heir"); sub.Epoch < leaver.Epoch || !w.OwedAt(sub, 0).Contains(key) {
		w.t.Errorf("the heir has epoch %d against %d, and is owed %v", sub.Epoch, leaver.Epoch, w.OwedAt(sub, 0))
	}
}

func TestAnHeirThatHasNoRoomForAnotherChangeInheritsAllTheSame(t *testing.T) {
	for name, leave := range map[string]func(*world){
		"from a sink that leaves": func(w *world) { check(w.t, w.Delete(w.ctx, "leaver")) },
		"from a sink that clears": func(w *world) {
			w.change(Change{Name: "leaver", Remove: keys.Set{span("a", "c")}})
			w.leadInformed(newUpkeep(w.Catalog), time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.createAt("heir", span("a", "c"), span("p", "q"), span("x", "z"))
			w.settle("heir")
			for range MaxEdits - 1 {
				w.change(Change{Name: "heir", Rescan: keys.Set{span("x", "z")}})
			}
			w.change(Change{Name: "heir", Remove: keys.Set{span("p", "q")}})
			w.createAt("leaver", span("a", "c"), span("m", "n"))
			leaver := w.settle("leaver")
			leave(w)

			w.wantHandedOver(leaver, "a")
			start := must(w.Resume(w.Cached("heir"), 0, nil, 0))
			if !start.At.Unscanned.Contains("x") || !start.Clear.Ranges.Contains("p") {
				t.Errorf("it has forgotten its own changes: %+v", start)
			}
			_, err := w.Change(w.ctx, Change{Name: "heir", Rescan: keys.Set{span("x", "z")}}, noCensus)
			wantError(t, err, codes.ResourceExhausted, "not acknowledged")
		})
	}
}

func TestADeleteHandsKeysOverThoughEtcdIsNearlyFull(t *testing.T) {
	w := newWorld(t)
	w.createAt("heir", append(scattered(1000), span("x", "z"))...)
	w.settle("heir")
	w.createAt("leaver", span("x", "z"))
	leaver := w.settle("leaver")
	w.Catalog = w.openOn(w.etcd) // It does not look at the quota.
	w.budget.setRoom(0)
	check(t, w.Delete(w.ctx, "leaver"))
	w.wantHandedOver(leaver, "x")
}

func TestASinkStaysIfItsHeirCannotTakeItsKeys(t *testing.T) {
	w := newWorld(t)
	w.createAt("heir", append(scattered(10_000), span("x", "z"))...)
	w.settle("heir")
	w.createAt("leaver", span("x", "z"))
	w.settle("leaver")
	w.Catalog = w.openOn(w.etcd) // It does not look at the quota.
	w.budget.setRoom(0)
	wantError(t, w.Delete(w.ctx, "leaver"), codes.ResourceExhausted, `subscription "heir" must first take over`)
	must(w.Refresh(w.ctx, "leaver"))

	check(t, w.Delete(w.ctx, "heir"))
	check(t, w.Delete(w.ctx, "leaver"))
}

// importLaterState has the catalog import what edit makes of the leaver, as if that had happened in another etcd.
func (w *world) importLaterState(edit func(*fairfeedv1.ExportedSubscription)) {
	export := must(w.Export(w.ctx))
	for _, exported := range export.Subscriptions {
		if exported.Spec.Name == "leaver" {
			exported.Epoch = w.fake.Advance(time.Second)
			edit(exported)
		}
	}
	must(w.Import(w.ctx, export, noCensus))
}

func TestASinkThatAnImportTakesFromAPlaceHandsItsKeysOver(t *testing.T) {
	for name, test := range map[string]struct {
		edit   func(*fairfeedv1.ExportedSubscription)
		leaves bool
	}{
		"moved":                       {func(to *fairfeedv1.ExportedSubscription) { to.Spec.Sink, to.SinkIdentity.Place = hook+"2", "there" }, true},
		"removed":                     {func(to *fairfeedv1.ExportedSubscription) { to.Spec.Sink = "" }, true},
		"moved, and not yet opened":   {func(to *fairfeedv1.ExportedSubscription) { to.Spec.Sink, to.SinkIdentity = hook+"2", nil }, true},
		"with fewer of its many keys": {func(to *fairfeedv1.ExportedSubscription) { to.Spec.Ranges = to.Spec.Ranges[1:] }, true},
		"still there":                 {func(*fairfeedv1.ExportedSubscription) {}, false},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.createAt("heir", span("a", "c"))
			heir := w.settle("heir")
			w.createAt("leaver", append(keys.Set{span("a", "c")}, scattered(2000)...)...)
			leaver := w.settle("leaver")
			w.importLaterState(func(to *fairfeedv1.ExportedSubscription) {
				to.SinkIdentity = &fairfeedv1.SinkIdentity{Place: "here"}
				test.edit(to)
			})
			if test.leaves {
				w.wantHandedOver(leaver, "a")
			} else if w.Cached("leaver").Epoch == leaver.Epoch || w.Cached("heir").Epoch != heir.Epoch {
				t.Error("nothing was replaced, or there was a needless rescan")
			}
		})
	}
}

func TestAHandOverDoesNotHideTheHeirsOwnLaterStateInThatImport(t *testing.T) {
	w := newWorld(t)
	w.createAt("heir", span("a", "c"))
	w.settle("heir")
	w.createAt("leaver", span("a", "c"))
	leaver := w.settle("leaver")
	export := must(w.Export(w.ctx))
	for _, exported := range export.Subscriptions {
		exported.Epoch = w.fake.Advance(time.Second)
	}
	export.Subscriptions[0].Paused, export.Subscriptions[1].Spec.Sink = true, ""
	must(w.Import(w.ctx, export, noCensus))
	w.wantHandedOver(leaver, "a")
	if !w.Cached("heir").Paused {
		t.Error("the heir was not replaced")
	}
}

func TestAHandOverRepeatsOnlyChangesThatTheHeirWasAskedFor(t *testing.T) {
	createEvents := func(w *world) *Subscription {
		w.createSink("events", fairfeedv1.SubscriptionSpec_NOW, span("a", "c"), span("x", "z"))
		w.bindHere("events")
		return w.settle("events")
	}
	createBehind := func(w *world) {
		w.createAt("behind", span("a", "c"))
		w.settle("behind")
		w.fake.Advance(time.Second)
	}
	skip := func(w *world) *Subscription {
		w.fake.Advance(time.Second)
		return must(w.Seek(w.ctx, w.Cached("events"), 0, false, admission.Census{}))
	}
	for name, test := range map[string]struct {
		before func(*world) (earliest *Subscription)
		scans  bool
	}{
		"none from before its creation, after another hand-over": {before: func(w *world) *Subscription {
			createBehind(w)
			events := createEvents(w)
			w.change(Change{Name: "behind", Add: keys.Set{span("p", "q")}})
			w.createAt("first", span("x", "z"))
			w.settle("first")
			check(w.t, w.Delete(w.ctx, "first"))
			return events
		}},
		"none that a seek has skipped": {before: func(w *world) *Subscription {
			createEvents(w)
			createBehind(w)
			return skip(w)
		}},
		"and rows if it delivered some before that seek": {scans: true, before: func(w *world) *Subscription {
			createEvents(w)
			createBehind(w)
			w.settle("events")
			return skip(w)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			earliest := test.before(w).StartTS
			w.settle("events")
			check(t, w.Delete(w.ctx, "behind"))
			events := w.Cached("events")
			at := w.Acked(events, 0)
			if at.TS < earliest || !test.scans && at.TS != earliest || at.Unscanned.Contains("a") != test.scans || at.Unscanned.Contains("x") {
				t.Errorf("it goes on from %v, and was asked for the changes after %d", at, earliest)
			}
		})
	}
}

var waysToLeave = map[string]func(*world){
	"deleted": func(w *world) { check(w.t, w.Delete(w.ctx, "leaver")) },
	"removed": func(w *world) { must(w.SetSink(w.ctx, w.Cached("leaver"), "")) },
	"moved":   func(w *world) { must(w.MoveSink(w.ctx, w.Cached("leaver"), hook+"2", true, true, admission.Census{})) },
}

func TestASinkThatFirstOpensAPlaceOutbidsThoseThatHaveLeftIt(t *testing.T) {
	for name, leave := range waysToLeave {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.createSink("heir", fairfeedv1.SubscriptionSpec_ROLLING, span("a", "c"))
			w.createAt("leaver", span("a", "c"))
			leaver := w.settle("leaver")
			leave(w)
			w.bindHere("heir")
			w.wantHandedOver(leaver, "a")

			later := w.createSink("later", fairfeedv1.SubscriptionSpec_ROLLING, span("a", "c"))
			if w.bindHere("later"); w.Cached("later").Epoch != later.Epoch {
				t.Error("one that came afterwards was changed too")
			}
		})
	}
}

func TestASeekDoesNotForgetAClearWhoseHeirIsStillWaiting(t *testing.T) {
	for _, start := range []fairfeedv1.SubscriptionSpec_Start{fairfeedv1.SubscriptionSpec_ROLLING, fairfeedv1.SubscriptionSpec_NOW} {
		w, shared := newWorld(t), keys.Set{span("m", "n")}
		w.createSink("heir", start, span("a", "b"), shared[0])
		w.bindHere("heir")
		w.createAt("giver", shared[0], span("x", "z"))
		w.settle("heir")
		own := Change{Name: "heir", Remove: keys.Set{span("a", "b")}}
		if start == fairfeedv1.SubscriptionSpec_ROLLING {
			own.Rescan = shared
		}
		waiting := w.change(own)
		w.change(Change{Name: "giver", Remove: shared, ChangesOnly: true})
		giver := w.settle("giver")
		if w.leadInformed(newUpkeep(w.Catalog), time.Second); !w.Voided("heir", waiting.Epoch) || w.Cached("heir").Epoch != waiting.Epoch {
			t.Fatal("the heir is not waiting")
		}

		must(w.Seek(w.ctx, giver, 0, false, admission.Census{}))
		if heir := w.Cached("heir"); heir.Epoch < giver.Epoch || w.OwedAt(heir, 0).Contains("m") != waiting.WantsRows() {
			t.Errorf("%v: the heir has epoch %d against %d, and is owed %v", start, heir.Epoch, giver.Epoch, w.OwedAt(heir, 0))
		}
	}
}

func TestASinkThatFirstOpensAPlaceOutbidsAClearThatASeekHasForgotten(t *testing.T) {
	w := newWorld(t)
	w.createSink("heir", fairfeedv1.SubscriptionSpec_ROLLING, span("a", "c"))
	w.createAt("giver", span("a", "c"), span("x", "z"))
	giver := w.change(Change{Name: "giver", Remove: keys.Set{span("a", "c")}})
	must(w.Seek(w.ctx, w.settle("giver"), 0, false, admission.Census{}))
	w.bindHere("heir")
	w.wantHandedOver(giver, "a")
}

func TestAnHeirThatHasComeBackToItsPlaceRepeatsWhatItDeliveredThereBefore(t *testing.T) {
	w := newWorld(t)
	w.createSink("events", fairfeedv1.SubscriptionSpec_NOW, span("a", "c"))
	w.bindHere("events")
	w.createAt("behind", span("a", "c"))
	reached := w.Acked(w.settle("behind"), 0).TS
	must(w.MoveSink(w.ctx, must(w.SetSink(w.ctx, w.settle("events"), "")), hook, false, false, admission.Census{}))
	w.bindHere("events")
	check(t, w.Delete(w.ctx, "behind"))
	wantPosition(t, w.Acked(w.Cached("events"), 0), reached)
}

func TestASinkThatFirstOpensAPlaceOutbidsOneThatLeavesMeanwhile(t *testing.T) {
	for name, leave := range waysToLeave {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.createSink("heir", fairfeedv1.SubscriptionSpec_ROLLING, span("a", "c"))
			w.createAt("leaver", span("a", "c"))
			leaver := w.settle("leaver")
			var once sync.Once
			must(w.BindSink(w.ctx, "heir", &fairfeedv1.SinkIdentity{Place: "here"}, func(*Subscription) error {
				once.Do(func() { leave(w) }) // The heir has looked for leavers, and has yet to store its place.
				return nil
			}))
			if heir := w.Cached("heir"); heir.Epoch < leaver.Epoch {
				t.Errorf("the heir delivers under epoch %d, after %d", heir.Epoch, leaver.Epoch)
			}
		})
	}
}

// beforeHeadWrite runs do just before the first transaction that replaces or deletes the head of name.
type beforeHeadWrite struct {
	clientv3.KV
	name string
	do   func()
}

type watchedTxn struct {
	clientv3.Txn
	kv *beforeHeadWrite
}

func (kv *beforeHeadWrite) Txn(ctx context.Context) clientv3.Txn {
	return watchedTxn{kv.KV.Txn(ctx), kv}
}

func (t watchedTxn) If(when ...clientv3.Cmp) clientv3.Txn {
	if slices.ContainsFunc(when, func(c clientv3.Cmp) bool { return string(c.KeyBytes()) == headKey(t.kv.name) }) {
		t.kv.do()
	}
	return t.Txn.If(when...)
}

func TestASinkThatLeavesHandsOverToOneThatFirstOpensThePlaceMeanwhile(t *testing.T) {
	for name, leave := range waysToLeave {
		t.Run(name, func(t *testing.T) {
			var armed atomic.Bool
			var w *world
			etcd := catalogtest.Etcd(t)
			etcd.KV = &beforeHeadWrite{KV: etcd.KV, name: "leaver", do: func() {
				if armed.Swap(false) {
					w.bindHere("heir") // The leaver has looked for heirs, and has yet to write.
				}
			}}
			w = newWorldOn(t, etcd)
			w.createSink("heir", fairfeedv1.SubscriptionSpec_ROLLING, span("a", "c"))
			w.createAt("leaver", span("a", "c"))
			leaver := w.settle("leaver")
			armed.Store(true)
			leave(w)
			w.wantHandedOver(leaver, "a")
		})
	}
}
