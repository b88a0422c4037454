package catalog

import (
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

func TestARescanLeavesTheFirstClearOfASnapshotWhole(t *testing.T) {
	w := newWorld(t)
	w.createSink("orders", fairfeedv1.SubscriptionSpec_ROLLING, span("a", "z"))
	sub := must(w.SeekRolling(w.ctx, w.settle("orders"), 0, admission.Census{}))
	w.change(Change{Name: "orders", Rescan: keys.Set{span("c", "f")}})
	w.wantDuties("orders", sub.Ranges, sub.Ranges)
}
