package catalog

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// TakenUnscanned asks etcd for the keys that a part may be taking up with no scan, until it has acknowledged that.
// No clear comes for them, so whatever rows its destination has of them stay. It fails if check does.
func (c *Catalog) TakenUnscanned(ctx context.Context, name string, part int, check func(*Subscription) error) (keys.Set, error) {
	e, err := c.refreshEntry(ctx, name)
	if err == nil {
		err = check(e.sub)
	}
	if err != nil || !e.sub.SkippedRows() {
		return nil, err
	}
	// A seek, an import and a change of parts may each have forgotten which keys were added.
	taken, acked := e.sub.Parts[part].Ranges, e.progress[part]
	if acked.Acknowledged() {
		var added keys.Set
		for _, edit := range e.sub.shape.editions.edits {
			if edit.edition > acked.edition {
				added = added.Union(edit.unscannedAdds)
			}
		}
		taken = taken.Intersect(added)
	}
	return taken.Subtract(e.sub.shape.editions.advance(acked.position(taken), acked.edition).Unscanned), nil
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
func (e entry) checkScansNothingUnasked() error {
	unasked := e.clearedUnscanned().Intersect(e.sub.Ranges).Intersect(e.sub.ChangesOnlyKeys())
	if len(unasked) == 0 {
		return nil
	}
	return status.Errorf(codes.FailedPrecondition, "subscription %q takes only the changes of the keys from %.80q, and this would send their existing rows, "+
		"since a clear of them is not acknowledged; let every part acknowledge first, or add --snapshot", e.sub.Name, unasked[0].Start)
}

// unscannedKeys returns the keys that change does not scan if they are added or change parts.
func (change Change) unscannedKeys(e entry, moved keys.Set) (keys.Set, error) {
	if change.Parts > 0 && !change.Snapshot {
		if err := e.checkScansNothingUnasked(); err != nil {
			return nil, err
		}
	}
	switch unasked := e.sub.ChangesOnlyKeys(); {
	case change.ChangesOnly:
		return keys.Set{keys.Everything}, nil
	case change.Snapshot:
		return nil, nil
	case e.sub.hasConsumers() && len(moved.Intersect(unasked)) > 0: // Either default would harm some consumers.
		return nil, status.Errorf(codes.FailedPrecondition, "subscription %q began with no snapshot, so say how its keys change parts: "+
			"add --changes-only to send no existing rows, or if each part keeps its own copy, --snapshot to scan them", e.sub.Name)
	default:
		return unasked, nil
	}
}

// hasConsumers reports whether programs have read s, and no sink has taken their place.
func (s *Subscription) hasConsumers() bool {
	return s.head.Spec.Sink == "" && slices.Max(s.head.Sessions) != 0
}
