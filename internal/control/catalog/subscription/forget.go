package subscription

import (
	"slices"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// Edits are bounded in number and in size. This file says how they shrink, without a copy losing what it is owed.

// MaxFormerBytes bounds a list of keys that may be too wide, at the price of a needless clear.
const MaxFormerBytes = 8 << 10

// Covering returns set, or if that is long one range around it.
func Covering(set keys.Set) keys.Set {
	if KeyBytes(set) > MaxFormerBytes {
		return keys.Set{set.Span()}
	}
	return set
}

// Remembering returns e with more keys that have left a part.
func (e Editions) Remembering(former keys.Set) Editions {
	e.Former = Covering(e.Former.Union(former))
	return e
}

// Horizon says how far back a stream can still begin.
type Horizon struct {
	// Held is the oldest position that a hold may stand for. A seek may go further, as far as the store's safepoint.
	Held, Safepoint uint64
}

// needs reports whether a stream may yet begin before edit, and would then go wrong without it.
func (h Horizon) needs(edit Edit) bool {
	return edit.Edition > h.Held || len(edit.Rescan) > 0 && edit.Edition > h.Safepoint
}

// ForgetOldEdits returns e's editions with room for one more. It forgets those that every part has acknowledged and no usable position needs.
func (e Standing) ForgetOldEdits(h Horizon) Editions {
	kept := e.Shape.Editions
	var rescanned keys.Set // by edits that go only for their size
	for len(kept.Edits) > 0 && e.Progress.isPast(kept.Edits[0]) {
		oldest := kept.Edits[0]
		if h.needs(oldest) {
			if kept.KeyBytes() < MaxRangeBytes/2 {
				break
			}
			rescanned = Covering(rescanned.Union(oldest.Rescan))
		}
		kept = kept.Remembering(oldest.Clear)
		kept.Base, kept.Edits = oldest.Edition, kept.Edits[1:]
	}
	if len(rescanned) > 0 {
		kept.Edits = slices.Concat([]Edit{{Edition: kept.Base, Scan: rescanned, Rescan: rescanned}}, kept.Edits)
		kept.Base--
	}
	for len(kept.Edits) >= MaxEdits && kept.Edits[1].Edition <= e.Progress.OldestEdition() {
		kept = kept.AtMost(len(kept.Edits) - 1)
	}
	return kept
}

// isPast reports whether no stream has any more use for edit, for any part that may be made of these.
func (p Progress) isPast(edit Edit) bool {
	return !slices.ContainsFunc(p, func(part PartProgress) bool {
		return part.Edition < edit.Edition || part.TS < edit.Edition && len(edit.Rescan)+len(edit.fromStore()) > 0
	})
}

// AtMost merges the oldest edits until there are no more than count. Their positions stay usable.
func (e Editions) AtMost(count int) Editions {
	for len(e.Edits) > count {
		e.Edits = slices.Concat([]Edit{e.Edits[0].mergedWith(e.Edits[1])}, e.Edits[2:])
	}
	return e
}

// Unacknowledged returns how many edits count against the limit.
func (e Editions) Unacknowledged(positions Progress) int {
	if len(e.Edits) > 0 && e.Edits[0].Edition <= positions.OldestEdition() {
		return len(e.Edits) - 1 // It may stand for all that are acknowledged.
	}
	return len(e.Edits)
}

// mergedWith returns one edit for e and the next. A position from between them is told of both.
func (e Edit) mergedWith(next Edit) Edit {
	merged := Edit{
		Edition: next.Edition, merged: true, Clear: e.Clear.Union(next.Clear), Rescan: e.Rescan.Union(next.Rescan),
		Reassigns: e.Reassigns || next.Reassigns || e.Divided || next.Divided, // editions.division keeps the time of a division
		Former:    FormerDivision{Unscanned: e.Former.Unscanned || next.Former.Unscanned},
	}
	// Clearing keys for a second time would lose the changes that came in between, so their rows come too.
	added := e.UnscannedAdds.Union(next.UnscannedAdds)
	merged.Scan = e.Scan.Union(next.Scan).Union(added.Intersect(merged.Clear))
	if max(e.Brings, next.Brings) >= fairfeedv1.Edit_BRINGS_CHANGED { // Nobody can tell any more which tables those were.
		merged.Clear = merged.Clear.Union(keys.Set{row.AllTables})
		merged.Scan = merged.Scan.Union(merged.Clear)
	}
	merged.UnscannedAdds = added.Subtract(merged.Scan)
	merged.Passed = e.fromStore().Union(next.fromStore()).Subtract(merged.fromStore())
	return merged
}

// ForReplay returns what a new generation that begins at ts keeps of e: the keys whose older changes
// would undo a scan, or bring back rows that a range delete has taken. A later seek may go further back.
// It also keeps the rescans of owed keys, since only those show which bounds ConcealedClear may tell.
func (e Editions) ForReplay(ts uint64, h Horizon, owed keys.Set) Editions {
	kept := Editions{Former: Covering(e.EverCleared()), ChangesOnly: e.ChangesOnly}
	if ts < e.Base {
		kept.Base = e.Base
	}
	for _, old := range e.Edits {
		replayed := Edit{Edition: old.Edition, Scan: old.Rescan, Rescan: old.Rescan, Passed: old.fromStore()}
		if (old.Edition > ts || h.needs(old) || slices.ContainsFunc(old.Rescan, owed.Overlaps)) && len(replayed.Rescan)+len(replayed.Passed) > 0 {
			kept = kept.With(replayed)
		}
	}
	return kept.AtMost(MaxEdits / 2)
}

// MergedRescans returns the keys of the merged rescans that have some of owed. Such a rescan is owed whole, or it would look begun.
func (e Editions) MergedRescans(owed keys.Set) (set keys.Set) {
	for _, edit := range e.Edits {
		if edit.merged && slices.ContainsFunc(edit.Rescan, owed.Overlaps) {
			set = set.Union(edit.Rescan)
		}
	}
	return set
}
