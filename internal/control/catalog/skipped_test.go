package catalog

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog/exports"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/backend"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/convert"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

func TestSkippedRowsAreRememberedUntilASnapshotOfAll(t *testing.T) {
	var none admission.Census
	for name, c := range map[string]struct {
		step    func(*world, *Subscription) (*Subscription, error)
		skipped bool
	}{
		"a seek forward": {func(w *world, s *Subscription) (*Subscription, error) {
			return w.Seek(w.ctx, s, 0, false, none)
		}, true},
		"a seek back": {func(w *world, s *Subscription) (*Subscription, error) {
			return w.Seek(w.ctx, s, s.StartTS, false, none)
		}, false},
		"a bare move": {func(w *world, s *Subscription) (*Subscription, error) {
			return w.MoveSink(w.ctx, s, Move{URI: topicURI + "2"}, false, false, none)
		}, true},
		"a full move": {func(w *world, s *Subscription) (*Subscription, error) {
			return w.MoveSink(w.ctx, s, Move{URI: topicURI + "2"}, true, true, none)
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.createSink("s", fairfeedv1.SubscriptionSpec_ROLLING, span("a", "z"))
			sub := w.settle("s")
			w.fake.Advance(time.Second)
			if sub = must(c.step(w, sub)); sub.SkippedRows() != c.skipped {
				t.Errorf("SkippedRows is %t", !c.skipped)
			}
			if sub = must(w.Seek(w.ctx, sub, sub.StartTS, false, none)); sub.SkippedRows() != c.skipped {
				t.Errorf("after a seek to the same time, SkippedRows is %t", !c.skipped)
			}
			if must(w.SeekRolling(w.ctx, sub, 0, none)).SkippedRows() {
				t.Error("rows are skipped after a snapshot")
			}
		})
	}
}

const plainTable = "postgres://db/shop?table=s"

func (w *world) createTable() {
	request := spec("s", 1, span("a", "z"))
	request.Options.Start, request.Options.Sink = fairfeedv1.SubscriptionSpec_ROLLING, plainTable
	must(w.Create(w.ctx, request, admission.Census{}))
	w.settle("s")
}

// Whatever that release left out, by a seek, a pass or a dead letter, its record may look like this one.
func TestACopyOfAReleaseThatKeptNoRecordIsWholeOnlyAfterASnapshot(t *testing.T) {
	w := newWorld(t)
	w.createTable()
	export := must(w.Export(w.ctx))
	export.FormatVersion, export.Subscriptions[0].Epoch = 2, 0
	if !must(exports.Parse(export, w.fake.ID))[0].Exported.Head.GetSkippedRows() {
		t.Error("its export is whole")
	}
	w.forgetSkippedRows(w.Cached("s"))
	must(w.SinkState.SetSink(w.ctx, must(w.Refresh(w.ctx, "s")), plainTable))
	sub := w.change(Change{Name: "s", Add: keys.Set{span("0", "1")}})
	if !sub.SkippedRows() {
		t.Error("it is whole after the upgrade")
	}
	if must(w.SeekRolling(w.ctx, sub, 0, admission.Census{})).SkippedRows() {
		t.Error("it is not whole after a snapshot")
	}
}

// forgetSkippedRows stores sub as a release did that kept no such record.
func (w *world) forgetSkippedRows(sub *Subscription) {
	head := proto.CloneOf(sub.Head)
	head.SkippedRows = nil
	must(w.etcd.Put(w.ctx, backend.HeadKey(sub.Name), string(convert.Bytes(head))))
}

// That release carries the record through its change, as a field that it does not know.
func TestKeysThatAnEarlierReleaseAddsWithNoRowsOutweighTheRecord(t *testing.T) {
	w := newWorld(t)
	w.createTable()
	head := proto.CloneOf(w.change(Change{Name: "s", Add: keys.Set{span("0", "1")}, ChangesOnly: true}).Head)
	head.SkippedRows = new(false)
	must(w.etcd.Put(w.ctx, backend.HeadKey("s"), string(convert.Bytes(head))))
	sub := must(w.Refresh(w.ctx, "s"))
	if !sub.SkippedRows() {
		t.Error("it lacks the rows of the added keys, and is whole")
	}
	if must(w.SeekRolling(w.ctx, sub, 0, admission.Census{})).SkippedRows() {
		t.Error("it is not whole after a snapshot")
	}
}
