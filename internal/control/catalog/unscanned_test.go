package catalog

import (
	"slices"
	"testing"

	"google.golang.org/grpc/codes"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

func TestKeysAreTakenUnscannedUntilThatIsAcknowledgedOrTheirRowsAreOwed(t *testing.T) {
	w := newWorld(t)
	expect := func(step string, want ...keys.Range) {
		t.Helper()
		if got := must(w.SinkState.TakenUnscanned(w.ctx, "s", 0, func(*Subscription) error { return nil })); !slices.Equal(got, keys.Set(want)) {
			t.Errorf("%s: the keys are %v, want %v", step, got, want)
		}
	}
	w.createSink("s", fairfeedv1.SubscriptionSpec_ROLLING, span("a", "b"))
	expect("a snapshot")
	w.change(Change{Name: "s", Add: keys.Set{span("c", "d")}, ChangesOnly: true})
	expect("an add during it", span("c", "d"))
	w.settle("s")
	expect("its acknowledgement")
	w.change(Change{Name: "s", Add: keys.Set{span("e", "g")}, ChangesOnly: true})
	w.change(Change{Name: "s", Add: keys.Set{span("h", "i")}})
	expect("two adds", span("e", "g"))
	sub := w.change(Change{Name: "s", Rescan: keys.Set{span("f", "g")}})
	expect("a rescan", span("e", "f"))
	sub = must(w.Seek(w.ctx, sub, 0, false, admission.Census{}))
	expect("a seek", span("a", "b"), span("c", "d"), span("e", "f"))
	must(w.SeekRolling(w.ctx, sub, 0, admission.Census{}))
	expect("a seek with a snapshot")
}

func TestNoDefaultSendsOldRowsToASubscriptionThatBeganWithoutThem(t *testing.T) {
	asked, more := keys.Set{span("a", "c")}, keys.Set{span("x", "z")}
	for name, step := range map[string]func(*world){
		"more parts": func(w *world) { w.change(Change{Name: "s", Parts: 3}) },
		"more keys":  func(w *world) { w.change(Change{Name: "s", Add: more}) },
		"a move": func(w *world) {
			must(w.MoveSink(w.ctx, w.Cached("s"), Move{URI: topicURI + "2"}, w.Cached("s").WantsRows(), true, admission.Census{}))
		},
		"a seek, an import and more parts": func(w *world) {
			must(w.Seek(w.ctx, w.Cached("s"), 0, false, admission.Census{}))
			must(w.SinkState.SetSink(w.ctx, w.Cached("s"), ""))
			export := must(w.Export(w.ctx))
			check(w.t, w.Delete(w.ctx, "s"))
			must(w.SinkState.SetSink(w.ctx, must(w.Import(w.ctx, export, noCensus))[0], topicURI))
			w.change(Change{Name: "s", Parts: 3})
		},
	} {
		for history, rescan := range map[string]keys.Set{"no scan": nil, "a rescan of some keys": asked} {
			t.Run(name+" after "+history, func(t *testing.T) {
				w := newWorld(t)
				if w.createSink("s", fairfeedv1.SubscriptionSpec_NOW, span("a", "m")); rescan != nil {
					w.change(Change{Name: "s", Rescan: rescan})
				}
				w.settle("s")
				step(w)
				sub := w.Cached("s")
				if old := must(w.Resume(sub, 0, nil, 0)).At.Unscanned.Intersect(sub.Ranges).Subtract(rescan); len(old) > 0 || !sub.SkippedRows() {
					t.Errorf("it scans %v, and lacks rows: %t", old, sub.SkippedRows())
				}
			})
		}
	}
}

func TestAChangeScansOnceRowsAreAskedFor(t *testing.T) {
	w, first, second := newWorld(t), keys.Set{span("p", "q")}, keys.Set{span("x", "z")}
	scanned := func(sub *Subscription) keys.Set {
		return must(w.Resume(sub, 0, nil, 0)).At.Unscanned.Intersect(sub.Ranges)
	}
	w.createSink("s", fairfeedv1.SubscriptionSpec_NOW, span("a", "m"))
	if got := scanned(w.change(Change{Name: "s", Add: first, Snapshot: true})); !slices.Equal(got, first) {
		t.Errorf("a change with a snapshot scans %v", got)
	}
	must(w.SeekRolling(w.ctx, w.settle("s"), 0, admission.Census{}))
	w.settle("s")
	if got := scanned(w.change(Change{Name: "s", Add: second})); !slices.Equal(got, second) {
		t.Errorf("after a seek with a snapshot, a change scans %v", got)
	}
}

func TestWhatCannotGoWithoutOldRowsIsRefused(t *testing.T) {
	w, request, some := newWorld(t), spec("s", 2, span("a", "m")), keys.Set{span("a", "c")}
	request.Options.Start = fairfeedv1.SubscriptionSpec_NOW
	must(w.Create(w.ctx, request, admission.Census{}))
	w.settle("s")
	_, err := w.Change(w.ctx, Change{Name: "s", Parts: 3}, noCensus)
	catalogtest.WantError(t, err, codes.FailedPrecondition, "--changes-only")

	w.change(Change{Name: "s", Remove: some})
	sub := w.change(Change{Name: "s", Add: some})
	_, err = w.Change(w.ctx, Change{Name: "s", Parts: 3, ChangesOnly: true}, noCensus)
	catalogtest.WantError(t, err, codes.FailedPrecondition, "acknowledge first")
	_, err = w.Seek(w.ctx, sub, 0, false, admission.Census{})
	catalogtest.WantError(t, err, codes.FailedPrecondition, "acknowledge first")

	w.settle("s")
	w.change(Change{Name: "s", Parts: 3, ChangesOnly: true})
	w.wantDuties("s", nil, nil)
}

func TestASnapshotFromBeforeAChangeOfPartsIsExactIfNobodyAskedForARescan(t *testing.T) {
	w, some := newWorld(t), keys.Set{span("a", "c")}
	w.create("s", 1, span("a", "m"))
	w.settle("s")
	w.change(Change{Name: "s", Remove: some})
	w.change(Change{Name: "s", Add: some, ChangesOnly: true})
	before := must(w.Now(w.ctx))
	if must(w.Seek(w.ctx, w.change(Change{Name: "s", Parts: 3}), before, true, admission.Census{})).Rolling {
		t.Error("the snapshot is a rolling one")
	}
}
