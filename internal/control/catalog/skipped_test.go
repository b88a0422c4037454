package catalog

import (
	"errors"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

func TestSkippedRowsAreRememberedUntilASnapshotOfAll(t *testing.T) {
	var none admission.Census
	for name, c := range map[string]struct {
		step    func(*world, *Subscription) (*Subscription, error)
		skipped bool
	}{
		"a seek forward": {func(w *world, s *Subscription) (*Subscription, error) { return w.Seek(w.ctx, s, 0, false, none) }, true},
		"a seek back": {func(w *world, s *Subscription) (*Subscription, error) {
			return w.Seek(w.ctx, s, s.StartTS, false, none)
		}, false},
		"a bare move": {func(w *world, s *Subscription) (*Subscription, error) {
			return w.MoveSink(w.ctx, s, hook+"2", false, false, none)
		}, true},
		"a full move": {func(w *world, s *Subscription) (*Subscription, error) {
			return w.MoveSink(w.ctx, s, hook+"2", true, true, none)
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

func TestAnEarlierReleasesScanOfAddedKeysLeavesRowsSkipped(t *testing.T) {
	w := newWorld(t)
	request := spec("s", 1, span("a", "b"))
	request.Options.Start = fairfeedv1.SubscriptionSpec_NOW
	must(w.Create(w.ctx, request, admission.Census{}))
	head := proto.CloneOf(w.change(Change{Name: "s", Add: keys.Set{span("c", "d")}}).head)
	head.SkippedRows = false // which that release did not record
	must(w.etcd.Put(w.ctx, headKey("s"), string(marshal(head))))

	upgraded := w.openOn(w.etcd)
	sub := upgraded.Cached("s")
	if !sub.SkippedRows() || !must(upgraded.Export(w.ctx)).Subscriptions[0].SkippedRows {
		t.Error("the first keys' rows count as delivered, here or in an export")
	}
	if must(upgraded.SeekRolling(w.ctx, sub, 0, admission.Census{})).SkippedRows() {
		t.Error("rows are skipped after a snapshot")
	}
}

func TestAnEarlierReleasesExportLeavesRowsSkipped(t *testing.T) {
	w := newWorld(t)
	request := spec("s", 1, span("a", "b"))
	request.Options.Start = fairfeedv1.SubscriptionSpec_NOW
	must(w.Create(w.ctx, request, admission.Census{}))
	w.change(Change{Name: "s", Add: keys.Set{span("c", "d")}})
	export := must(w.Export(w.ctx))
	export.FormatVersion, export.Subscriptions[0].Epoch, export.Subscriptions[0].SkippedRows = 2, 0, false
	for _, export.Current = range []bool{true, false} {
		if skipped := must(w.withNewEtcd().Import(w.ctx, export, noCensus))[0].SkippedRows(); skipped != export.Current {
			t.Errorf("rows are skipped: %t, and sent again: %t", skipped, !export.Current)
		}
	}
}

func TestAnEarlierReleasesSeekWithNoSnapshotLeavesRowsSkipped(t *testing.T) {
	w := newWorld(t)
	request := spec("s", 1, span("a", "b"))
	request.Options.Start = fairfeedv1.SubscriptionSpec_NOW
	must(w.Seek(w.ctx, must(w.Create(w.ctx, request, admission.Census{})), 0, false, admission.Census{}))
	head := proto.CloneOf(w.change(Change{Name: "s", Add: keys.Set{span("c", "d")}}).head)
	head.SkippedRows = false // which that release did not record
	must(w.etcd.Put(w.ctx, headKey("s"), string(marshal(head))))

	var wrong error
	if !w.openOn(w.etcd).Cached("s").SkippedRows() {
		wrong = errors.New("the first keys' rows count as delivered")
	}
	testtool.KnownIssue(t, "upgraded-table-without-snapshot-reads-whole", wrong)
}
