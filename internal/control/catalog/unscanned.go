package catalog

import (
	"context"
	"slices"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// TakenUnscanned asks etcd for the keys that a part may be taking up with no scan, until it has acknowledged that.
// No clear comes for them, so whatever rows its destination has of them stay. It fails if check does.
func (c *Catalog) TakenUnscanned(ctx context.Context, name string, part int, check func(*Subscription) error) (keys.Set, error) {
	e, err := c.readIf(ctx, name, check)
	if err != nil || !e.SkippedRows() {
		return nil, err
	}
	// A seek, an import and a change of parts may each have forgotten which keys were added.
	taken, acked := e.Parts[part].Ranges, e.Progress[part]
	if acked.Acknowledged() {
		var added keys.Set
		for _, edit := range e.shape.editions.after(acked.edition) {
			added = added.Union(edit.unscannedAdds)
		}
		taken = taken.Intersect(added)
	}
	return taken.Subtract(e.shape.editions.advance(acked.position(taken), acked.edition).Unscanned), nil
}

// ChangesOnlyKeys returns the keys, followed or not, whose rows s has never asked for. No default sends those.
// There are none once it has begun with a snapshot, or been sought with one.
func (s *Subscription) ChangesOnlyKeys() keys.Set {
	if !s.WantsRows() {
		return keys.Set{keys.Everything}
	}
	return s.shape.editions.changesOnly
}

// checkScansNothingUnasked fails if new positions would owe the rows of keys that take only changes, as those must that may yet clear them.
func (e Standing) checkScansNothingUnasked() error {
	unasked := e.clearedUnscanned().Intersect(e.Ranges).Intersect(e.ChangesOnlyKeys())
	if len(unasked) == 0 {
		return nil
	}
	return refused("subscription %q takes only the changes of the keys from %.80q, and this would send their existing rows, "+
		"since a clear of them is not acknowledged; let every part acknowledge first, or add --snapshot", e.Name, unasked[0].Start)
}

// unscannedKeys returns the keys that change does not scan if they are added or change parts.
func (change Change) unscannedKeys(e Standing, moved keys.Set) (keys.Set, error) {
	if change.Parts > 0 && !change.Snapshot {
		if err := e.checkScansNothingUnasked(); err != nil {
			return nil, err
		}
	}
	switch unasked := e.ChangesOnlyKeys(); {
	case change.ChangesOnly, e.SinkKind().EventsOnly && !change.Snapshot:
		return keys.Set{keys.Everything}, nil
	case change.Snapshot:
		return nil, nil
	case e.hasConsumers() && len(moved.Intersect(unasked)) > 0: // Either default would harm some consumers.
		return nil, refused("subscription %q began with no snapshot, so say how its keys change parts: "+
			"add --changes-only to send no existing rows, or if each part keeps its own copy, --snapshot to scan them", e.Name)
	default:
		return unasked, nil
	}
}

// hasConsumers reports whether programs have read s, and no sink has taken their place.
func (s *Subscription) hasConsumers() bool {
	return s.head.Spec.Sink == "" && slices.Max(s.head.Sessions) != 0
}

// SkippedRows reports whether s was asked to do without some rows or changes, and has not been asked for all its rows since.
// Its copy then differs from the store at every watermark. That is assumed where a release kept no record.
func (s *Subscription) SkippedRows() bool {
	return s.head.SkippedRows == nil || *s.head.SkippedRows || !s.WantsRows() || s.shape.hasUnscannedAdds()
}

// leavesSkipped is SkippedRows after the seek.
func (s seek) leavesSkipped(e Standing) bool {
	if s.snapshot {
		return len(s.unscannedKeys(e.Subscription).Intersect(e.Ranges)) > 0
	}
	return e.SkippedRows() || s.move != nil || s.ts > e.Progress.Slowest().TS
}

// hasUnscannedAdds also finds the keys that such a release added during a rolling upgrade, leaving the record as it was.
func (s *shape) hasUnscannedAdds() bool {
	var lacking keys.Set
	for _, edit := range s.editions.edits {
		lacking = lacking.Union(edit.unscannedAdds).Subtract(edit.scan)
	}
	return len(lacking.Intersect(s.ranges)) > 0
}
