package catalog

import (
	"slices"
	"strings"
	"testing"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog/exports"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

func TestChangesHoldNoPositionPastItsAge(t *testing.T) {
	w := newWorld(t)
	sub := w.consume("orders")
	for _, added := range []keys.Range{span("0", "1"), span("2", "3"), span("4", "5")} {
		w.fake.Advance(DefaultHoldTTL - time.Hour)
		w.change(Change{Name: "orders", Add: keys.Set{added}})
	}
	w.wantPromise(sub, 0)
}

func TestAResumeRenewsTheHoldOfOneThatIsNotPaused(t *testing.T) {
	w := newStillWorld(t)
	w.create("orders", 1, span("a", "z"))
	w.fake.Advance(DefaultHoldTTL / 2)
	must(w.Update(w.ctx, &fairfeedv1.UpdateSubscriptionRequest{Name: "orders", Paused: new(false)}))
	if len(w.returns.at) != 1 {
		t.Error("no renewal waits to be stored")
	}
}

func TestManyPartsWithTheLongestKeysAreChangedAndImportedAtNoCostToAcknowledgements(t *testing.T) {
	w, long := newWorld(t), keys.Prefix([]byte(strings.Repeat("z", 16<<10)))
	w.create("long", subscription.MaxParts-1, long)
	w.change(Change{Name: "long", Parts: subscription.MaxParts})
	if debt := w.budget.positions.debt(); debt > 0 {
		t.Errorf("acknowledgements must wait out %.0f bytes", debt)
	}
	other := w.withNewEtcd()
	if owed := other.Acked(other.importFrom(w)[0], 1).Unscanned; !slices.Equal(owed, keys.Set{long}) {
		t.Errorf("it owes %.40v", owed)
	}
	must(exports.Parse(must(other.Export(w.ctx)), w.fake.ID))
}
