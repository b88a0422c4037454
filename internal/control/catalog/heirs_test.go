package catalog

import (
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

func TestKeysThatOneSinkClearsAreSentAgainByAnotherAtItsPlace(t *testing.T) {
	w, handed := newWorld(t), keys.Set{span("m", "n")}
	for name, place := range map[string]string{"giver": "here", "heir": "here", "stranger": "there"} {
		w.createSink(name, fairfeedv1.SubscriptionSpec_ROLLING, span("a", "b"), handed[0])
		must(w.BindSink(w.ctx, name, &fairfeedv1.SinkIdentity{Place: place}, func(*Subscription) error { return nil }))
		w.settle(name)
	}
	giver := w.change(Change{Name: "giver", Remove: handed})
	check(t, w.RefillHeirs(must(w.IfEpoch(w.ctx, "giver", &giver.Epoch)), giver, noCensus))
	heir := w.Cached("heir")
	if owed := w.OwedAt(heir, 0); heir.Epoch < giver.Epoch || !owed.Contains("m") || owed.Contains("a") {
		t.Errorf("the heir has epoch %d against %d, and is owed %v", heir.Epoch, giver.Epoch, owed)
	}

	w.settle("giver")
	check(t, w.RefillHeirs(w.ctx, w.change(Change{Name: "giver", Add: keys.Set{span("x", "z")}}), noCensus))
	if w.Cached("heir").Epoch != heir.Epoch || w.Cached("stranger").Edition != 0 {
		t.Error("there was a needless rescan")
	}
}
