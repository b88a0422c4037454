package catalog

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// awaitServed waits until the witness has been told of a subscription as it is.
func (w *world) awaitServed(name string) *Subscription {
	sub := w.Cached(name)
	eventually(func() bool {
		return must(w.readServed(w.ctx, true, w.fake))[copyOf(name, sub.head)] >= sub.servedSince()
	})
	w.awaitTestimony()
	return sub
}

// importOrders imports one of another cluster's subscriptions, from an export such as an earlier release saves.
func (w *world) importOrders(from *world) {
	must(w.Import(w.ctx, &fairfeedv1.Export{
		FormatVersion: exportVersion, ClusterId: w.fake.ID, Subscriptions: []*fairfeedv1.ExportedSubscription{from.entry("orders").export()},
	}, noCensus))
}

func TestASubscriptionThatHasGoneOnElsewhereIsMendedOnceAndAlone(t *testing.T) {
	for kind, create := range map[string]func(*world, string){
		"consumer": func(w *world, name string) { w.create(name, 1, span("a", "z")) },
		"sink":     func(w *world, name string) { w.createAt(name, span("a", "z")) },
	} {
		for how, move := range map[string]func(w, old *world){
			"imported": func(w, old *world) { w.importOrders(old) },
			"exported whole": func(w, old *world) {
				export := must(old.Export(old.ctx))
				export.Subscriptions = export.Subscriptions[:1]
				must(w.Import(w.ctx, export, noCensus))
			},
			"created": func(w, _ *world) { create(w, "orders") },
		} {
			t.Run(kind+" "+how, func(t *testing.T) {
				old := newWorld(t)
				create(old, "orders")
				create(old, "stays")
				old.settle("orders")
				stays, w := old.awaitServed("stays"), old.withNewEtcd()
				move(w, old)
				moved := w.awaitServed("orders")

				back := old.openOn(old.etcd)
				mended := back.Cached("orders")
				if mended.Epoch < moved.Epoch || !mended.OwesRefill(back.Progress(mended)[0]) {
					t.Errorf("the epoch was %d, and is %d", moved.Epoch, mended.Epoch)
				}
				if back.meta.RestoredTs != 0 || back.Cached("stays").Epoch != stays.Epoch {
					t.Error("the rest of the cluster was taken for restored")
				}
				if old.openOn(old.etcd).Cached("orders").Epoch != mended.Epoch {
					t.Error("there was a second alarm")
				}
			})
		}
	}
}

func TestAResumeMendsASinkThatHasRunElsewhereMeanwhile(t *testing.T) {
	old := newWorld(t)
	old.createAt("orders", span("a", "z"))
	w := old.withNewEtcd()
	w.importOrders(old)
	must(old.Update(old.ctx, "orders", new(true), nil))
	w.awaitServed("orders")
	old.openOn(old.etcd)
	if epoch := w.Cached("orders").Epoch; w.openOn(w.etcd).Cached("orders").Epoch != epoch {
		t.Error("a sink that is paused has disturbed the other")
	}
	w.change(Change{Name: "orders", Remove: keys.Set{span("x", "z")}})
	latest := w.awaitServed("orders")
	check(t, w.Delete(w.ctx, "orders"))

	if sub := must(old.Update(old.ctx, "orders", new(false), nil)); sub.Epoch < latest.Epoch || sub.Paused {
		t.Errorf("the epoch was %d, and it resumes as %+v", latest.Epoch, sub)
	}
}

func TestConsumersThatHaveStayedAreNotTakenForThoseElsewhere(t *testing.T) {
	old := newWorld(t)
	epoch, w := old.create("orders", 1, span("a", "z")).Epoch, old.withNewEtcd()
	w.importOrders(old)
	w.awaitServed("orders")
	old.settle("orders")
	if old.openOn(old.etcd).Cached("orders").Epoch != epoch {
		t.Error("it was mended")
	}
}

func TestASubscriptionThatWasLeftForTooLongFailsUntilItIsSought(t *testing.T) {
	old := newWorld(t)
	old.consume("orders")
	w := old.withNewEtcd()
	w.importOrders(old)
	w.awaitServed("orders")
	elsewhere := w.settle("orders")
	w.fake.Collect(w.fake.Advance(time.Hour))

	back := old.openOn(old.etcd)
	if !back.Cached("orders").Lost {
		t.Fatal("it goes on")
	}
	if sought := must(back.Seek(w.ctx, back.Cached("orders"), 0, true, admission.Census{})); sought.Parts[0].Session <= elsewhere.Parts[0].Session {
		t.Errorf("it was %v, and is now %v", reader(elsewhere, 0), reader(sought, 0))
	}
}

func TestATombstoneDoesNotVouchForACopyThatWasServedElsewhere(t *testing.T) {
	old := newWorld(t)
	old.create("orders", 1, span("a", "z"))
	old.settle("orders")
	export, w := must(old.Export(old.ctx)), old.withNewEtcd()
	check(t, old.Delete(old.ctx, "orders"))
	must(w.Import(w.ctx, export, noCensus))
	w.awaitServed("orders")
	if sub := must(old.Import(old.ctx, export, noCensus))[0]; !sub.OwesRefill(old.Progress(sub)[0]) {
		t.Error("its rows are not sent again")
	}
}

func TestASinkThatNeverStoppedNoticesThatAnotherClusterHasOvertakenIt(t *testing.T) {
	for name, stop := range map[string]func(*world){
		"deleted": func(w *world) { check(w.t, w.Delete(w.ctx, "orders")); w.awaitStopped() },
		"paused":  func(w *world) { w.setPaused(true); w.awaitStopped() },
		"silent":  func(w *world) { w.fake.Advance(3 * time.Minute) },
	} {
		t.Run(name, func(t *testing.T) {
			old := newWorld(t)
			old.createAt("orders", span("a", "z"))
			w, k, epoch := old.withNewEtcd(), newUpkeep(old.Catalog), old.awaitServed("orders").Epoch
			w.importOrders(old)
			for range 4 {
				w.settle("orders")
				w.awaitServed("orders")
				if old.leadInformed(k, time.Minute); old.Cached("orders").Epoch != epoch {
					t.Fatal("it outbids a sink that is running")
				}
			}
			elsewhere := w.Cached("orders")
			stop(w)
			old.leadInformed(k, time.Minute)
			if sub := old.Cached("orders"); sub.Epoch < elsewhere.Epoch || !sub.OwesRefill(old.Progress(sub)[0]) {
				t.Errorf("it delivers under epoch %d, after %d", sub.Epoch, elsewhere.Epoch)
			}
		})
	}
}

// awaitStopped waits until the witness has been told that no sink runs here.
func (w *world) awaitStopped() {
	eventually(func() bool {
		return !slices.ContainsFunc(must(w.readNotes(w.ctx, w.fake)), func(seen *catalogv1.Testimony) bool {
			return seen.Served.GetCatalogId() == w.meta.CatalogId && len(seen.Served.Running) > 0
		})
	})
}

func TestASinkNoticesThatItsCopyWasServedElsewhereUnderAnotherName(t *testing.T) {
	for name, followed := range map[string]keys.Set{"the same keys": {span("a", "z")}, "a few": {span("0", "1"), span("m", "n")}, "very many": scattered(1000)} {
		t.Run(name, func(t *testing.T) {
			old := newWorld(t)
			old.createAt("orders", span("a", "z"))
			w, k, epoch := old.withNewEtcd(), newUpkeep(old.Catalog), old.Cached("orders").Epoch
			w.createAt("renamed", followed...)
			elsewhere := w.awaitServed("renamed")
			if old.leadInformed(k, time.Minute); old.Cached("orders").Epoch != epoch {
				t.Fatal("it outbids a sink that is running")
			}
			check(t, w.Delete(w.ctx, "renamed"))
			w.awaitStopped()
			old.leadInformed(k, time.Minute)
			mended := old.Cached("orders")
			if mended.Epoch < elsewhere.Epoch || !mended.OwesRefill(old.Progress(mended)[0]) {
				t.Errorf("it delivers under epoch %d, after %d", mended.Epoch, elsewhere.Epoch)
			}
			if old.leadInformed(k, time.Minute); old.Cached("orders").Epoch != mended.Epoch {
				t.Error("there was a second alarm")
			}
		})
	}
}

func TestASinkThatTakesOnlyChangesGoesBackToWhereItsRivalStopped(t *testing.T) {
	start := func(w *world, name string) {
		w.createSink(name, fairfeedv1.SubscriptionSpec_NOW, span("a", "z"))
		w.bindHere(name)
	}
	old := newWorld(t)
	start(old, "orders")
	w := old.withNewEtcd()
	start(w, "renamed")
	stopped, elsewhere := w.Acked(w.settle("renamed"), 0).TS, w.awaitServed("renamed")
	check(t, w.Delete(w.ctx, "renamed"))
	w.awaitStopped()
	old.settle("orders")
	old.leadInformed(newUpkeep(old.Catalog), time.Minute)
	mended := old.Cached("orders")
	if mended.Epoch < elsewhere.Epoch {
		t.Fatal("it was not mended")
	}
	var wrong error
	if at := old.Acked(mended, 0); at.TS > stopped && len(at.Unscanned) == 0 {
		wrong = fmt.Errorf("it goes on from %d, and the other stopped at %d", at.TS, stopped)
	}
	testtool.KnownIssue(t, "changes-only-rival-loses-changes", wrong)
}

func TestAPullerThatStartsKeepsTheNotesOfADeletedSinksKeys(t *testing.T) {
	w := newWorld(t)
	w.createAt("orders", span("a", "z"))
	sub := w.awaitServed("orders")
	id := copyOf("orders", sub.head)
	check(t, w.Delete(w.ctx, "orders"))
	if kept := must(w.readBook(w.ctx, w.fake)).delivered[id%servedNotes][id]; !slices.Equal(keys.SetFromProto(kept.GetKeys()), sub.Ranges) {
		t.Errorf("it knows of %v", kept)
	}
}

func TestAnotherClustersSinkThatSharesNoRowsIsNoRival(t *testing.T) {
	var even, odd keys.Set
	for i, many := 0, scattered(1000); i < len(many); i += 2 {
		even, odd = append(even, many[i]), append(odd, many[i+1])
	}
	for name, elsewhere := range map[string]func(old, w *world){
		"its keys lie between": func(_, w *world) { w.createAt("other", odd...) },
		"it has another place": func(_, w *world) {
			w.createSink("other", fairfeedv1.SubscriptionSpec_SNAPSHOT, even...)
			must(w.BindSink(w.ctx, "other", &fairfeedv1.SinkIdentity{Place: "there"}, func(*Subscription) error { return nil }))
		},
		"its keys were added here later": func(old, w *world) {
			w.createAt("other", span("x", "z"))
			old.change(Change{Name: "orders", Add: keys.Set{span("x", "z")}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			old := newWorld(t)
			old.createAt("orders", even...)
			w := old.withNewEtcd()
			elsewhere(old, w)
			epoch := old.Cached("orders").Epoch
			w.awaitServed("other")
			check(t, w.Delete(w.ctx, "other"))
			w.awaitStopped()
			if old.leadInformed(newUpkeep(old.Catalog), time.Minute); old.Cached("orders").Epoch != epoch {
				t.Error("it was mended")
			}
		})
	}
}

// crowdOut reports whether a full note forgets an imported copy for later ones.
func crowdOut(t *testing.T, laterAreImported bool) bool {
	old := newWorld(t)
	old.create("orders", 1, span("a", "z"))
	w := old.moveOrders()
	sub, book := w.Cached("orders"), must(w.readBook(w.ctx, w.fake))
	check(t, w.enterInBook(w.ctx, book, 0))
	return slices.ContainsFunc([]uint64{copyOf("orders", sub.head), consumersOf(sub)}, func(id uint64) bool {
		note := book.notes[id%servedNotes]
		for i := range uint64(2 * copiesPerNote) {
			later := id + servedNotes*(i+1)
			note[later], book.imported[later] = w.fake.Advance(time.Millisecond), laterAreImported
		}
		if book.forgetOldest(id % servedNotes); len(note) != copiesPerNote {
			t.Errorf("it has %d copies", len(note))
		}
		return note[id] == 0
	})
}

func TestAFullNoteKeepsTheCopiesThatWereImported(t *testing.T) {
	if crowdOut(t, false) {
		t.Error("it was forgotten")
	}
}

func TestTheNotesKeepEveryCopyThatWasImported(t *testing.T) {
	var wrong error
	if crowdOut(t, true) {
		wrong = errors.New("it was forgotten")
	}
	testtool.KnownIssue(t, "many-consumers-hide-return", wrong)
}
