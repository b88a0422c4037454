package subscription

import (
	"slices"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/convert"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/fail"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

// FormerDivision says which part had which keys before a change of parts. A key that moves with no scan resumes
// from an acknowledgement, and only the position that its former part stored tells which changes then come twice.
type FormerDivision struct {
	// Edition is the one that had divided the keys so.
	Edition uint64
	// Parts is empty if that is forgotten.
	Parts admission.Division
	// Unscanned says that some keys left their part with no scan.
	Unscanned bool
	// Acked has each part's last acknowledgement, unless that is forgotten.
	Acked []*fairfeedv1.FormerDivision_Acknowledged
}

// FormerParts returns the parts that a change after ts has ended, if some keys left theirs with no scan.
// Each lists the keys that it had, but for those which have been added, removed or moved with a scan since.
// Only a stream knows which keys new rules clear, and when a rescan does, so its consumer goes by those clears.
func (s *Subscription) FormerParts(ts uint64) (former []*pullerv1.FormerPart) {
	edits := s.Shape.Editions.After(ts)
	if !slices.ContainsFunc(edits, func(e Edit) bool { return e.Former.Unscanned }) {
		return nil
	}
	kept := keys.Set{keys.Everything}
	for _, edit := range slices.Backward(edits) {
		if len(edit.FormerRules.Tables) == 0 {
			kept = kept.Subtract(edit.Scan.Subtract(edit.Rescan)).Subtract(edit.Clear)
		}
		parts, hashed := edit.Former.Parts, edit.Former.Parts.Hashed()
		if edit.Former.Unscanned && len(parts) == 0 {
			former = append(former, new(pullerv1.FormerPart))
		}
		for i, spans := range parts {
			territory := keys.Share{Ranges: spans, HashedRanges: hashed, Part: uint32(i), Parts: uint32(len(parts))}
			part := &pullerv1.FormerPart{Division: edit.Former.Edition, Keys: territory.Intersect(kept).Proto()}
			if i < len(edit.Former.Acked) {
				part.AcknowledgedTs = edit.Former.Acked[i].GetTs()
			}
			former = append(former, part)
		}
	}
	return former
}

func (d FormerDivision) proto() *fairfeedv1.FormerDivision {
	if len(d.Parts) == 0 && !d.Unscanned {
		return nil
	}
	parts := convert.Each(d.Parts, func(spans keys.Set) *fairfeedv1.Keys { return &fairfeedv1.Keys{Ranges: spans.Proto()} })
	return &fairfeedv1.FormerDivision{Division: d.Edition, Unscanned: d.Unscanned, Parts: parts, Acknowledged: d.Acked}
}

func formerDivisionFromProto(wire *fairfeedv1.FormerDivision) FormerDivision {
	parts := convert.Each(wire.GetParts(), func(part *fairfeedv1.Keys) keys.Set { return keys.SetFromProto(part.GetRanges()) })
	return FormerDivision{Edition: wire.GetDivision(), Unscanned: wire.GetUnscanned(), Parts: parts, Acked: wire.GetAcknowledged()}
}

// OutlastsDivision reports whether a part resumes from its position of an earlier division, and not from the acknowledged one.
// The position is exact for the keys that stayed. It says nothing of the others, so those must all be scanned again.
// It fails if the copy has gone back, so that neither will do.
func (e Standing) OutlastsDivision(issued *pullerv1.Reader, at position.Position) (bool, error) {
	sub := e.Subscription
	if issued.SubscriptionId != sub.ID || int(issued.Part) >= len(sub.Parts) { // Identify says what is wrong.
		return false, nil
	}
	var moved keys.Set
	allScanned, hasNewParts := sub.Shape.Editions.Knows(issued.Edition), false
	for _, edit := range sub.Shape.Editions.After(issued.Edition) {
		if edit.ScansMoved {
			moved, hasNewParts = moved.Union(edit.Clear), hasNewParts || len(edit.Former.Parts) < len(sub.Parts)
		} else if edit.Divided || edit.Reassigns { // A merged edit may stand for a division.
			allScanned = false
		}
	}
	switch {
	case !e.acknowledgedBeyond(issued, at):
		return allScanned && len(sub.Parts[issued.Part].Ranges.Subtract(moved)) > 0, nil
	case allScanned && !hasNewParts: // A new part has no position in that backup, and would not notice.
		return true, nil
	}
	return false, fail.Refused("the position is from before subscription %q was given other parts, and part %d has acknowledged a later one; "+
		"if your copy was restored from a backup, seek with a snapshot, and otherwise subscribe without a position", sub.Name, issued.Part)
}

// acknowledgedBeyond reports whether a part has gone on from its position of an earlier division. One that has been away since starts afresh.
func (e Standing) acknowledgedBeyond(issued *pullerv1.Reader, at position.Position) bool {
	if e.Progress[issued.Part].Edition >= e.Division {
		return true
	}
	for _, edit := range slices.Backward(e.Shape.Editions.After(issued.Edition)) {
		switch former := edit.Former; {
		case len(former.Acked) == 0:
		case int(issued.Part) >= len(former.Acked):
			return false
		case former.Edition == issued.Division:
			last := former.Acked[issued.Part]
			sameScan := last.GetTs() == at.TS && last.GetEdition() >= issued.Edition // A later edition counts its rows afresh.
			return last.GetTs() > at.TS || sameScan && last.GetSnapshotRows() > at.Rows
		case former.Edition < issued.Division: // An import has undone the position's division.
			return former.Acked[issued.Part].GetTs() > e.ImportTS()
		case former.Acked[issued.Part].GetTs() != 0:
			return true
		}
	}
	return false
}
