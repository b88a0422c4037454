package catalog

import (
	"context"
	"slices"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

// An export is outdated if its subscription was changed or sought afterwards. Its positions then vouch for rows that a copy
// may since have been told to clear. So an import refills every copy, unless the tombstone
// shows that the export is current or, lacking one, the operator says so.

// fillsASink reports whether a sink keeps a whole copy of the subscription's rows.
func fillsASink(head *catalogv1.Head) bool { return head.Spec.Sink != "" && wantsRows(head) }

// isOutdated reports whether the copy may have been told things that the export does not know of.
func (in *imported) isOutdated() bool {
	last := in.deleted
	if last.Id == 0 {
		return wantsRows(in.head) && !in.saidCurrent
	}
	return in.replaces != nil || in.replayIsLost || last.Id != in.head.Id || last.Generation != in.head.Generation ||
		last.Edition != in.shape.editions.current() || last.Lost && !in.head.Lost
}

// doubtIfPlaceWasUsed keeps a tombstone from vouching for a topic or a receiver in which another sink may since have cleared those keys.
func (c *Catalog) doubtIfPlaceWasUsed(ctx context.Context, in *imported) error {
	place, uri := in.deleted.SinkPlace, in.head.Spec.Sink
	if KeepsPositions(uri) {
		return nil
	}
	if uri != "" && !in.deleted.SinkKeptCopy { // Then that may have happened before the delete too.
		doubt(in.deleted)
		return nil
	}
	if place == "" {
		return nil
	}
	left, err := c.get(ctx, leftKey("place", place))
	if err == nil {
		err = c.Confirm(ctx)
	}
	if err != nil {
		return err
	}
	hasTouched := func(other *Subscription) bool {
		return other.revision > in.tombstone && other.SinkIdentity().GetPlace() == place &&
			len(other.Ranges.Union(other.shape.editions.everCleared()).Intersect(in.shape.ranges)) > 0
	}
	if len(left.Kvs) > 0 && left.Kvs[0].ModRevision > in.tombstone || slices.ContainsFunc(c.All(), hasTouched) {
		doubt(in.deleted)
	}
	return nil
}

// doubtIfOwedMore is for a copy that has gone back into a scan since the export, as after the import of an earlier one. It may have cleared those keys.
func (in *imported) doubtIfOwedMore() {
	for part, owed := range in.deleted.PartsOwed[:min(len(in.deleted.PartsOwed), len(in.positions))] {
		if len(keys.SetFromProto(owed.Ranges).Intersect(in.shape.parts[part].Ranges).Subtract(in.positions[part].Owed)) > 0 {
			doubt(in.deleted)
		}
	}
}

// doubtIfServedSince is for a copy that may have been given other keys than the catalog last knew of.
func (in *imported) doubtIfServedSince(readElsewhere func() (served, error)) error {
	last := in.deleted
	if last.Id == 0 && in.saidCurrent { // A refill clears first, so an export from before one vouches for rows that may be gone.
		elsewhere, err := readElsewhere()
		in.saidCurrent = elsewhere[mendOf(in.name, in.head.Id)] <= max(in.epoch, in.head.ExportedEpoch)
		return err
	}
	if last.Id == 0 {
		return nil
	}
	if in.mendsBefore == 0 {
		if elsewhere, err := readElsewhere(); err != nil || elsewhere[copyOf(in.name, in.head)] <= max(last.Epoch, last.Id) {
			return err
		}
	}
	last.EverFollowed = nil
	doubt(last)
	return nil
}

// needsRefill reports whether every key is to be scanned again.
func (in *imported) needsRefill() bool {
	return in.isOutdated() && (wantsRows(in.head) || in.deleted.HadSnapshot || in.replayIsLost)
}

// mend adds an edit that clears the keys that only the deleted subscription followed, and scans every key again if the copy wants rows.
func (in *imported) mend(now uint64) {
	shape, head, refills := in.shape, in.head, in.needsRefill()
	owed := edit{edition: now}
	if in.deleted.Id == head.Id {
		owed.clear = keys.SetFromProto(in.deleted.Delivered).Subtract(shape.ranges)
	}
	if in.deleted.Id != 0 || head.Spec.Sink == "" { // A sink finds its strays by itself.
		shape.editions = shape.editions.remembering(everFollowed(in.deleted))
	}
	if refills {
		all := keys.Set{shape.ranges.Span()}
		owed.scan, owed.rescan, owed.reassigns = all, all, shape.mayHoldOtherKeys(head)
		head.Snapshot, head.Rolling, head.HasStrays, head.SkippedRows = true, true, shape.rebuildLeavesStrays(head), new(false)
		shape.editions.changesOnly = nil
	} else if len(owed.clear) == 0 {
		return
	}
	shape.editions = shape.editions.atMost(MaxEdits - 1).with(owed)
	shape.summarizeIn(head)
	for part, acked := range in.positions {
		owing := shape.positionOwing(part, acked.position(shape.parts[part].Ranges), acked.edition)
		p := &in.positions[part]
		p.Owed, p.Rows, p.Bytes = owing.Owed, owing.Rows, owing.Bytes
	}
	shape.noteScansIn(head, in.positions)
}

// supersedes reports whether the export is of a later state than the catalog has, as after etcd was restored from a backup.
func (in *imported) supersedes(sub *Subscription, isUnmended bool) bool {
	if in.mendsBefore != 0 {
		return sub.Epoch < in.mendsBefore
	}
	epoch := in.head.ExportedEpoch
	unmended := sub.Lost && isUnmended && !in.head.Lost
	unseen := sub.head.UnseenAfter < epoch && epoch < sub.head.UnseenBefore
	updated := in.epoch != 0 && epoch == sub.stateEpoch() && in.head.UpdateUnixMs > sub.head.UpdateUnixMs
	return unmended || unseen || updated || epoch > sub.stateEpoch() && epoch != sub.Epoch || in.head.Generation > sub.Generation && sub.head.ImportTs == 0
}

// refilledAfter reports whether each of s's keys was asked for again, or added, after ts.
func (s *Subscription) refilledAfter(ts uint64) bool { return len(s.keptSince(ts)) == 0 }

// keptSince returns the keys that were neither asked for again nor added after ts.
func (s *Subscription) keptSince(ts uint64) keys.Set {
	stale := s.Ranges
	for _, edit := range s.shape.editions.edits {
		if edit.edition > ts {
			stale = stale.Subtract(edit.rescan).Subtract(edit.fromStore())
		}
	}
	return stale
}

// OwesRefill reports whether a part that has acknowledged so much will clear and send all its rows, whatever its destination holds.
func (s *Subscription) OwesRefill(acked PartProgress) bool { return s.refilledAfter(acked.edition) }

// ImportUndid reports whether a sink's stored position is from after the export that s was imported from, and nothing
// has been asked for since that would make its destination whole again. The export was then wrongly said to be current.
func (s *Subscription) ImportUndid(token []byte) bool {
	reader, _, err := position.Decode(token)
	if err != nil || reader.SubscriptionId != s.ID || !fillsASink(s.head) {
		return false
	}
	editions := s.shape.editions
	later := reader.Generation > s.Generation || reader.Generation == s.Generation && !editions.knows(reader.Edition)
	// An edit is forgotten only once every part has gone on past it.
	storedTS := max(reader.Epoch, reader.Edition)
	return later && storedTS >= editions.base && !s.refilledAfter(storedTS)
}

// Strays returns the keys that a part must delete from its sink's destination before it delivers anything, but only where the
// rows came from sub. After a move or an import the destination may have rows of keys that sub no longer follows, and nobody knows which.
func (c *Catalog) Strays(sub *Subscription, part int) keys.Share {
	if !sub.head.HasStrays || c.Progress(sub)[part].Acknowledged() {
		return keys.Share{}
	}
	strays := keys.Set{keys.Everything}.Subtract(sub.Ranges)
	// Keys that were handed over to another sink are that one's to keep, whoever wrote them last.
	for _, other := range c.All() {
		if place := other.SinkIdentity().GetPlace(); place != "" && other.head.Spec.Sink != "" && place == sub.SinkIdentity().GetPlace() {
			strays = strays.Subtract(other.Ranges)
		}
	}
	return sub.Parts[part].Territory.Intersect(strays)
}

// hasStrays reports whether some part may have yet to delete its Strays.
func (e entry) hasStrays() bool {
	return e.sub.head.HasStrays && slices.ContainsFunc(e.progress, func(p PartProgress) bool { return !p.Acknowledged() })
}
