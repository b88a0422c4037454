package catalog

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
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
	from := position.Position{TS: w.fake.Advance(time.Second), Unscanned: keys.Set{span("a", "z")}, Widened: true}
	replanned := must(w.Resume(sub, 0, &from, sub.Edition))
	check(t, w.Ack(w.ctx, "orders", late))

	var wrong error
	if afterCrash := must(w.Resume(sub, 0, nil, 0)); replanned.Clear.Bounds().Contains("k") && !afterCrash.At.Unscanned.Contains("k") {
		wrong = errors.New("k was cleared, and the acknowledged position does not owe its rows")
	}
	testtool.KnownIssue(t, "late-ack-drops-cleared-keys", wrong)
}
