package catalog

import (
	"slices"
	"sort"
	"strings"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

// edit is one change in place, as it concerns the positions from before it. resume.go says how they use it.
type edit struct {
	// edition is the timestamp of the change.
	edition uint64
	// scan is the keys whose rows are sent: those that were added, moved to another part, or asked for again.
	scan keys.Set
	// clear is the keys that were removed or moved. A stream clears them at once.
	clear keys.Set
	// rescan is the part of scan that was asked for again, as after a bulk import or a range delete.
	rescan keys.Set
	// unscannedAdds were added for their changes only.
	unscannedAdds keys.Set
	// passed is the part of rescan whose earlier changes had all been acknowledged before a change of parts.
	passed keys.Set
	// divided says that the keys were divided anew among the parts.
	divided bool
	// scansMoved says that every key which so changed parts is in scan.
	scansMoved bool
	// former is the division that it ended, if consumers had read that.
	former formerDivision
	// reassigns says that the parts are told which keys they have, although the division stays.
	reassigns bool
	// merged says that it stands for all the changes since the edit before it.
	merged bool
	// formerRules is the rules that it replaced, if that is what it did. brings is whose rows the new ones bring.
	formerRules Rules
	brings      fairfeedv1.Edit_Brings
}

// fromStore returns the keys whose changes from before e must not come from a puller's log. That may have rows which a
// range delete has since taken from the store. For these keys no consumer is owed such rows: they are new, or have been delivered.
func (e edit) fromStore() keys.Set {
	added := e.scan.Subtract(e.rescan)
	if e.divided {
		added = added.Subtract(e.clear) // These only changed parts.
	}
	return added.Union(e.unscannedAdds).Union(e.passed)
}

// FromStore returns the keys whose changes above ts must be read from the store, and up to when.
// Before a snapshot that is all of them, since its rows may have come by a range delete or an ingest that no log shows.
func (s *Subscription) FromStore(ts uint64) (set keys.Set, upTo uint64) {
	if ts < s.SnapshotTS {
		set, upTo = s.Ranges, s.SnapshotTS
	}
	if ts >= s.Edition { // A puller reads for itself with no shape.
		return set, upTo
	}
	for _, edit := range s.shape.editions.after(ts) {
		if some := edit.fromStore(); len(some) > 0 {
			set, upTo = set.Union(some), max(upTo, edit.edition)
		}
	}
	return set, upTo
}

// editions is a subscription's recent changes in place.
type editions struct {
	// base is the edition before edits[0]: 0, unless older edits have been forgotten.
	base  uint64
	edits []edit
	// division is the edition that last divided the keys anew, or 0. It outlasts that edit.
	division uint64
	// former covers the keys that have left a part by edits that are forgotten, or under an earlier subscription.
	former keys.Set
	// changesOnly is Subscription.ChangesOnlyKeys, once some keys have been scanned.
	changesOnly keys.Set
}

// with returns e with one more edit.
func (e editions) with(next edit) editions {
	e.edits = append(slices.Clip(e.edits), next)
	if next.divided {
		e.division = max(e.division, next.edition)
	}
	return e
}

func (e editions) current() uint64 {
	if len(e.edits) == 0 {
		return e.base
	}
	return e.edits[len(e.edits)-1].edition
}

// after returns the edits that are later than an edition, or a timestamp.
func (e editions) after(ts uint64) []edit {
	return e.edits[sort.Search(len(e.edits), func(i int) bool { return e.edits[i].edition > ts }):]
}

func (e editions) knows(edition uint64) bool {
	next := slices.IndexFunc(e.edits, func(edit edit) bool { return edit.edition >= edition })
	return edition == e.base || edition > e.base && next >= 0 && (e.edits[next].edition == edition || e.edits[next].merged)
}

// since returns the keys that the edits after edition cleared, and whether one of them tells the parts which keys they have.
func (e editions) since(edition uint64) (cleared keys.Set, reassigned bool) {
	for _, edit := range e.after(edition) {
		cleared, reassigned = cleared.Union(edit.clear), reassigned || edit.divided || edit.reassigns
	}
	return cleared, reassigned
}

// everCleared covers the keys that have ever left a part.
func (e editions) everCleared() keys.Set {
	cleared, _ := e.since(0)
	return cleared.Union(e.former)
}

// rescannedAfter returns the keys whose rescan a position at ts owes.
func (e editions) rescannedAfter(ts uint64) (set keys.Set) {
	for _, edit := range e.after(ts) {
		set = set.Union(edit.rescan)
	}
	return set
}

// advance returns a position of some edition as it stands under the current one.
func (e editions) advance(at position.Position, edition uint64) position.Position {
	var newlyOwed keys.Set
	for _, edit := range e.edits {
		// Owed ranges may span keys that were not followed then. Those are not scanned if they are added with no scan.
		newlyOwed = newlyOwed.Subtract(edit.unscannedAdds)
		switch {
		case edit.edition > edition:
			at, newlyOwed = edit.unheardBy(at), newlyOwed.Union(edit.scan)
		case edit.edition > at.TS:
			// The rescan is owed even if another stream has done it, as before a change of parts: the
			// changes that this position has yet to replay could bring back a row that it removed.
			newlyOwed = newlyOwed.Union(edit.rescan)
		}
	}
	if len(newlyOwed) > 0 {
		at.Unscanned = at.Unscanned.Union(newlyOwed)
	}
	return at
}

// unheardBy takes back what a position claims only because its stream did not know of e.
func (e edit) unheardBy(at position.Position) position.Position {
	if len(e.unscannedAdds) > 0 {
		at.Unscanned = at.Unscanned.Subtract(e.unscannedAdds)
	}
	if len(e.scan) > 0 {
		at.Rows, at.Bytes = 0, 0 // The counts begin again, as the census does.
		at.OwedSince = at.OwedSince.Only(at.Unscanned.Subtract(e.scan))
	}
	return at
}

func (e editions) keyBytes() (size int) {
	for _, edit := range e.edits {
		size += len(strings.Join(slices.Concat(edit.formerRules.Tables, edit.formerRules.Columns, edit.formerRules.Where), " "))
		size += len(edit.formerRules.List)
		size += keyBytes(edit.scan) + keyBytes(edit.clear) + keyBytes(edit.rescan) + keyBytes(edit.unscannedAdds) + keyBytes(edit.passed)
		size += keyBytes(slices.Concat(edit.former.parts...))
	}
	return size + keyBytes(e.changesOnly)
}

func (e editions) proto() (edits []*fairfeedv1.Edit) {
	for _, edit := range e.edits {
		edits = append(edits, &fairfeedv1.Edit{
			Edition: edit.edition, Scan: edit.scan.Proto(), Clear: edit.clear.Proto(), Divided: edit.divided,
			Rescan: edit.rescan.Proto(), UnscannedAdds: edit.unscannedAdds.Proto(), Passed: edit.passed.Proto(),
			Reassigns: edit.reassigns, Merged: edit.merged, ScansMoved: edit.scansMoved, FormerDivision: edit.former.proto(),
			FormerTables: edit.formerRules.Tables, FormerColumns: edit.formerRules.Columns, FormerWhere: edit.formerRules.Where, Brings: edit.brings,
			FormerNewTables: edit.formerRules.NewTables, FormerAllowList: edit.formerRules.List,
		})
	}
	return edits
}

// forgottenDivision returns the division if no remembered edit tells it, and otherwise 0. Only then is it stored.
func (e editions) forgottenDivision() uint64 {
	if slices.ContainsFunc(e.edits, func(edit edit) bool { return edit.divided && edit.edition == e.division }) {
		return 0
	}
	return e.division
}

// storedEditions is a Shape or an ExportedSubscription.
type storedEditions interface {
	GetBaseEdition() uint64
	GetForgottenDivision() uint64
	GetFormerKeys() []*fairfeedv1.KeyRange
	GetChangesOnlyKeys() []*fairfeedv1.KeyRange
	GetEdits() []*fairfeedv1.Edit
}

func editionsFromProto(stored storedEditions) editions {
	e := editions{base: stored.GetBaseEdition(), division: stored.GetForgottenDivision(), former: keys.SetFromProto(stored.GetFormerKeys())}
	e.changesOnly = keys.SetFromProto(stored.GetChangesOnlyKeys())
	for _, wire := range stored.GetEdits() {
		e = e.with(edit{
			edition: wire.GetEdition(), divided: wire.GetDivided(), unscannedAdds: keys.SetFromProto(wire.GetUnscannedAdds()),
			scan: keys.SetFromProto(wire.GetScan()), clear: keys.SetFromProto(wire.GetClear()), rescan: keys.SetFromProto(wire.GetRescan()),
			passed: keys.SetFromProto(wire.GetPassed()), reassigns: wire.GetReassigns(), merged: wire.GetMerged(),
			formerRules: Rules{Tables: wire.GetFormerTables(), Columns: wire.GetFormerColumns(), Where: wire.GetFormerWhere(),
				NewTables: wire.GetFormerNewTables(), List: wire.GetFormerAllowList()},
			scansMoved: wire.GetScansMoved(), brings: bringsOf(wire),
			former: formerDivisionFromProto(wire.GetFormerDivision()),
		})
	}
	return e
}
