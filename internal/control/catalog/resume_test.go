package catalog

import (
	"slices"
	"testing"
	"time"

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
