package catalog

import (
	"errors"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/control/admission"
)

// 9d9df55 skipped the changes and kept no record. 9638e84 then stored its guess, at an update of the sink.
func TestACopyThatAReleaseWronglyRecordedAsWholeIsNot(t *testing.T) {
	w := newWorld(t)
	w.createTable(plainTable)
	w.fake.Advance(time.Second)
	head := proto.CloneOf(must(w.Seek(w.ctx, w.Cached("s"), 0, false, admission.Census{})).head)
	head.SkippedRows = new(false)
	must(w.etcd.Put(w.ctx, headKey("s"), string(marshal(head))))
	var wrong error
	if !must(w.Refresh(w.ctx, "s")).SkippedRows() {
		wrong = errors.New("it has skipped changes, and is whole")
	}
	testtool.KnownIssue(t, "upgraded-table-without-snapshot-reads-whole", wrong)
}
