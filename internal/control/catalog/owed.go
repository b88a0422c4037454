package catalog

import (
	"math"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// What a copy is owed belongs to the copy, which outlives generations, divisions and even its subscription.
// Only an acknowledgement pays it off. A change, a seek, a move, an import and a create all carry it over in one form:
//
//   - Rows that are owed are in the parts' positions, which shape.positionOwing makes.
//   - Clears that are owed are in an edit that the positions have yet to hear of.
//   - A rescan is owed by every position from before its time, so it stays among the edits.
//   - Keys that have left a part are in editions.everCleared, since a restored copy, or that of a
//     part that comes back, may still have them. They are cleared when they are followed again.
//   - A copy that has had a snapshot is owed another whenever it must be rebuilt (wantsRows).
//   - What DDLs and changes of rules ask for is found as a stream opens, or as a seek passes them (definitions.go).

// positionOwing returns a part's position at some edition of s, owing at's rows and whatever the edits add to them.
func (s *shape) positionOwing(part int, at position.Position, edition uint64) PartProgress {
	at = s.editions.advance(at, edition)
	owed := s.parts[part].owedSpans(at.Unscanned, keys.Set{keys.Everything}, s.census)
	return PartProgress{
		TS: at.TS, Rows: at.Rows, Bytes: at.Bytes, edition: edition,
		Owed: s.publishable(part, owed).Intersect(s.parts[part].Territory.Bounds()),
	}
}

// owedRows returns the keys whose rows a part would still be owed if its stream began again somewhere else.
func (e Standing) owedRows(part int) keys.Set {
	ranges, acked, editions := e.Parts[part].Ranges, e.Progress[part], e.shape.editions
	// A clear of followed keys may or may not have been applied. Either way a scan makes them right.
	cleared, _ := editions.since(acked.edition)
	owed := editions.advance(acked.position(ranges), acked.edition).Unscanned.Union(cleared).Intersect(ranges)
	if e.Lost {
		return owed.Union(ranges.Subtract(e.ChangesOnlyKeys()))
	}
	return owed
}

// owedClears returns an edit, less its edition, with the removals and divisions that some part has yet to acknowledge.
func (e Standing) owedClears() (owed edit) {
	for _, edit := range e.shape.editions.after(e.Progress.oldestEdition()) {
		owed.clear, owed.divided, owed.reassigns = owed.clear.Union(edit.clear), owed.divided || edit.divided, owed.reassigns || edit.reassigns
	}
	owed.clear = owed.clear.Subtract(e.Ranges)
	return owed
}

// clearedUnscanned returns the keys that some part has yet to clear, and whose rows no edit asks for. New parts
// start from the oldest edition, so one of them may clear such keys although changes have been delivered since.
func (e Standing) clearedUnscanned() keys.Set {
	editions, oldest := e.shape.editions, e.Progress.oldestEdition()
	cleared, _ := editions.since(oldest)
	return cleared.Subtract(editions.advance(position.Position{TS: math.MaxUint64}, oldest).Unscanned)
}

// noteScansIn makes head say that positions owe rows, if they do. A rescan must roll, to see what was imported after the generation began.
func (s *shape) noteScansIn(head *catalogv1.Head, positions Progress) {
	if positions.owesSnapshot(head) {
		head.Rolling = head.Rolling || !head.Snapshot || len(s.editions.rescannedAfter(head.StartTs).Intersect(s.ranges)) > 0
		head.Snapshot = true
	}
}

// mayHoldOtherKeys reports whether a part's own copy may have keys that its snapshot would not replace. A sink's parts have no such copies.
func (s *shape) mayHoldOtherKeys(head *catalogv1.Head) bool {
	former := s.editions.everCleared()
	if len(s.parts) == 1 {
		former = former.Subtract(s.ranges)
	}
	// A division that scans nothing clears nothing either, so former lacks the keys that it moved.
	return head.Spec.Sink == "" && (len(former) > 0 || len(s.parts) > 1 && s.editions.division != 0)
}

// owesRows reports whether some part has rows to come.
func (p Progress) owesRows() bool {
	return slices.ContainsFunc(p, func(part PartProgress) bool { return len(part.Owed) > 0 })
}

// owesSnapshot is owesRows, but for the rows that DDLs and rules bring a copy which takes only changes. Those are no request for all.
func (p Progress) owesSnapshot(head *catalogv1.Head) bool {
	return wantsRows(head) && p.owesRows() || slices.ContainsFunc(p, func(part PartProgress) bool {
		return len(part.Owed.Subtract(keys.Set{schema.TableKeys})) > 0
	})
}

// checkOwed fails if a seek, a change or an import would leave the copy owed less than before. A request waives the rows of the keys
// that it removes, and a seek the changes that it passes. So a rule that is forgotten elsewhere costs a request, and no rows.
func (d *Draft) checkOwed() error {
	before := d.Source
	if before.Subscription == nil {
		before = d.Replaces
	}
	if before.Subscription == nil {
		return nil
	}
	after := Standing{Subscription: newSubscription(d.Name, d.Head, d.Shape, 0), Progress: d.Positions}
	_, rulesBefore := before.shape.editions.splitTables(before.Progress.oldestEdition())
	_, rulesAfter := d.Shape.editions.splitTables(after.Progress.oldestEdition())
	isSeek := after.Generation != before.Generation
	var dropped string
	switch {
	case len(before.allOwedRows().Union(d.AlsoOwed).Intersect(after.Ranges).Subtract(after.allOwedRows())) > 0:
		dropped = "rows"
	case len(before.owedClears().clear.Subtract(after.Ranges).Subtract(after.owedClears().clear)) > 0:
		dropped = "a clear"
	case !isSeek && len(rulesAfter) < len(rulesBefore) && len(d.AlsoOwed) == 0: // A refill stands for them all.
		dropped = "a change of rules"
	case !isSeek && passesChanges(after, before):
		dropped = "changes"
	default:
		return nil
	}
	return status.Errorf(codes.Internal, "that would drop %s which subscription %q still owes, so nothing was done; this is a bug in fairfeed", dropped, d.Name)
}

func (e Standing) allOwedRows() (owed keys.Set) {
	for part, share := range e.Parts {
		owed = owed.Union(e.owedRows(part).Intersect(share.Territory.Bounds()))
	}
	return owed
}

// passesChanges reports whether some part is further on than one of earlier's that had its keys.
func passesChanges(e, earlier Standing) bool {
	if e.Division == earlier.Division {
		return !slices.EqualFunc(e.Progress, earlier.Progress, func(now, then PartProgress) bool { return now.TS <= then.TS })
	}
	for part, share := range e.Parts {
		if slices.ContainsFunc(earlier.partsMeeting(share.Ranges), func(source int) bool { return e.Progress[part].TS > earlier.Progress[source].TS }) {
			return true
		}
	}
	return false
}

// hasDestination reports whether a subscription has a sink, or has had one that may come back.
func hasDestination(head *catalogv1.Head) bool {
	return head.Spec.Sink != "" || head.SinkIdentity != nil || head.SinkReceipts != nil
}

func wantsRows(head *catalogv1.Head) bool {
	return head.Snapshot || head.HadSnapshot || startsWithRows(head.Spec)
}

func startsWithRows(spec *fairfeedv1.SubscriptionSpec) bool {
	return spec.Start == fairfeedv1.SubscriptionSpec_SNAPSHOT || spec.Start == fairfeedv1.SubscriptionSpec_ROLLING
}

// WantsRows reports whether s has ever had a snapshot.
func (s *Subscription) WantsRows() bool { return wantsRows(s.head) }
