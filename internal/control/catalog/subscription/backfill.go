package subscription

import (
	"math"
	"slices"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// What a copy is owed belongs to the copy, which outlives generations, divisions and even its subscription.
// Only an acknowledgement pays it off. A change, a seek, a move, an import and a create all carry it over in one form:
//
//   - Rows that are owed are in the parts' positions, which shape.PositionOwing makes.
//   - Clears that are owed are in an edit that the positions have yet to hear of.
//   - A rescan is owed by every position from before its time, so it stays among the edits.
//   - Keys that have left a part are in editions.EverCleared, since a restored copy, or that of a
//     part that comes back, may still have them. They are cleared when they are followed again.
//   - A copy that has had a snapshot is owed another whenever it must be rebuilt (WantsRows).
//   - What DDLs and changes of rules ask for is found as a stream opens, or as a seek passes them (definitions.go).

// PositionOwing returns a part's position at some edition of s, owing at's rows and whatever the edits add to them.
func (s *Shape) PositionOwing(part int, at position.Position, edition uint64) PartProgress {
	at = s.Editions.Advance(at, edition)
	owed := s.Parts[part].owedSpans(at.Unscanned, keys.Set{keys.Everything}, s.Census)
	return PartProgress{
		TS: at.TS, Rows: at.Rows, Bytes: at.Bytes, Edition: edition,
		Owed: s.Publishable(part, owed).Intersect(s.Parts[part].Territory.Bounds()),
	}
}

// OwedRows returns the keys whose rows a part would still be owed if its stream began again somewhere else.
func (e Standing) OwedRows(part int) keys.Set {
	ranges, acked, editions := e.Parts[part].Ranges, e.Progress[part], e.Shape.Editions
	// A clear of followed keys may or may not have been applied. Either way a scan makes them right.
	cleared, _ := editions.Since(acked.Edition)
	owed := editions.Advance(acked.Position(ranges), acked.Edition).Unscanned.Union(cleared).Intersect(ranges)
	if e.Lost {
		return owed.Union(ranges.Subtract(e.ChangesOnlyKeys()))
	}
	return owed
}

// OwedClears returns an edit, less its edition, with the removals and divisions that some part has yet to acknowledge.
func (e Standing) OwedClears() (owed Edit) {
	for _, edit := range e.Shape.Editions.After(e.Progress.OldestEdition()) {
		owed.Clear, owed.Divided, owed.Reassigns = owed.Clear.Union(edit.Clear), owed.Divided || edit.Divided, owed.Reassigns || edit.Reassigns
	}
	owed.Clear = owed.Clear.Subtract(e.Ranges)
	return owed
}

// ClearedUnscanned returns the keys that some part has yet to clear, and whose rows no edit asks for. New parts
// start from the oldest edition, so one of them may clear such keys although changes have been delivered since.
func (e Standing) ClearedUnscanned() keys.Set {
	editions, oldest := e.Shape.Editions, e.Progress.OldestEdition()
	cleared, _ := editions.Since(oldest)
	return cleared.Subtract(editions.Advance(position.Position{TS: math.MaxUint64}, oldest).Unscanned)
}

// NoteScansIn makes head say that positions owe rows, if they do. A rescan must roll, to see what was imported after the generation began.
func (s *Shape) NoteScansIn(head *catalogv1.Head, positions Progress) {
	if positions.OwesSnapshot(head) {
		head.Rolling = head.Rolling || !head.Snapshot || len(s.Editions.RescannedAfter(head.StartTs).Intersect(s.Ranges)) > 0
		head.Snapshot = true
	}
}

// MayHoldOtherKeys reports whether a part's own copy may have keys that its snapshot would not replace. A sink's parts have no such copies.
func (s *Shape) MayHoldOtherKeys(head *catalogv1.Head) bool {
	former := s.Editions.EverCleared()
	if len(s.Parts) == 1 {
		former = former.Subtract(s.Ranges)
	}
	// A division that scans nothing clears nothing either, so former lacks the keys that it moved.
	return head.Spec.Sink == "" && (len(former) > 0 || len(s.Parts) > 1 && s.Editions.Division != 0)
}

// OwesRows reports whether some part has rows to come.
func (p Progress) OwesRows() bool {
	return slices.ContainsFunc(p, func(part PartProgress) bool { return len(part.Owed) > 0 })
}

// OwesSnapshot is OwesRows, but for the rows that DDLs and rules bring a copy which takes only changes. Those are no request for all.
func (p Progress) OwesSnapshot(head *catalogv1.Head) bool {
	return WantsRows(head) && p.OwesRows() || slices.ContainsFunc(p, func(part PartProgress) bool {
		return len(part.Owed.Subtract(keys.Set{schema.TableKeys})) > 0
	})
}

func (e Standing) AllOwedRows() (owed keys.Set) {
	for part, share := range e.Parts {
		owed = owed.Union(e.OwedRows(part).Intersect(share.Territory.Bounds()))
	}
	return owed
}

// hasDestination reports whether a subscription has a sink, or has had one that may come back.
func hasDestination(head *catalogv1.Head) bool {
	return head.Spec.Sink != "" || head.SinkIdentity != nil || head.SinkReceipts != nil
}

// WantsRows reports whether a head has ever had a snapshot.
func WantsRows(head *catalogv1.Head) bool {
	return head.Snapshot || head.HadSnapshot || StartsWithRows(head.Spec)
}

// StartsWithRows reports whether a spec asks for a snapshot.
func StartsWithRows(spec *fairfeedv1.SubscriptionSpec) bool {
	return spec.Start == fairfeedv1.SubscriptionSpec_SNAPSHOT || spec.Start == fairfeedv1.SubscriptionSpec_ROLLING
}

// WantsRows reports whether s has ever had a snapshot.
func (s *Subscription) WantsRows() bool { return WantsRows(s.Head) }

// ChangesOnlyKeys returns the keys, followed or not, whose rows s has never asked for. No default sends those.
// There are none once it has begun with a snapshot, or been sought with one.
func (s *Subscription) ChangesOnlyKeys() keys.Set {
	if !s.WantsRows() {
		return keys.Set{keys.Everything}
	}
	return s.Shape.Editions.ChangesOnly
}

// HasConsumers reports whether programs have read s, and no sink has taken their place.
func (s *Subscription) HasConsumers() bool {
	return s.Head.Spec.Sink == "" && slices.Max(s.Head.Sessions) != 0
}

// SkippedRows reports whether s was asked to do without some rows or changes, and has not been asked for all its rows since.
// Its copy then differs from the store at every watermark. That is assumed where a release kept no record.
func (s *Subscription) SkippedRows() bool {
	return s.Head.SkippedRows == nil || *s.Head.SkippedRows || !s.WantsRows() || s.Shape.hasUnscannedAdds()
}

// hasUnscannedAdds also finds the keys that such a release added during a rolling upgrade, leaving the record as it was.
func (s *Shape) hasUnscannedAdds() bool {
	var lacking keys.Set
	for _, edit := range s.Editions.Edits {
		lacking = lacking.Union(edit.UnscannedAdds).Subtract(edit.Scan)
	}
	return len(lacking.Intersect(s.Ranges)) > 0
}

// refilledAfter reports whether each of s's keys was asked for again, or added, after ts.
func (s *Shape) refilledAfter(ts uint64) bool {
	stale := s.Ranges
	for _, edit := range s.Editions.After(ts) {
		stale = stale.Subtract(edit.Rescan).Subtract(edit.fromStore())
	}
	return len(stale) == 0
}

// OwesRefill reports whether a part that has acknowledged so much will clear and send all its rows, whatever its destination holds.
func (s *Subscription) OwesRefill(acked PartProgress) bool {
	return s.Shape.refilledAfter(acked.Edition)
}

// ImportUndid reports whether a sink's stored position is from after the export that s was imported from, and nothing
// has been asked for since that would make its destination whole again. The export was then wrongly taken for current.
func (s *Subscription) ImportUndid(token []byte) bool {
	reader, _, err := position.Decode(token)
	if err != nil || reader.SubscriptionId != s.ID || !fillsASink(s.Head) {
		return false
	}
	editions := s.Shape.Editions
	later := reader.Generation > s.Generation || reader.Generation == s.Generation && !editions.Knows(reader.Edition)
	// An edit is forgotten only once every part has gone on past it.
	storedTS := max(reader.Epoch, reader.Edition)
	return later && storedTS >= editions.Base && !s.Shape.refilledAfter(storedTS)
}

// maxTombstoneBytes bounds the keys that a tombstone lists, since a delete must work when etcd is nearly full.
const maxTombstoneBytes = 64 << 10

// TombstoneOf returns what the next subscription of e's name must know of e.
func TombstoneOf(e Standing) *catalogv1.Tombstone {
	sub, uncleared := e.Subscription, e.OwedClears().Clear
	tombstone := &catalogv1.Tombstone{Id: sub.ID, SinkPlace: sub.SinkIdentity().GetPlace(), MarkerNumbers: e.markerNumbers(), Ended: sub.Ended()}
	if KeyBytes(uncleared) <= maxTombstoneBytes {
		tombstone.Uncleared = uncleared.Proto()
	}
	if KeyBytes(sub.Ranges)+2*KeyBytes(uncleared) <= maxTombstoneBytes {
		tombstone.Delivered = sub.Ranges.Union(uncleared).Proto()
	}
	return tombstone
}

// ForgetGuess drops the record of a subscription that was made before since, unless it has had all its rows after that.
// The release that guessed gave each catalog its id, so a subscription that was made there later, and never moved, has a true record.
func ForgetGuess(head *catalogv1.Head, s *Shape, since uint64) {
	if head.SkipsChecked || head.Id >= since || len(head.Spec.Tables) > 0 { // Neither release followed tables.
		return
	}
	// A change that scans a few keys counts as a snapshot too.
	mayHaveScanned := s.Editions.Base != 0 || slices.ContainsFunc(s.Editions.Edits, func(e Edit) bool { return len(e.Scan) > 0 })
	reloaded := head.NoEmptyValues || head.Snapshot && head.StartTs >= since && !mayHaveScanned || s.refilledAfter(since-1)
	if head.SkipsChecked = true; !reloaded {
		head.SkippedRows = nil
	}
}

// PartsMeeting returns the parts that may have keys of set, or all if none has.
func (s *Subscription) PartsMeeting(set keys.Set) (meeting []int) {
	for i, part := range s.Parts {
		if len(part.Ranges.Intersect(set)) > 0 {
			meeting = append(meeting, i)
		}
	}
	if len(meeting) == 0 {
		return s.PartsMeeting(keys.Set{keys.Everything})
	}
	return meeting
}

// An export is outdated if its subscription was changed or sought afterwards. Its positions then vouch for rows that a copy
// may since have been told to clear. So an import refills every copy, unless the ledger shows that the export is current.

// fillsASink reports whether a sink keeps a whole copy of the subscription's rows.
func fillsASink(head *catalogv1.Head) bool { return head.Spec.Sink != "" && WantsRows(head) }
