package catalog

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/filter"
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

const (
	unseenNone     = fairfeedv1.UnseenRows_UNSEEN_ROWS_NONE
	unseenPending  = fairfeedv1.UnseenRows_UNSEEN_ROWS_PENDING
	unseenScanning = fairfeedv1.UnseenRows_UNSEEN_ROWS_SCANNING
	unseenGone     = fairfeedv1.UnseenRows_UNSEEN_ROWS_GONE

	orEvents = "add readers=events to the sink's URI if no reader keeps a copy of the rows"
)

// unseenRows works the state out for a head that an earlier release has written, and notices the end of a scan.
func (e Standing) unseenRows() fairfeedv1.UnseenRows {
	head := e.head
	atStart := func(p PartProgress) bool { return p.TS == head.StartTs }
	switch stored := head.UnseenRows; {
	case stored == unseenScanning && !slices.ContainsFunc(e.Progress, func(p PartProgress) bool { return atStart(p) && len(p.Owed) > 0 }):
		return unseenNone
	case stored != fairfeedv1.UnseenRows_UNSEEN_ROWS_UNSPECIFIED:
		return stored
	case head.Departure.GetSkipped() && slices.ContainsFunc(e.Progress, func(p PartProgress) bool { return atStart(p) && !p.Acknowledged() }):
		return unseenSince(head.Departure, head)
	}
	return impliedUnseen(e.SkippedRows(), e.WantsRows())
}

// UnseenRemedy says what the operator can do if the readers of sub's sink may have unseen rows, and is otherwise empty.
func (c *Catalog) UnseenRemedy(sub *Subscription) string {
	e := c.withProgress(sub)
	if state := e.unseenRows(); !sub.SinkKind().NeedsEveryRow() || state == unseenNone || state == unseenScanning {
		return ""
	}
	return e.unseenRemedy()
}

func (e Standing) unseenRemedy() string {
	ts := e.Progress.Slowest().TS
	switch state := e.unseenRows(); {
	case state == unseenScanning && e.Failure == "":
		return "wait until its snapshot is delivered, or " + orEvents
	case state == unseenPending && e.Failure == "" && e.scanFindsAll(ts):
		return fmt.Sprintf("send every row once with `fairfeed subscription seek %s --to %d --snapshot`, or %s", e.Name, ts, orEvents)
	}
	return "give the sink new topics with `update --sink URI --snapshot` and build the copies from those, or " + orEvents
}

// scanFindsAll reports whether an exact snapshot at ts, and the changes above it, have every row that e's readers hold.
func (e Standing) scanFindsAll(ts uint64) bool {
	took, _ := e.rulesSince(e.Progress.oldestEdition())
	rolls := len(e.shape.editions.rescannedAfter(ts).Intersect(e.Ranges)) > 0
	return ts <= e.Progress.Slowest().TS && !took && !rolls && len(e.owedClears().clear) == 0
}

func (e Standing) errUnseen() error {
	return refused("the readers of subscription %q may have rows that its topics have not had, and after that request its sink "+
		"could never delete them; first %s", e.Name, e.unseenRemedy())
}

func errNoScan(scan string) error {
	return refused("a Kafka sink can delete only the rows that it has written, so a topic whose readers keep copies must get "+
		"every row once. Either %s, or %s", scan, orEvents)
}

// unseenAtCreate takes a snapshot as of a given time to be for readers who have come that far by another way.
func unseenAtCreate(head *catalogv1.Head) (fairfeedv1.UnseenRows, error) {
	switch {
	case !head.Snapshot && sinkKindOf(head).NeedsEveryRow():
		return 0, errNoScan("add --snapshot to send the rows as of the start, as inserts")
	case !head.Snapshot:
		return unseenPending, nil
	case head.Spec.StartTs != 0:
		return unseenScanning, nil
	}
	return unseenNone, nil
}

// unseenAfter takes the new generation's head.
func (s seek) unseenAfter(e Standing, head *catalogv1.Head) (fairfeedv1.UnseenRows, error) {
	state, needed := e.unseenRows(), sinkKindOf(head).NeedsEveryRow()
	whole := s.snapshot && len(s.unscannedKeys(e.Subscription).Intersect(e.Ranges)) == 0
	switch {
	case s.move != nil && !whole && needed:
		return 0, errNoScan("give --snapshot, in place of any --changes-only, to send the rows as of the position, as inserts")
	case s.move != nil && !whole:
		return unseenPending, nil
	case s.move != nil && s.move.EveryRow && !s.rolling:
		return unseenScanning, nil
	case s.move != nil, state == unseenNone:
		return unseenNone, nil
	case state != unseenGone && whole && !s.rolling && e.scanFindsAll(s.ts):
		return unseenScanning, nil
	case state != unseenScanning && !s.snapshot && s.ts <= e.Progress.Slowest().TS: // A replay loses nothing.
		return state, nil
	case needed:
		return 0, e.errUnseen()
	case whole: // Its readers have been told to start afresh.
		return unseenNone, nil
	}
	return unseenPending, nil
}

func (change Change) unseenAfter(e Standing, edit edit) (fairfeedv1.UnseenRows, error) {
	state, needed := e.unseenRows(), e.SinkKind().NeedsEveryRow()
	addsTables := change.ListAdds || len(filter.Accepted(change.AddTables)) > 0
	addsUnscanned := len(edit.unscannedAdds) > 0 || addsTables && edit.brings != fairfeedv1.Edit_BRINGS_ALL
	clears := len(edit.clear)+len(edit.rescan) > 0 && !change.ForSink
	if change.OfRules() {
		clears = change.Columns != nil || change.Where != nil || hasRemovedTables(nil, change.AddTables)
	}
	switch {
	case addsUnscanned && needed:
		return 0, errNoScan("give --snapshot, in place of any --changes-only, to send the rows of what is added, as inserts")
	case addsUnscanned:
		return unseenPending, nil
	case clears && needed && state != unseenNone:
		return 0, e.errUnseen()
	}
	return state, nil
}

// NoteAllSeen takes a sink's word that its topics have had every row. It changes nothing if check fails.
func (c *Catalog) NoteAllSeen(ctx context.Context, name string, check func(*Subscription) error) error {
	_, err := c.modify(ctx, name, func(sub *Subscription, head *catalogv1.Head) error {
		head.UnseenRows = unseenNone
		return check(sub)
	})
	return err
}

// impliedUnseen is the state of an export that names none, as an earlier release's does not.
func impliedUnseen(skippedRows, hadSnapshot bool) fairfeedv1.UnseenRows {
	if skippedRows || !hadSnapshot {
		return unseenPending
	}
	return unseenNone
}

func (e Standing) exportedUnseen() fairfeedv1.UnseenRows {
	if state := e.unseenRows(); state != impliedUnseen(e.SkippedRows(), e.WantsRows()) {
		return state
	}
	return fairfeedv1.UnseenRows_UNSEEN_ROWS_UNSPECIFIED
}

func parseUnseen(exported *fairfeedv1.ExportedSubscription, head *catalogv1.Head) (fairfeedv1.UnseenRows, error) {
	left := new(catalogv1.Departure)
	switch _, known := fairfeedv1.UnseenRows_name[int32(exported.UnseenRows)]; {
	case !known || proto.Unmarshal(exported.Departure, left) != nil:
		return 0, invalid("its unseen_rows or its departure is damaged; remove that field")
	case left.Skipped:
		return unseenSince(left, head), nil
	}
	return cmp.Or(exported.UnseenRows, impliedUnseen(head.GetSkippedRows(), wantsRows(head))), nil
}

// unseenSince takes an earlier release's seek that the sink has yet to acknowledge.
func unseenSince(left *catalogv1.Departure, head *catalogv1.Head) fairfeedv1.UnseenRows {
	if left.Ts < head.StartTs {
		return unseenGone
	}
	return unseenPending
}
