package catalog

import (
	"slices"
	"testing"
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

func TestAWidenedPositionClearsNoKeyThatTheAcknowledgedOneDoesNotOwe(t *testing.T) {
	w := newWorld(t)
	must(w.SeekRolling(w.ctx, w.consume("orders"), 0, admission.Census{}))
	w.settle("orders")
	rescanned := keys.Set{span("a", "c"), span("x", "z")}
	sub := w.change(Change{Name: "orders", Rescan: rescanned})
	from := position.Position{TS: w.fake.Advance(time.Second), Unscanned: keys.Set{span("a", "z")}, Widened: true}
	wantCleared := func(current *Subscription, want keys.Set) {
		t.Helper()
		start := must(w.Resume(current, 0, &from, sub.Edition))
		if want := current.Parts[0].Territory.Intersect(want); !slices.Equal(start.Clear.Bounds(), want.Bounds()) || len(rescanned.Subtract(start.At.Unscanned)) > 0 {
			t.Errorf("from %+v it clears %v, and scans %v", from, start.Clear, start.At.Unscanned)
		}
	}
	wantCleared(sub, rescanned)
	from.Cleared = true
	wantCleared(sub, nil)

	later := w.change(Change{Name: "orders", Rescan: keys.Set{span("k", "l")}})
	from.TS = w.fake.Advance(time.Second)
	wantCleared(later, keys.Set{span("k", "l")})
}

func TestAWidenedPositionClearsNoKeyThatALateAcknowledgementPaysOff(t *testing.T) {
	w := newWorld(t)
	w.consume("orders")
	w.settle("orders")
	first := w.change(Change{Name: "orders", Rescan: keys.Set{span("k", "l")}})
	late := token(first, 0, w.fake.Advance(time.Second))
	sub := w.change(Change{Name: "orders", Rescan: keys.Set{span("a", "c"), span("x", "z")}})
	replaying := &pullerv1.Plan{Position: late, ReplanTs: sub.Edition}
	from := position.Position{TS: w.fake.Advance(time.Second), Unscanned: keys.Set{span("a", "z")}}
	for range 2 { // The replay is cut off once.
		replaying.Position = must(position.Encode(reader(sub, 0), from.WidenedIn(replaying)))
	}
	_, from, err := position.Decode(replaying.Position)
	check(t, err)
	cleared := must(w.Resume(sub, 0, &from, sub.Edition)).Clear.Bounds()
	check(t, w.Ack(w.ctx, "orders", late))

	if owed := must(w.Resume(sub, 0, nil, 0)).At.Unscanned; len(cleared.Subtract(owed)) > 0 || !cleared.Contains("a") || !cleared.Contains("x") {
		t.Errorf("it cleared %v, and the acknowledged position owes %v", cleared, owed)
	}
}

func TestAWidenedPositionFromABackupClearsWhatOnlyItOwes(t *testing.T) {
	w, rescanned := newWorld(t), keys.Set{span("a", "c"), span("x", "z")}
	w.consume("orders")
	backup := token(w.settle("orders"), 0, w.fake.Advance(time.Second))
	w.change(Change{Name: "orders", Rescan: rescanned})
	sub := w.settle("orders")
	from := position.Position{TS: w.fake.Advance(time.Second), Unscanned: keys.Set{span("a", "z")}}
	from = from.WidenedIn(&pullerv1.Plan{Position: backup, ReplanTs: sub.Edition})
	if cleared := must(w.Resume(sub, 0, &from, sub.Edition)).Clear.Bounds(); !slices.Equal(cleared, rescanned) {
		t.Errorf("it clears %v", cleared)
	}
}
