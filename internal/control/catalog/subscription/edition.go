package subscription

import (
	"slices"
	"sort"
	"strings"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

// Edit is one change in place, as it concerns the positions from before it. resume.go says how they use it.
type Edit struct {
	// Edition is the timestamp of the change.
	Edition uint64
	// Scan is the keys whose rows are sent: those that were added, moved to another part, or asked for again.
	Scan keys.Set
	// Clear is the keys that were removed or moved. A stream clears them at once.
	Clear keys.Set
	// Rescan is the part of scan that was asked for again, as after a bulk import or a range delete.
	Rescan keys.Set
	// UnscannedAdds were added for their changes only.
	UnscannedAdds keys.Set
	// Passed is the part of rescan whose earlier changes had all been acknowledged before a change of parts.
	Passed keys.Set
	// Divided says that the keys were divided anew among the parts.
	Divided bool
	// ScansMoved says that every key which so changed parts is in scan.
	ScansMoved bool
	// Former is the division that it ended, if consumers had read that.
	Former FormerDivision
	// Reassigns says that the parts are told which keys they have, although the division stays.
	Reassigns bool
	// merged says that it stands for all the changes since the edit before it.
	merged bool
	// FormerRules is the rules that it replaced, if that is what it did. Brings is whose rows the new ones bring.
	FormerRules Rules
	Brings      fairfeedv1.Edit_Brings
}

// fromStore returns the keys whose changes from before e must not come from a puller's log. That may have rows which a
// range delete has since taken from the store. For these keys no consumer is owed such rows: they are new, or have been delivered.
func (e Edit) fromStore() keys.Set {
	added := e.Scan.Subtract(e.Rescan)
	if e.Divided {
		added = added.Subtract(e.Clear) // These only changed parts.
	}
	return added.Union(e.UnscannedAdds).Union(e.Passed)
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
	for _, edit := range s.Shape.Editions.After(ts) {
		if some := edit.fromStore(); len(some) > 0 {
			set, upTo = set.Union(some), max(upTo, edit.Edition)
		}
	}
	return set, upTo
}

// Editions is a subscription's recent changes in place.
type Editions struct {
	// Base is the edition before edits[0]: 0, unless older edits have been forgotten.
	Base  uint64
	Edits []Edit
	// Division is the edition that last divided the keys anew, or 0. It outlasts that edit.
	Division uint64
	// Former covers the keys that have left a part by edits that are forgotten, or under an earlier subscription.
	Former keys.Set
	// ChangesOnly is Subscription.ChangesOnlyKeys, once some keys have been scanned.
	ChangesOnly keys.Set
}

// With returns e with one more edit.
func (e Editions) With(next Edit) Editions {
	e.Edits = append(slices.Clip(e.Edits), next)
	if next.Divided {
		e.Division = max(e.Division, next.Edition)
	}
	return e
}

func (e Editions) Current() uint64 {
	if len(e.Edits) == 0 {
		return e.Base
	}
	return e.Edits[len(e.Edits)-1].Edition
}

// After returns the edits that are later than an edition, or a timestamp.
func (e Editions) After(ts uint64) []Edit {
	return e.Edits[sort.Search(len(e.Edits), func(i int) bool { return e.Edits[i].Edition > ts }):]
}

func (e Editions) Knows(edition uint64) bool {
	next := slices.IndexFunc(e.Edits, func(edit Edit) bool { return edit.Edition >= edition })
	return edition == e.Base || edition > e.Base && next >= 0 && (e.Edits[next].Edition == edition || e.Edits[next].merged)
}

// Since returns the keys that the edits after edition cleared, and whether one of them tells the parts which keys they have.
func (e Editions) Since(edition uint64) (cleared keys.Set, reassigned bool) {
	for _, edit := range e.After(edition) {
		cleared, reassigned = cleared.Union(edit.Clear), reassigned || edit.Divided || edit.Reassigns
	}
	return cleared, reassigned
}

// EverCleared covers the keys that have ever left a part.
func (e Editions) EverCleared() keys.Set {
	cleared, _ := e.Since(0)
	return cleared.Union(e.Former)
}

// RescannedAfter returns the keys whose rescan a position at ts owes.
func (e Editions) RescannedAfter(ts uint64) (set keys.Set) {
	for _, edit := range e.After(ts) {
		set = set.Union(edit.Rescan)
	}
	return set
}

// Advance returns a position of some edition as it stands under the current one.
func (e Editions) Advance(at position.Position, edition uint64) position.Position {
	var newlyOwed keys.Set
	for _, edit := range e.Edits {
		// Owed ranges may span keys that were not followed then. Those are not scanned if they are added with no scan.
		newlyOwed = newlyOwed.Subtract(edit.UnscannedAdds)
		switch {
		case edit.Edition > edition:
			at, newlyOwed = edit.unheardBy(at), newlyOwed.Union(edit.Scan)
		case edit.Edition > at.TS:
			// The rescan is owed even if another stream has done it, as before a change of parts: the
			// changes that this position has yet to replay could bring back a row that it removed.
			newlyOwed = newlyOwed.Union(edit.Rescan)
		}
	}
	if len(newlyOwed) > 0 {
		at.Unscanned = at.Unscanned.Union(newlyOwed)
	}
	return at
}

// unheardBy takes back what a position claims only because its stream did not know of e.
func (e Edit) unheardBy(at position.Position) position.Position {
	if len(e.UnscannedAdds) > 0 {
		at.Unscanned = at.Unscanned.Subtract(e.UnscannedAdds)
	}
	if len(e.Scan) > 0 {
		at.Rows, at.Bytes = 0, 0 // The counts begin again, as the census does.
		at.OwedSince = at.OwedSince.Only(at.Unscanned.Subtract(e.Scan))
	}
	return at
}

func (e Editions) KeyBytes() (size int) {
	for _, edit := range e.Edits {
		size += len(strings.Join(slices.Concat(edit.FormerRules.Tables, edit.FormerRules.Columns, edit.FormerRules.Where), " "))
		size += len(edit.FormerRules.List)
		size += KeyBytes(edit.Scan) + KeyBytes(edit.Clear) + KeyBytes(edit.Rescan) + KeyBytes(edit.UnscannedAdds) + KeyBytes(edit.Passed)
		size += KeyBytes(slices.Concat(edit.Former.Parts...))
	}
	return size + KeyBytes(e.ChangesOnly)
}

func (e Editions) Proto() (edits []*fairfeedv1.Edit) {
	for _, edit := range e.Edits {
		edits = append(edits, &fairfeedv1.Edit{
			Edition: edit.Edition, Scan: edit.Scan.Proto(), Clear: edit.Clear.Proto(), Divided: edit.Divided,
			Rescan: edit.Rescan.Proto(), UnscannedAdds: edit.UnscannedAdds.Proto(), Passed: edit.Passed.Proto(),
			Reassigns: edit.Reassigns, Merged: edit.merged, ScansMoved: edit.ScansMoved, FormerDivision: edit.Former.proto(),
			FormerTables: edit.FormerRules.Tables, FormerColumns: edit.FormerRules.Columns, FormerWhere: edit.FormerRules.Where, Brings: edit.Brings,
			FormerNewTables: edit.FormerRules.NewTables, FormerAllowList: edit.FormerRules.List,
		})
	}
	return edits
}

// ForgottenDivision returns the division if no remembered edit tells it, and otherwise 0. Only then is it stored.
func (e Editions) ForgottenDivision() uint64 {
	if slices.ContainsFunc(e.Edits, func(edit Edit) bool { return edit.Divided && edit.Edition == e.Division }) {
		return 0
	}
	return e.Division
}

// storedEditions is a Shape or an ExportedSubscription.
type storedEditions interface {
	GetBaseEdition() uint64
	GetForgottenDivision() uint64
	GetFormerKeys() []*fairfeedv1.KeyRange
	GetChangesOnlyKeys() []*fairfeedv1.KeyRange
	GetEdits() []*fairfeedv1.Edit
}

// EditionsFromProto reads them from a stored shape or an export.
func EditionsFromProto(stored storedEditions) Editions {
	e := Editions{Base: stored.GetBaseEdition(), Division: stored.GetForgottenDivision(), Former: keys.SetFromProto(stored.GetFormerKeys())}
	e.ChangesOnly = keys.SetFromProto(stored.GetChangesOnlyKeys())
	for _, wire := range stored.GetEdits() {
		e = e.With(Edit{
			Edition: wire.GetEdition(), Divided: wire.GetDivided(), UnscannedAdds: keys.SetFromProto(wire.GetUnscannedAdds()),
			Scan: keys.SetFromProto(wire.GetScan()), Clear: keys.SetFromProto(wire.GetClear()), Rescan: keys.SetFromProto(wire.GetRescan()),
			Passed: keys.SetFromProto(wire.GetPassed()), Reassigns: wire.GetReassigns(), merged: wire.GetMerged(),
			FormerRules: Rules{Tables: wire.GetFormerTables(), Columns: wire.GetFormerColumns(), Where: wire.GetFormerWhere(),
				NewTables: wire.GetFormerNewTables(), List: wire.GetFormerAllowList()},
			ScansMoved: wire.GetScansMoved(), Brings: bringsOf(wire),
			Former: formerDivisionFromProto(wire.GetFormerDivision()),
		})
	}
	return e
}
