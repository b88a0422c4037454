package catalog

import (
	"testing"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// exportTwice leaves the catalog with the earlier of two exports of a sink that takes only changes, and returns the later.
func (w *world) exportTwice(between func()) (later *fairfeedv1.Export, replayFrom uint64) {
	w.createSink("events", fairfeedv1.SubscriptionSpec_NOW, span("a", "z"))
	replayFrom = w.Acked(w.settle("events"), 0).TS
	earlier := must(w.Export(w.ctx))
	w.settle("events")
	between()
	w.settle("events")
	later = must(w.Export(w.ctx))
	check(w.t, w.Delete(w.ctx, "events"))
	must(w.etcd.Delete(w.ctx, tombstoneKey("events")))
	must(w.Import(w.ctx, earlier, noCensus))
	return later, replayFrom
}

func (w *world) startEvents() {
	must(w.TakeOverSink(w.ctx, "events", 0, func(*Subscription) error { return nil }))
}

func TestAnImportDoesNotCutAReplayShort(t *testing.T) {
	pause := func(w *world) { must(w.Update(w.ctx, "events", new(true), nil)) }
	seek := func(w *world) { must(w.Seek(w.ctx, w.Cached("events"), 0, false, admission.Census{})) }
	for name, test := range map[string]struct {
		between, replay func(*world)
		goesBack        bool
	}{
		"of the same generation":   {pause, (*world).startEvents, true},
		"of a later generation":    {seek, (*world).startEvents, true},
		"after a delete":           {pause, func(w *world) { w.startEvents(); check(w.t, w.Delete(w.ctx, "events")) }, true},
		"unless it has not begun":  {seek, func(*world) {}, false},
		"or has passed the export": {seek, func(w *world) { w.settle("events") }, false},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			later, want := w.exportTwice(func() { test.between(w) })
			if !test.goesBack {
				want = later.Subscriptions[0].Parts[0].CheckpointTs
			}
			test.replay(w)
			sub := must(w.Import(w.ctx, later, noCensus))[0]
			wantPosition(t, w.Acked(sub, 0), want)

			// Its own export is valid, and the next import forgets nothing.
			must(parseExported(must(w.Export(w.ctx)).Subscriptions[0]))
			check(t, w.Delete(w.ctx, "events"))
			wantPosition(t, w.Acked(must(w.Import(w.ctx, later, noCensus))[0], 0), want)
		})
	}
}

func TestAReplayWhoseHistoryIsGoneIsMadeUpForWithRows(t *testing.T) {
	w := newWorld(t)
	later, replayFrom := w.exportTwice(func() { w.fake.Advance(time.Second) })
	w.startEvents()
	check(t, w.Delete(w.ctx, "events"))
	w.fake.Collect(replayFrom + 1)
	sub := must(w.Import(w.ctx, later, noCensus))[0]
	wantPosition(t, w.Acked(sub, 0), later.Subscriptions[0].Parts[0].CheckpointTs, span("a", "z"))
}

// awaitReach waits until the witness has been told how far a subscription has come.
func (w *world) awaitReach(name string) {
	e := w.entry(name)
	eventually(func() bool { return must(w.readReaches(w.ctx))[e.sub.ID] == e.reach() })
}

func TestAMendGoesOnFromAReplayThatOnlyTheWitnessesKnowOf(t *testing.T) {
	for name, test := range map[string]struct {
		finished bool
		// begin starts a replay in another etcd, and returns how the operator comes back from it.
		begin func(w *world) (replaying *world, back func() *Catalog)
	}{
		"a move that is called off":         {false, (*world).beginMove},
		"a move that has caught up":         {true, (*world).beginMove},
		"a restore from too old a backup":   {false, (*world).beginRestore},
		"such a restore that has caught up": {true, (*world).beginRestore},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.createSink("orders", fairfeedv1.SubscriptionSpec_NOW, span("a", "z"))
			w.bindHere("orders")
			want := w.Acked(w.settle("orders"), 0).TS
			replaying, back := test.begin(w)
			if test.finished {
				want = w.entry("orders").progress[0].TS
				replaying.settle("orders")
			}
			replaying.awaitServed("orders")
			replaying.awaitReach("orders")

			mended := back()
			sub := mended.Cached("orders")
			if wantPosition(t, mended.Acked(sub, 0), want); sub.Epoch < replaying.Cached("orders").Epoch {
				t.Error("it was not mended")
			}
		})
	}
}

func (w *world) beginMove() (*world, func() *Catalog) {
	export, other := must(w.Export(w.ctx)), w.withNewEtcd()
	w.settle("orders")
	w.setPaused(true)
	must(other.Import(w.ctx, export, noCensus))
	return other, func() *Catalog {
		w.setPaused(false)
		return w.Catalog
	}
}

func (w *world) beginRestore() (*world, func() *Catalog) {
	older := w.backUpVolume()
	w.settle("orders")
	w.awaitTestimony()
	newer, restored := w.backUpVolume(), &world{t: w.t, ctx: w.ctx, fake: w.fake}
	restored.Catalog = w.openOn(older)
	catalogtest.Background(w.t, restored.Run)
	return restored, func() *Catalog { return w.openOn(newer) }
}

func TestTheReachOfARunningSinkIsRenewed(t *testing.T) {
	w := newWorld(t)
	id := w.createSink("orders", fairfeedv1.SubscriptionSpec_NOW, span("a", "z")).ID
	w.bindHere("orders")
	book := must(w.readBook(w.ctx, w.fake))
	readOn := func(d time.Duration) uint64 {
		w.fake.Advance(d)
		ts := w.Acked(w.settle("orders"), 0).TS
		book.renewReaches(w.entry)
		return ts
	}
	want := func(when string, ts uint64) {
		if told := book.reached[id].ts; told != ts {
			t.Errorf("%s it is %d, want %d", when, told, ts)
		}
	}
	book.enterReach(w.entry("orders"))
	renewed := readOn(reachRenewal)
	want("after a while", renewed)
	last := readOn(time.Second)
	want("soon after that", renewed)
	check(t, w.Delete(w.ctx, "orders"))
	book.renewReaches(w.entry)
	want("after a delete", last)
}

func TestEachPartGoesOnFromItsOwnReplay(t *testing.T) {
	for name, fromEarlier := range map[string]bool{"of the same export": false, "of an earlier one": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			request := spec("events", 2, span("a", "m"), span("n", "z"))
			request.Options.Sink, request.Options.Start = hook, fairfeedv1.SubscriptionSpec_NOW
			must(w.Create(w.ctx, request, admission.Census{}))
			w.settle("events") // It leaves the parts a second apart.
			replayed := must(w.Export(w.ctx))
			w.settle("events")
			later := must(w.Export(w.ctx))
			if !fromEarlier {
				replayed = later
			}
			check(t, w.Delete(w.ctx, "events"))
			must(w.Import(w.ctx, replayed, noCensus))
			w.startEvents()
			check(t, w.Delete(w.ctx, "events"))

			sub := must(w.Import(w.ctx, later, noCensus))[0]
			for part, want := range replayed.Subscriptions[0].Parts {
				wantPosition(t, w.Acked(sub, uint32(part)), want.CheckpointTs)
			}
		})
	}
}

// addUnscanned returns the edition that adds keys to "events" for their changes only.
func (w *world) addUnscanned() uint64 {
	return w.change(Change{Name: "events", Add: keys.Set{span("0", "9")}, ChangesOnly: true}).Edition
}

func TestALaterExportReplaysTheKeysThatAnEarlierOnesImportCleared(t *testing.T) {
	for name, historyIsGone := range map[string]bool{"from their add": false, "or sends rows": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.createSink("events", fairfeedv1.SubscriptionSpec_NOW, span("a", "z"))
			earlier, added := must(w.Export(w.ctx)), w.addUnscanned()
			w.settle("events")
			later := must(w.Export(w.ctx))
			check(t, w.Delete(w.ctx, "events"))
			must(w.Import(w.ctx, earlier, noCensus))
			w.settle("events")
			if historyIsGone {
				w.leadInformed(newUpkeep(w.Catalog), 2*provisionalTTL)
				w.fake.Collect(added + 1)
			}
			sub := must(w.Import(w.ctx, later, noCensus))[0]
			if at := w.Acked(sub, 0); historyIsGone != at.Unscanned.Contains("5") || !historyIsGone && at.TS != added {
				t.Errorf("the keys were added at %d, and it goes on from %v", added, at)
			}
		})
	}
}

func TestAnImportGoesOnFromTheReplayOfANamesakeAtItsPlace(t *testing.T) {
	for place, goesBack := range map[string]bool{"here": true, "there": false} {
		t.Run(place, func(t *testing.T) {
			w := newWorld(t)
			want := w.createSink("events", fairfeedv1.SubscriptionSpec_NOW, span("a", "z")).StartTS
			must(w.BindSink(w.ctx, "events", &fairfeedv1.SinkIdentity{Place: place}, func(*Subscription) error { return nil }))
			former := must(w.Export(w.ctx))
			check(t, w.Delete(w.ctx, "events"))
			w.createSink("events", fairfeedv1.SubscriptionSpec_NOW, span("a", "z"))
			w.bindHere("events")
			if exported := w.Acked(w.settle("events"), 0).TS; !goesBack {
				want = exported
			}
			later := must(w.Export(w.ctx))
			check(t, w.Delete(w.ctx, "events"))
			must(w.Import(w.ctx, former, noCensus))
			w.startEvents()
			check(t, w.Delete(w.ctx, "events"))
			wantPosition(t, w.Acked(must(w.Import(w.ctx, later, noCensus))[0], 0), want)
		})
	}
}

func TestANamesakeHidesNoReplayThatTheWitnessesKnowOf(t *testing.T) {
	for name, replays := range map[string]bool{"in another etcd": true, "unless there was none": false} {
		t.Run(name, func(t *testing.T) {
			old := newWorld(t)
			old.createSink("orders", fairfeedv1.SubscriptionSpec_NOW, span("a", "z"))
			old.bindHere("orders")
			want := old.Acked(old.settle("orders"), 0).TS
			if replays {
				replaying, _ := old.beginMove()
				replaying.awaitReach("orders")
			} else {
				want = old.Acked(old.settle("orders"), 0).TS
			}
			w := old.withNewEtcd()
			w.createSink("orders", fairfeedv1.SubscriptionSpec_NOW, span("a", "z"))
			w.bindHere("orders")
			w.settle("orders")
			check(t, w.Delete(w.ctx, "orders"))
			w.importOrders(old)
			wantPosition(t, w.Acked(w.Cached("orders"), 0), want)
		})
	}
}

func TestAnImportGoesBackOnlyForANamesakeThatHadItsKeys(t *testing.T) {
	for name, followed := range map[string]keys.Range{"some": span("0", "b"), "none": span("0", "9")} {
		t.Run(name, func(t *testing.T) {
			consume := func(w *world, r keys.Range) uint64 {
				request := spec("orders", 1, r)
				request.Options.Start = fairfeedv1.SubscriptionSpec_NOW
				must(w.Create(w.ctx, request, admission.Census{}))
				return w.Acked(w.settle("orders"), 0).TS
			}
			old := newWorld(t)
			consume(old, span("a", "z"))
			w := old.withNewEtcd()
			want := consume(w, followed)
			check(t, w.Delete(w.ctx, "orders"))
			if exported := old.Acked(old.settle("orders"), 0).TS; name == "none" {
				want = exported
			}
			w.importOrders(old)
			wantPosition(t, w.Acked(w.Cached("orders"), 0), want)
		})
	}
}

func TestAReplayElsewhereCountsFromWhenItsConsumerCame(t *testing.T) {
	for how, goOn := range map[string]func(old *world) *Catalog{
		"an import": func(old *world) *Catalog {
			next := old.withNewEtcd()
			next.importOrders(old)
			return next.Catalog
		},
		"a restore of etcd": func(old *world) *Catalog {
			backup := old.backUpVolume()
			old.create("later", 1, span("a", "z"))
			old.awaitTestimony()
			restored := old.openOn(backup)
			if restored.meta.RestoredTs == 0 {
				old.t.Fatal("the restore went unnoticed")
			}
			return restored
		},
	} {
		for name, cameLast := range map[string]bool{"after the last position here": true, "before it, as another does": false} {
			t.Run(how+", "+name, func(t *testing.T) {
				old, request := newWorld(t), spec("orders", 1, span("a", "z"))
				request.Options.Start = fairfeedv1.SubscriptionSpec_NOW
				must(old.Create(old.ctx, request, admission.Census{}))
				old.arrive()
				want, w := old.entry("orders").progress[0].TS, old.withNewEtcd()
				w.importOrders(old)
				if cameLast {
					old.settle("orders")
				}
				sub := must(w.TakeOver(w.ctx, "orders", 0, nil))
				eventually(func() bool { return w.toldThrough.Load() >= sub.revision })
				if !cameLast {
					want = old.Acked(old.settle("orders"), 0).TS
				}
				next := goOn(old)
				wantPosition(t, next.Acked(next.Cached("orders"), 0), want)
			})
		}
	}
}

func TestAChangeBeforeTheResumeHidesNoReplayElsewhere(t *testing.T) {
	w := newWorld(t)
	w.createSink("orders", fairfeedv1.SubscriptionSpec_NOW, span("a", "z"))
	w.bindHere("orders")
	want := w.Acked(w.settle("orders"), 0).TS
	replaying, back := w.beginMove()
	replaying.awaitServed("orders")
	replaying.awaitReach("orders")
	w.change(Change{Name: "orders", Add: keys.Set{span("0", "9")}, ChangesOnly: true})
	wantPosition(t, back().Acked(w.Cached("orders"), 0), want)
}
