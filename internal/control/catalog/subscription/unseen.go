package subscription

import (
	"fmt"
	"slices"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/fail"
)

// A Kafka sink whose readers take no notices deletes rows one by one, and finds them by reading its topics back. So
// those topics must have had every row that the readers hold. A row that readers hold and a topic lacks is unseen.
//
// No request gives such a sink unseen rows. One that has them, from an earlier release, gets rid of them by an exact
// snapshot as of a time that its readers have reached: each of their rows is in that, or comes as a later change.
// Until that snapshot is delivered, requests that would pass over a row's last trace in the store are refused.
//
//	PENDING  --exact snapshot at or before the position-->  SCANNING  --delivered-->  NONE
//	PENDING  --the sink's register shows none-->  NONE
//	any      --a move with a snapshot-->  NONE, or SCANNING if the readers follow

// The states, and a remedy for all.
const (
	UnseenNone     = fairfeedv1.UnseenRows_UNSEEN_ROWS_NONE
	UnseenPending  = fairfeedv1.UnseenRows_UNSEEN_ROWS_PENDING
	UnseenScanning = fairfeedv1.UnseenRows_UNSEEN_ROWS_SCANNING
	UnseenGone     = fairfeedv1.UnseenRows_UNSEEN_ROWS_GONE

	OrEvents = "add readers=events to the sink's URI if no reader keeps a copy of the rows"
)

// UnseenRows works the state out for a head that an earlier release has written, and notices the end of a scan.
func (e Standing) UnseenRows() fairfeedv1.UnseenRows {
	head := e.Head
	atStart := func(p PartProgress) bool { return p.TS == head.StartTs }
	switch stored := head.UnseenRows; {
	case stored == UnseenScanning && !slices.ContainsFunc(e.Progress, func(p PartProgress) bool { return atStart(p) && len(p.Owed) > 0 }):
		return UnseenNone
	case stored != fairfeedv1.UnseenRows_UNSEEN_ROWS_UNSPECIFIED:
		return stored
	case head.Departure.GetSkipped() && slices.ContainsFunc(e.Progress, func(p PartProgress) bool { return atStart(p) && !p.Acknowledged() }):
		return UnseenSince(head.Departure, head)
	}
	return ImpliedUnseen(e.SkippedRows(), e.WantsRows())
}

// UnseenRemedy says what the operator can do if the readers of e's sink may have unseen rows, and is otherwise empty.
func (e Standing) UnseenRemedy() string {
	if state := e.UnseenRows(); !e.SinkKind().NeedsEveryRow() || state == UnseenNone || state == UnseenScanning {
		return ""
	}
	return e.remedy()
}

func (e Standing) remedy() string {
	ts := e.Progress.Slowest().TS
	switch state := e.UnseenRows(); {
	case state == UnseenScanning && e.Failure == "":
		return "wait until its snapshot is delivered, or " + OrEvents
	case state == UnseenPending && e.Failure == "" && e.ScanFindsAll(ts):
		return fmt.Sprintf("send every row once with `fairfeed subscription seek %s --to %d --snapshot`, or %s", e.Name, ts, OrEvents)
	}
	return "give the sink new topics with `update --sink URI --snapshot` and build the copies from those, or " + OrEvents
}

// ScanFindsAll reports whether an exact snapshot at ts, and the changes above it, have every row that e's readers hold.
func (e Standing) ScanFindsAll(ts uint64) bool {
	took, _ := e.RulesSince(e.Progress.OldestEdition())
	rolls := len(e.Shape.Editions.RescannedAfter(ts).Intersect(e.Ranges)) > 0
	return ts <= e.Progress.Slowest().TS && !took && !rolls && len(e.OwedClears().Clear) == 0
}

func (e Standing) ErrUnseen() error {
	return fail.Refused("the readers of subscription %q may have rows that its topics have not had, and after that request its sink "+
		"could never delete them; first %s", e.Name, e.remedy())
}

// ImpliedUnseen is the state of an export that names none, as an earlier release's does not.
func ImpliedUnseen(skippedRows, hadSnapshot bool) fairfeedv1.UnseenRows {
	if skippedRows || !hadSnapshot {
		return UnseenPending
	}
	return UnseenNone
}

// UnseenSince takes an earlier release's seek that the sink has yet to acknowledge.
func UnseenSince(left *catalogv1.Departure, head *catalogv1.Head) fairfeedv1.UnseenRows {
	if left.Ts < head.StartTs {
		return UnseenGone
	}
	return UnseenPending
}
