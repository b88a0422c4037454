package catalog

import (
	"context"
	"errors"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
)

func anyOwner(*Subscription) error { return nil }

func (w sinkWorld) bind(place string) {
	must(w.SinkState.BindSink(w.ctx, "orders", &fairfeedv1.SinkIdentity{Place: place}, anyOwner))
}

func (w sinkWorld) reserve(through uint64) (release func(context.Context, uint64)) {
	return must(w.SinkState.ReserveMarkers(w.ctx, "orders", 1, through, anyOwner))
}

func (w sinkWorld) wantCeiling(want uint64) {
	w.t.Helper()
	if dues := must(w.SinkState.Dues(w.ctx, w.sub())); dues[0].Ceiling != 0 || dues[1].Ceiling != want || dues[1].Sequence != 0 {
		w.t.Errorf("the dues are %+v, want a ceiling of %d", dues, want)
	}
}

func TestAReservationOutlastsAllButItsPlace(t *testing.T) {
	w := newSinkWorld(t)
	w.bind("a folder")
	w.reserve(16)
	must(w.SeekRolling(w.ctx, w.sub(), 0, admission.Census{}))
	w.wantCeiling(16)
	w.reimport(false)
	w.wantCeiling(16)
	must(w.MoveSink(w.ctx, w.sub(), Move{URI: "file:other"}, false, false, admission.Census{}))
	w.bind("another")
	w.wantCeiling(0)
}

func TestAReplicasStepsAreNoFileSinksMarkers(t *testing.T) {
	w := newShopWorld(t, fairfeedv1.SubscriptionSpec_NOW, "mysql://db/")
	must(w.SinkState.ReserveMarkers(w.ctx, "shop", 0, 1<<58, anyOwner))
	if dues := must(w.SinkState.Dues(w.ctx, w.Cached("shop"))); dues[0].Ceiling != 1<<58 {
		t.Errorf("the replica is due %+v", dues)
	}
	must(w.MoveSink(w.ctx, w.Cached("shop"), Move{URI: "file:shop"}, false, false, admission.Census{}))
	if dues := must(w.SinkState.Dues(w.ctx, w.Cached("shop"))); dues[0].Ceiling != 0 {
		t.Errorf("the folder is due %+v", dues)
	}
}

func TestAFormerOwnerLowersNoReservationOfItsSuccessors(t *testing.T) {
	w := newSinkWorld(t)
	w.bind("a folder")
	late, release := w.reserve(16), w.reserve(16)
	late(w.ctx, 3)
	w.wantCeiling(16)
	release(w.ctx, 7)
	w.wantCeiling(7)

	session := w.sub().Parts[1].Session
	_, err := w.SinkState.ReserveMarkers(w.ctx, "orders", 1, 23, func(sub *Subscription) error {
		if !sub.IsCurrent(1, session) {
			return errors.New("it has another owner")
		}
		must(w.TakeOverSink(w.ctx, "orders", 1, anyOwner))
		w.reserve(40)
		return nil
	})
	if w.wantCeiling(40); err == nil {
		t.Error("a former owner has reserved numbers")
	}
}
