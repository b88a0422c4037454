package catalog

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog/exports"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/backend"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/convert"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// storeAsWhole stores sub as if 9d9df55 had made it, and 9638e84 had then recorded it as whole.
func (w *world) storeAsWhole(sub *Subscription) *Subscription {
	head := proto.CloneOf(sub.Head)
	head.SkippedRows, head.NoEmptyValues, head.SkipsChecked = new(false), false, false
	must(w.etcd.Put(w.ctx, backend.HeadKey(sub.Name), string(convert.Bytes(head))))
	return must(w.Refresh(w.ctx, sub.Name))
}

func TestACopyThatAReleaseWronglyRecordedAsWholeIsNot(t *testing.T) {
	w := newWorld(t)
	w.createTable()
	w.Owner.Meta().FormerIds = []uint64{w.Cached("s").ID + 1}
	w.fake.Advance(time.Second)
	sub := w.storeAsWhole(must(w.Seek(w.ctx, w.Cached("s"), 0, false, admission.Census{})))
	if !sub.SkippedRows() || !must(w.Export(w.ctx)).Subscriptions[0].SkippedRows {
		t.Error("it has skipped changes, and is whole")
	}
	if w.storeAsWhole(must(w.SeekRolling(w.ctx, sub, 0, admission.Census{}))).SkippedRows() {
		t.Error("it is not whole, though that release gave it a snapshot")
	}
	w.change(Change{Name: "s", Add: keys.Set{span("0", "1")}})
	if must(w.Refresh(w.ctx, "s")).SkippedRows() {
		t.Error("a later change has made it doubtful")
	}
}

// An export has the guess in the same field as a true record.
func TestAGuessThatWasExportedIsNotTrusted(t *testing.T) {
	var catalogID uint64
	upgrade := func(w *world) { catalogID = w.fake.Advance(time.Second) }
	move := func(w *world) { w.reimport(must(w.Export(w.ctx))) }
	reload := func(w *world) { must(w.SeekRolling(w.ctx, w.Cached("s"), 0, admission.Census{})) }
	type steps []func(*world)
	for name, c := range map[string]struct {
		steps  steps
		format uint32
		whole  bool
	}{
		"made in its catalog":    {nil, 4, true},
		"older than its catalog": {steps{upgrade}, 4, false},
		"reloaded since":         {steps{upgrade, reload}, 4, true},
		"moved before":           {steps{move}, 4, false},
		"reloaded, then moved":   {steps{reload, move}, 4, false},
		"moved, then reloaded":   {steps{move, reload}, 4, true},
		"moved by this release":  {steps{move}, exports.Version, true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			catalogID = w.Owner.ID()
			w.createTable()
			for _, step := range c.steps {
				w.fake.Advance(time.Second)
				step(w)
			}
			export := must(w.Export(w.ctx))
			export.FormatVersion, export.Subscriptions[0].SkippedRows = c.format, false
			export.CatalogId = catalogID
			w.fake.Advance(time.Second)
			w.reimport(export)
			if whole := !must(w.deaf().Refresh(w.ctx, "s")).SkippedRows(); whole != c.whole {
				t.Errorf("that it is whole is %t", whole)
			}
		})
	}
}

func TestAGuessThatAnEarlierReleaseImportedIsNotTrusted(t *testing.T) {
	w := newWorld(t)
	w.createTable()
	w.fake.Advance(time.Second)
	export := must(w.Export(w.ctx))
	if !w.storeAsWhole(w.reimport(export)).SkippedRows() {
		t.Error("it is whole")
	}
	if w.storeAsWhole(w.reimport(export)).SkippedRows() {
		t.Error("it is not whole, though an outdated import has refilled it")
	}
}
