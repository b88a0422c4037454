package subscription

import (
	"math"

	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/fail"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/model/sinkkind"
)

// Resumption is where a stream begins, and what its consumer must do first.
//
// A position is a timestamp, the keys whose rows it still owes, and the edition that its stream knew. What a
// stream must do follows from that position and the subscription alone, so a consumer that crashes has either
// done it, or is told again:
//
//  1. It owes what the position owed, and what the edits since have asked for (editions.advance).
//  2. It clears the keys that those edits removed or moved.
//  3. It clears the keys that it owes, if its copy may have older rows of them (Subscription.staleKeys).
//     That is always safe, since their rows are still to come. A widened position is the exception (surelyOwed).
//  4. It clears the keys whose first rows are yet to come, whoever may have left some in the copy (Subscription.unbegun).
//     For the same reason a snapshot begins by telling each part which keys it has.
//
// test/editions checks these rules against a model.
type Resumption struct {
	// From is the position that it resumes from, and Edition is that position's.
	From    position.Position
	Edition uint64
	// At is From under the current edition.
	At    position.Position
	Clear keys.Share
	// ClearOwn is the keys of which only this subscription's rows go.
	ClearOwn keys.Share
	// ClearTS is the timestamp in Clear's version: rows of this epoch from before it are void too.
	ClearTS uint64
	// Reassigned says that the part's own copy may have keys that are not the part's.
	Reassigned bool
	// Rolling says that pages are read as the stream goes along, from MinPageTS on, and not as of At.
	Rolling   bool
	MinPageTS uint64
	// ReplanTS, unless 0, says that the stream reads no page, and must resume again once it has reached this.
	ReplanTS uint64
	// Skips says that From has been moved on from the position, past DDLs that may have to stop the stream.
	Skips bool
}

// Resume returns how a part's stream begins at a position of some edition, or at its acknowledged one if from is nil.
func (e Standing) Resume(part uint32, from *position.Position, edition uint64) (Resumption, error) {
	sub, editions, share, acked := e.Subscription, e.Shape.Editions, e.Parts[part], e.Progress[part]
	if from != nil && !editions.Knows(edition) {
		return Resumption{}, fail.Aborted("subscription %q no longer knows the keys that the position stands for; seek with a snapshot", sub.Name)
	}
	if from == nil {
		from, edition = new(acked.Position(share.Ranges)), acked.Edition
		if part == 0 {
			from.TS = sub.leadersStart(acked, e.Progress.Slowest().TS)
		}
	}
	start := Resumption{From: *from, Edition: edition, At: editions.Advance(*from, edition), MinPageTS: sub.Edition}
	// Only a snapshot with which the generation began can be exact.
	start.Rolling = sub.Rolling || !sub.Snapshot || from.TS > sub.StartTS

	ofKeys, _ := editions.SplitTables(edition)
	cleared, reassigned := ofKeys.Since(edition)
	owed := start.surelyOwed(editions, acked).Intersect(share.Ranges)
	cleared = cleared.Union(sub.unbegun(owed, *from, edition))
	stale, staleUntil := sub.staleKeys(owed)
	isMirror := sub.SinkKind().Mirrors && !sinkkind.SkipsOf(sub.Head.Spec.Sink).Any() // No reload brings an archive the rows that are gone.
	if start.At.TS < staleUntil && isMirror && len(share.Ranges.Subtract(stale)) == 0 {
		// All its rows are about to be replaced. A replay would only have it undo DDLs, which those rows may not allow.
		start.Skips = true
		start.From.TS, start.From.Unscanned, start.At.TS = staleUntil, start.At.Unscanned, staleUntil
	}
	if start.At.TS < staleUntil {
		// A change from before staleUntil would bring a stale row back, so the stream replays those first.
		start.ReplanTS, start.MinPageTS = staleUntil, math.MaxUint64
	} else {
		cleared, start.ClearTS = cleared.Union(stale), staleUntil
	}
	strays, ownStrays := e.consumersStrays(part)
	start.Clear, start.ClearOwn = share.Territory.Intersect(cleared.Union(strays)), share.Territory.Intersect(ownStrays)
	start.Reassigned = reassigned || sub.Head.Spec.Sink == "" && len(owed) > 0 && sub.isAtStart(*from)
	return start, nil
}

// surelyOwed returns the owed keys that may be cleared. Those that only a widened position owes are whole, and
// if they were cleared, a consumer that then began from its acknowledged position would never get them again.
func (r Resumption) surelyOwed(editions Editions, acked PartProgress) keys.Set {
	switch origin := r.From.OriginAt(r.Edition); {
	case !r.From.Widened:
	case r.From.Cleared || origin != nil && editions.Knows(origin.Edition) && origin.TS > editions.Base:
		exact := position.Position{TS: origin.TS, Unscanned: origin.Uncleared}
		return r.At.Unscanned.Intersect(editions.Advance(exact, origin.Edition).Unscanned)
	case acked.TS <= r.From.TS: // The edits since the origin are forgotten, so the replay itself has been acknowledged.
		return r.At.Unscanned.Intersect(acked.Owed)
	}
	return r.At.Unscanned
}

func (s *Subscription) isAtStart(at position.Position) bool {
	return at.TS <= s.StartTS && at.Rows == 0
}

// unbegun returns the owed keys of a snapshot, or of an addition, that a position has not begun. A rescan's clear waits for its time,
// but takes nothing from a snapshot's: readers of files can do without the earlier ones only if that is whole.
func (s *Subscription) unbegun(owed keys.Set, at position.Position, edition uint64) (set keys.Set) {
	for _, edit := range s.Shape.Editions.After(edition) {
		set = set.Union(edit.Scan.Intersect(owed))
	}
	if s.isAtStart(at) {
		if s.Snapshot && len(owed.Subtract(set)) > 0 { // A rescan alone sets Snapshot too.
			return owed
		}
		set = owed
	}
	return set.Subtract(s.Shape.Editions.RescannedAfter(min(at.TS, edition)))
}

// staleKeys returns the owed keys of which a copy may have rows that the store no longer has, and
// the timestamp up to which changes may bring it more such rows.
func (s *Subscription) staleKeys(owed keys.Set) (stale keys.Set, until uint64) {
	editions, unexplained := s.Shape.Editions, owed
	for _, edit := range editions.Edits {
		if again := edit.Rescan.Intersect(owed); len(again) > 0 {
			stale, until = stale.Union(again), edit.Edition
		}
		unexplained = unexplained.Subtract(edit.Scan)
	}
	// What no edit asked for is owed since the generation began, or since an edit that is forgotten.
	switch {
	case len(unexplained) == 0:
		return stale, until
	case editions.Base != 0 && s.Rolling: // That edit may have been a rescan.
		return stale.Union(unexplained), max(until, editions.Base)
	case editions.Base != 0 || s.Generation > 1:
		return stale.Union(unexplained), until
	}
	return stale.Union(unexplained.Intersect(editions.Former)), until // An earlier subscription may have filled the copy.
}
