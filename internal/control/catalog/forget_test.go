package catalog

import (
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

func TestAReplayToBeforeARecentRescanRepeatsIt(t *testing.T) { replayToBeforeARescan(t, time.Second) }

func TestAReplayToBeforeAnOldRescanRepeatsIt(t *testing.T) { replayToBeforeARescan(t, 30*24*time.Hour) }

func replayToBeforeARescan(t *testing.T, age time.Duration) {
	for name, forget := range map[string]func(*world){
		"a seek": func(w *world) { must(w.Seek(w.ctx, w.Cached("orders"), 0, false, admission.Census{})) },
		"a change": func(w *world) {
			w.change(Change{Name: "orders", Remove: keys.Set{w.Cached("orders").Ranges[1]}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.create("orders", 1, span("a", "m"), span("n", "o"), span("p", "q"))
			before := w.Progress(w.settle("orders"))[0].TS
			w.change(Change{Name: "orders", Rescan: keys.Set{span("c", "f")}})
			w.fake.Advance(age)
			w.settle("orders")
			forget(w)
			sub := must(w.Seek(w.ctx, w.settle("orders"), before, false, admission.Census{}))
			if !must(w.Resume(sub, 0, nil, 0)).At.Unscanned.Contains("d") {
				t.Error("the replay brings the older rows back, and no scan follows it")
			}

			w.fake.Collect(w.Progress(w.settle("orders"))[0].TS)
			forget(w)
			if kept := w.Cached("orders").Shape.Editions.RescannedAfter(0); len(kept) > 0 && age > w.Catalog.pd.Holds.TTL() {
				t.Errorf("no seek can go behind the rescan of %v, and it is still kept", kept)
			}
		})
	}
}

func TestASnapshotFromBeforeARescanBeginsWithAClear(t *testing.T) {
	w := newWorld(t)
	w.create("orders", 1, span("a", "z"))
	before := w.Progress(w.settle("orders"))[0].TS
	w.change(Change{Name: "orders", Rescan: keys.Set{span("c", "f")}})
	must(w.Seek(w.ctx, w.settle("orders"), before, true, admission.Census{}))
	check(t, w.uncleared("b"))
	check(t, w.uncleared("d"))
}
