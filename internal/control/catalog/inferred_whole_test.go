package catalog

import (
	"errors"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// storeAsWhole stores sub as if 9d9df55 had made it, and 9638e84 had then recorded it as whole.
func (w *world) storeAsWhole(sub *Subscription) *Subscription {
	head := proto.CloneOf(sub.head)
	head.SkippedRows, head.NoEmptyValues, head.SkipsChecked = new(false), false, false
	must(w.etcd.Put(w.ctx, headKey(sub.Name), string(marshal(head))))
	return must(w.Refresh(w.ctx, sub.Name))
}

func TestACopyThatAReleaseWronglyRecordedAsWholeIsNot(t *testing.T) {
	w := newWorld(t)
	w.createTable()
	w.meta.FormerIds = []uint64{w.Cached("s").ID + 1}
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
	w := newWorld(t)
	w.createTable()
	w.fake.Advance(time.Second)
	must(w.Seek(w.ctx, w.Cached("s"), 0, false, admission.Census{}))
	exported := must(w.Export(w.ctx)).Subscriptions[0]
	exported.SkippedRows = false
	var wrong error
	if !must(parseExported(exported)).head.GetSkippedRows() {
		wrong = errors.New("it has skipped changes, and is whole")
	}
	testtool.KnownIssue(t, "upgraded-table-without-snapshot-reads-whole", wrong)
}
