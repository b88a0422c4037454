package catalog

import (
	"testing"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog/exports"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/backend"
	"github.com/fairfeed/fairfeed/internal/control/catalog/ownership"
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
	must(w.etcd.Delete(w.ctx, backend.TombstoneKey("events")))
	must(w.Import(w.ctx, earlier, noCensus))
	return later, replayFrom
}

func (w *world) startEvents() {
	must(w.TakeOverSink(w.ctx, "events", 0, func(*Subscription) error { return nil }))
}

func TestAnImportDoesNotCutAReplayShort(t *testing.T) {
	pause := func(w *world) {
		must(w.Update(w.ctx, &fairfeedv1.UpdateSubscriptionRequest{Name: "events", Paused: new(true)}))
	}
	seek := func(w *world) { must(w.Seek(w.ctx, w.Cached("events"), 0, false, admission.Census{})) }
	for name, test := range map[string]struct {
		between, replay func(*world)
	}{
		"of the same generation": {pause, (*world).startEvents},
		"of a later generation":  {seek, (*world).startEvents},
		"after a delete":         {pause, func(w *world) { w.startEvents(); check(w.t, w.Delete(w.ctx, "events")) }},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			later, want := w.exportTwice(func() { test.between(w) })
			test.replay(w)
			sub := must(w.Import(w.ctx, later, noCensus))[0]
			wantPosition(t, w.Acked(sub, 0), want)

			// Its own export is valid, and the next import forgets nothing.
			must(exports.Parse(must(w.Export(w.ctx)), w.fake.ID))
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

func TestAClaimGoesOnFromTheLowestReplayElsewhere(t *testing.T) {
	for name, then := range map[string]func(*world){
		"nothing": func(*world) {},
		"many seeks": func(w *world) {
			for range 2 * ownership.MaxReplays {
				must(w.Seek(w.ctx, w.Cached("events"), 0, false, admission.Census{}))
			}
		},
		"a namesake": func(w *world) {
			check(w.t, w.Delete(w.ctx, "events"))
			w.createSink("events", fairfeedv1.SubscriptionSpec_NOW, span("a", "z"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.createSink("events", fairfeedv1.SubscriptionSpec_NOW, span("a", "z"))
			want, other := w.Acked(w.settle("events"), 0).TS, w.withNewEtcd()
			export := must(w.Export(w.ctx))
			w.settle("events")
			must(other.Import(w.ctx, export, noCensus))
			then(other)
			wantPosition(t, w.Acked(w.claim("events"), 0), want)
		})
	}
}

func TestAnExportOfChangesGetsRowsIfItsCopyHasHadSomeSince(t *testing.T) {
	w := newWorld(t)
	sub := w.createSink("events", fairfeedv1.SubscriptionSpec_NOW, span("a", "z"))
	export := must(w.Export(w.ctx))
	sub = must(w.SeekRolling(w.ctx, sub, 0, admission.Census{}))
	lost := w.withNewEtcd()
	must(lost.Import(w.ctx, export, noCensus))
	lost.wantGoesOn("events", sub.Epoch, true)
}

// addUnscanned returns the edition that adds keys to "events" for their changes only.
func (w *world) addUnscanned() uint64 {
	return w.change(Change{Name: "events", Add: keys.Set{span("0", "9")}, ChangesOnly: true}).Edition
}

func TestALaterExportReplaysTheKeysThatAnEarlierOnesImportCleared(t *testing.T) {
	for name, historyIsGone := range map[string]bool{"from its start": false, "or sends rows": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			start := w.createSink("events", fairfeedv1.SubscriptionSpec_NOW, span("a", "z")).StartTS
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
			if at := w.Acked(sub, 0); historyIsGone != at.Unscanned.Contains("5") || !historyIsGone && at.TS != start {
				t.Errorf("the keys were added at %d, and it goes on from %v", added, at)
			}
		})
	}
}
