package catalog

import (
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

func (w *world) bindHere(name string) {
	must(w.BindSink(w.ctx, name, &fairfeedv1.SinkIdentity{Place: "here"}, func(*Subscription) error { return nil }))
}

// createAt creates a sink at the place that all such share.
func (w *world) createAt(name string, followed ...keys.Range) {
	request := spec(name, 1, followed...)
	request.Options.Sink, request.SinkPlace = hook, "here"
	must(w.Create(w.ctx, request, admission.Census{}))
	w.bindHere(name)
}

func (w *world) wantInherited(heir, giver, key string) {
	w.t.Helper()
	if sub := w.Cached(heir); sub.Epoch < w.Cached(giver).Epoch || !w.OwedAt(sub, 0).Contains(key) {
		w.t.Errorf("%s has epoch %d against %d, and is owed %v", heir, sub.Epoch, w.Cached(giver).Epoch, w.OwedAt(sub, 0))
	}
}

func TestAnHeirIsRefilledWhateverHasRaisedTheGiversEpoch(t *testing.T) {
	handed := keys.Set{span("m", "n")}
	for name, raise := range map[string]func(*world){
		"a create": func(w *world) {
			check(w.t, w.Delete(w.ctx, "giver"))
			w.createAt("giver", span("a", "b"))
		},
		"a move": func(w *world) {
			must(w.MoveSink(w.ctx, w.Cached("giver"), hook, true, true, admission.Census{}))
			w.bindHere("giver")
		},
		"a seek, before the sink starts": func(w *world) {
			must(w.Seek(w.ctx, w.Cached("giver"), 0, false, admission.Census{}))
			must(w.TakeOverSink(w.ctx, "giver", 0, func(*Subscription) error { return nil }))
		},
		"a change that is acknowledged before anybody looks": func(w *world) {
			w.change(Change{Name: "giver", Add: keys.Set{span("p", "q")}})
			w.settle("giver")
			w.leadInformed(newUpkeep(w.Catalog), time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.createAt("giver", span("a", "b"), handed[0])
			w.createAt("heir", span("x", "z"))
			w.change(Change{Name: "giver", Remove: handed})
			w.change(Change{Name: "heir", Add: handed})
			w.settle("heir")
			raise(w)
			w.wantInherited("heir", "giver", "m")
		})
	}
}

func TestAnHeirIsRefilledWhenItsPlaceBecomesKnown(t *testing.T) {
	w := newWorld(t)
	w.createAt("giver", span("a", "b"), span("m", "n"))
	w.createSink("heir", fairfeedv1.SubscriptionSpec_ROLLING, span("m", "n"))
	w.settle("heir")
	w.change(Change{Name: "giver", Remove: keys.Set{span("m", "n")}})
	w.bindHere("heir")
	w.wantInherited("heir", "giver", "m")
}

func TestTwoSinksThatSwapKeysGetThemWithFewRescans(t *testing.T) {
	w, one, other := newWorld(t), keys.Set{span("m", "n")}, keys.Set{span("p", "q")}
	w.createAt("first", span("a", "b"), one[0])
	w.createAt("second", span("x", "z"), other[0])
	w.change(Change{Name: "first", Remove: one, Add: other})
	w.change(Change{Name: "second", Remove: other, Add: one})
	k := newUpkeep(w.Catalog)
	for range 10 { // The receiver is down.
		w.leadInformed(k, time.Second)
	}
	if edits := len(w.Cached("first").shape.editions.edits); edits > 2 {
		t.Errorf("there are %d edits", edits)
	}
	w.settle("first")
	w.settle("second")
	voidedEpoch := w.Cached("first").Epoch
	if !w.Voided("first", voidedEpoch) || w.Voided("second", w.Cached("second").Epoch) {
		t.Error("only the one with the later epoch may send watermarks")
	}
	w.leadInformed(k, time.Second)
	w.wantInherited("first", "second", "p")
	if w.Voided("first", w.Cached("first").Epoch) || !w.Voided("first", voidedEpoch) {
		t.Error("only the stream with the rescan may send watermarks")
	}
	epoch := w.settle("second").Epoch
	if w.leadInformed(k, time.Second); w.Cached("second").Epoch != epoch {
		t.Error("they go on outbidding one another")
	}
}

// shareKeysWithEvents has a sink with no snapshot deliver some of the giver's keys, which it returns.
func (w *world) shareKeysWithEvents() keys.Set {
	w.createAt("giver", span("a", "b"), span("m", "n"))
	w.createSink("events", fairfeedv1.SubscriptionSpec_NOW, span("m", "n"))
	w.bindHere("events")
	w.settle("events")
	return keys.Set{span("m", "n")}
}

func TestAnHeirThatTakesOnlyChangesGetsTheEpochAndNoRows(t *testing.T) {
	w := newWorld(t)
	shared := w.shareKeysWithEvents()
	for _, change := range []Change{{Name: "giver", Remove: shared, ChangesOnly: true}, {Name: "giver", Add: keys.Set{span("p", "q")}}} {
		giver := w.change(change)
		check(t, w.RefillHeirs(w.ctx, giver, noCensus))
		if sub := w.Cached("events"); sub.Epoch < giver.Epoch || sub.WantsRows() || w.Progress(sub).owesRows() {
			t.Errorf("it is %+v", sub)
		}
	}
}

func TestAChangeThatWouldClearAnothersChangesIsRefused(t *testing.T) {
	w := newWorld(t)
	removal := Change{Name: "giver", Remove: w.shareKeysWithEvents()}
	before := w.revision()
	_, err := w.Change(w.ctx, removal, noCensus)
	wantError(t, err, codes.FailedPrecondition, `subscription "events"`)
	if w.revision() != before {
		t.Error("etcd was written to")
	}

	w.change(Change{Name: "events", Rescan: removal.Remove})
	w.settle("events")
	check(t, w.RefillHeirs(w.ctx, w.change(removal), noCensus))
	w.wantInherited("events", "giver", "m")
}

func TestAClearThatIsRepeatedTakesNoChangesFromAnHeir(t *testing.T) {
	w, handed := newWorld(t), keys.Set{span("m", "n")}
	w.createAt("giver", span("a", "b"), handed[0])
	w.change(Change{Name: "giver", Remove: handed, ChangesOnly: true})
	w.createSink("events", fairfeedv1.SubscriptionSpec_NOW, handed[0])
	w.bindHere("events")
	w.settle("events")

	_, err := w.Change(w.ctx, Change{Name: "giver", Add: keys.Set{span("p", "q")}}, noCensus)
	wantError(t, err, codes.FailedPrecondition, `subscription "events"`)
	check(t, w.RefillHeirs(w.ctx, must(w.Seek(w.ctx, w.Cached("giver"), 0, false, admission.Census{})), noCensus))
	w.wantInherited("events", "giver", "m")
}

func TestASinkThatLeavesAPlaceHandsItsKeysToThoseWithEarlierEpochs(t *testing.T) {
	for name, leave := range map[string]func(*world, *Subscription){
		"deleted": func(w *world, sub *Subscription) {
			check(w.t, w.Delete(must(w.IfEpoch(w.ctx, sub.Name, &sub.Epoch)), sub.Name))
		},
		"removed": func(w *world, sub *Subscription) { must(w.SetSink(w.ctx, sub, "")) },
		"moved": func(w *world, sub *Subscription) {
			must(w.MoveSink(w.ctx, sub, hook+"2", true, true, admission.Census{}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.createAt("heir", span("a", "c"))
			w.createAt("apart", span("x", "z"))
			w.createSink("events", fairfeedv1.SubscriptionSpec_NOW, span("c", "d"))
			w.bindHere("events")
			w.createAt("leaver", span("b", "d"))
			leaver := w.settle("leaver")
			reached, apart := w.Acked(leaver, 0).TS, w.settle("apart")
			w.settle("heir")
			w.settle("events")
			leave(w, leaver)

			heir, events := w.Cached("heir"), w.Cached("events")
			if owed := w.OwedAt(heir, 0); heir.Epoch < leaver.Epoch || !owed.Contains("b") || owed.Contains("a") {
				t.Errorf("the heir has epoch %d against %d, and is owed %v", heir.Epoch, leaver.Epoch, owed)
			}
			if at := w.Acked(events, 0); events.Epoch < leaver.Epoch || at.TS != reached || events.WantsRows() {
				t.Errorf("the sink of changes has epoch %d against %d, and goes on from %v, not %d", events.Epoch, leaver.Epoch, at, reached)
			}
			if w.Cached("apart").Epoch != apart.Epoch {
				t.Error("there was a needless rescan")
			}
		})
	}
}

func TestASinkThatLeavesBeforeItsRowsHaveComeHasItsHeirScanThem(t *testing.T) {
	w := newWorld(t)
	w.createSink("events", fairfeedv1.SubscriptionSpec_NOW, span("a", "b"))
	w.bindHere("events")
	w.createAt("leaver", span("a", "b"))
	must(w.SeekRolling(w.ctx, w.settle("leaver"), 0, admission.Census{})) // which clears first
	check(t, w.Delete(w.ctx, "leaver"))
	if owed := w.OwedAt(w.Cached("events"), 0); !owed.Contains("a") {
		t.Errorf("it is owed %v", owed)
	}
}

func TestASinkThatLeavesInARollingSnapshotHandsOverThoughItsPositionHasPassedTheHeirsEpoch(t *testing.T) {
	w := newWorld(t)
	w.createAt("heir", span("a", "c"))
	w.settle("heir")
	w.createAt("leaver", span("a", "c"))
	must(w.SeekRolling(w.ctx, w.settle("leaver"), 0, admission.Census{}))
	w.change(Change{Name: "heir", Add: keys.Set{span("x", "z")}})
	leaver := must(w.takeOver(w.ctx, "leaver", 0, func(*Subscription) error { return nil }))
	check(t, w.Ack(w.ctx, "leaver", token(leaver, 0, w.fake.Advance(time.Second), span("b", "c"))))
	check(t, w.Delete(w.ctx, "leaver"))
	if owed := w.OwedAt(w.Cached("heir"), 0); !owed.Contains("b") {
		t.Errorf("it is owed %v", owed)
	}
}

func TestASecondSinkThatLeavesSendsItsHeirBackFurtherThanTheFirst(t *testing.T) {
	w := newWorld(t)
	w.createSink("events", fairfeedv1.SubscriptionSpec_NOW, span("a", "b"))
	w.bindHere("events")
	w.createAt("current", span("a", "b"))
	w.createAt("behind", span("a", "b"))
	reached := w.Acked(w.settle("behind"), 0).TS
	w.settle("current")
	w.settle("events")
	check(t, w.Delete(w.ctx, "current"))
	check(t, w.Delete(w.ctx, "behind"))
	if at := w.Acked(w.Cached("events"), 0); at.TS != reached {
		t.Errorf("it goes on from %d, not %d", at.TS, reached)
	}
}

func TestAClearThatAnEarlierReleaseDeliveredSendsNoRowsToASinkOfChanges(t *testing.T) {
	for _, delivered := range []bool{true, false} {
		w := newWorld(t)
		w.change(Change{Name: "giver", Remove: w.shareKeysWithEvents(), ChangesOnly: true})
		if delivered {
			w.settle("giver")
		}
		giver := must(w.modify(w.ctx, "giver", func(_ *Subscription, head *catalogv1.Head) error {
			head.HeardEdition, head.HeirsUnscanned = nil, false // as 9d9df55 stored it
			return nil
		}))
		w.leadInformed(newUpkeep(w.Catalog), time.Second)
		if events := w.Cached("events"); events.Epoch < giver.Epoch || events.WantsRows() == delivered {
			t.Errorf("delivered: %t; it has epoch %d against %d, and is owed %v", delivered, events.Epoch, giver.Epoch, w.OwedAt(events, 0))
		}
	}
}
