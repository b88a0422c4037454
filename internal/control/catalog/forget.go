package catalog

import (
	"slices"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// Edits are bounded in number and in size. This file says how they shrink, without a copy losing what it is owed.

// maxFormerBytes bounds a list of keys that may be too wide, at the price of a needless clear.
const maxFormerBytes = 8 << 10

// covering returns set, or if that is long one range around it.
func covering(set keys.Set) keys.Set {
	if keyBytes(set) > maxFormerBytes {
		return keys.Set{set.Span()}
	}
	return set
}

// remembering returns e with more keys that have left a part.
func (e editions) remembering(former keys.Set) editions {
	e.former = covering(e.former.Union(former))
	return e
}

// horizon says how far back a stream can still begin.
type horizon struct {
	// held is the oldest position that a hold may stand for. A seek may go further, as far as the store's safepoint.
	held, safepoint uint64
}

// needs reports whether a stream may yet begin before edit, and would then go wrong without it.
func (h horizon) needs(edit edit) bool {
	return edit.edition > h.held || len(edit.rescan) > 0 && edit.edition > h.safepoint
}

// forgetOldEdits returns e's editions with room for one more. It forgets those that every part has acknowledged and no usable position needs.
func (e Standing) forgetOldEdits(h horizon) editions {
	kept := e.shape.editions
	var rescanned keys.Set // by edits that go only for their size
	for len(kept.edits) > 0 && e.Progress.isPast(kept.edits[0]) {
		oldest := kept.edits[0]
		if h.needs(oldest) {
			if kept.keyBytes() < MaxRangeBytes/2 {
				break
			}
			rescanned = covering(rescanned.Union(oldest.rescan))
		}
		kept = kept.remembering(oldest.clear)
		kept.base, kept.edits = oldest.edition, kept.edits[1:]
	}
	if len(rescanned) > 0 {
		kept.edits = slices.Concat([]edit{{edition: kept.base, scan: rescanned, rescan: rescanned}}, kept.edits)
		kept.base--
	}
	for len(kept.edits) >= MaxEdits && kept.edits[1].edition <= e.Progress.oldestEdition() {
		kept = kept.atMost(len(kept.edits) - 1)
	}
	return kept
}

// isPast reports whether no stream has any more use for edit, for any part that may be made of these.
func (p Progress) isPast(edit edit) bool {
	return !slices.ContainsFunc(p, func(part PartProgress) bool {
		return part.edition < edit.edition || part.TS < edit.edition && len(edit.rescan)+len(edit.fromStore()) > 0
	})
}

// atMost merges the oldest edits until there are no more than count. Their positions stay usable.
func (e editions) atMost(count int) editions {
	for len(e.edits) > count {
		e.edits = slices.Concat([]edit{e.edits[0].mergedWith(e.edits[1])}, e.edits[2:])
	}
	return e
}

// unacknowledged returns how many edits count against the limit.
func (e editions) unacknowledged(positions Progress) int {
	if len(e.edits) > 0 && e.edits[0].edition <= positions.oldestEdition() {
		return len(e.edits) - 1 // It may stand for all that are acknowledged.
	}
	return len(e.edits)
}

// mergedWith returns one edit for e and the next. A position from between them is told of both.
func (e edit) mergedWith(next edit) edit {
	merged := edit{
		edition: next.edition, merged: true, clear: e.clear.Union(next.clear), rescan: e.rescan.Union(next.rescan),
		reassigns: e.reassigns || next.reassigns || e.divided || next.divided, // editions.division keeps the time of a division
		former:    formerDivision{unscanned: e.former.unscanned || next.former.unscanned},
	}
	// Clearing keys for a second time would lose the changes that came in between, so their rows come too.
	added := e.unscannedAdds.Union(next.unscannedAdds)
	merged.scan = e.scan.Union(next.scan).Union(added.Intersect(merged.clear))
	if max(e.brings, next.brings) >= fairfeedv1.Edit_BRINGS_CHANGED { // Nobody can tell any more which tables those were.
		merged.clear = merged.clear.Union(keys.Set{row.AllTables})
		merged.scan = merged.scan.Union(merged.clear)
	}
	merged.unscannedAdds = added.Subtract(merged.scan)
	merged.passed = e.fromStore().Union(next.fromStore()).Subtract(merged.fromStore())
	return merged
}

// forReplay returns what a new generation that begins at ts keeps of e: the keys whose older changes
// would undo a scan, or bring back rows that a range delete has taken. A later seek may go further back.
// It also keeps the rescans of owed keys, since only those show which bounds ConcealedClear may tell.
func (e editions) forReplay(ts uint64, h horizon, owed keys.Set) editions {
	kept := editions{former: covering(e.everCleared()), changesOnly: e.changesOnly}
	if ts < e.base {
		kept.base = e.base
	}
	for _, old := range e.edits {
		replayed := edit{edition: old.edition, scan: old.rescan, rescan: old.rescan, passed: old.fromStore()}
		if (old.edition > ts || h.needs(old) || slices.ContainsFunc(old.rescan, owed.Overlaps)) && len(replayed.rescan)+len(replayed.passed) > 0 {
			kept = kept.with(replayed)
		}
	}
	return kept.atMost(MaxEdits / 2)
}

// mergedRescans returns the keys of the merged rescans that have some of owed. Such a rescan is owed whole, or it would look begun.
func (e editions) mergedRescans(owed keys.Set) (set keys.Set) {
	for _, edit := range e.edits {
		if edit.merged && slices.ContainsFunc(edit.rescan, owed.Overlaps) {
			set = set.Union(edit.rescan)
		}
	}
	return set
}
