package catalog

import (
	"slices"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

func TestKeysAreTakenUnscannedUntilThatIsAcknowledgedOrTheirRowsAreOwed(t *testing.T) {
	w := newWorld(t)
	expect := func(step string, want ...keys.Range) {
		t.Helper()
		if got := must(w.TakenUnscanned(w.ctx, "s", 0, func(*Subscription) error { return nil })); !slices.Equal(got, keys.Set(want)) {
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
