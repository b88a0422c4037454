package catalog

import (
	"slices"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

// formerDivision says which part had which keys before a change of parts. A key that moves with no scan resumes
// from an acknowledgement, and only the position that its former part stored tells which changes then come twice.
type formerDivision struct {
	// edition is the one that had divided the keys so.
	edition uint64
	// parts is empty if that is forgotten.
	parts admission.Division
	// unscanned says that some keys left their part with no scan.
	unscanned bool
	// acked has each part's last acknowledgement, unless that is forgotten.
	acked []*fairfeedv1.FormerDivision_Acknowledged
}

// FormerParts returns the parts that a change after ts has ended, if some keys left theirs with no scan.
// Each lists the keys that it had, but for those which have been added, removed or moved with a scan since.
// Only a stream knows which keys new rules clear, and when a rescan does, so its consumer goes by those clears.
func (s *Subscription) FormerParts(ts uint64) (former []*pullerv1.FormerPart) {
	edits := s.shape.editions.after(ts)
	if !slices.ContainsFunc(edits, func(e edit) bool { return e.former.unscanned }) {
		return nil
	}
	kept := keys.Set{keys.Everything}
	for _, edit := range slices.Backward(edits) {
		if len(edit.formerRules.Tables) == 0 {
			kept = kept.Subtract(edit.scan.Subtract(edit.rescan)).Subtract(edit.clear)
		}
		parts, hashed := edit.former.parts, edit.former.parts.Hashed()
		if edit.former.unscanned && len(parts) == 0 {
			former = append(former, new(pullerv1.FormerPart))
		}
		for i, spans := range parts {
			territory := keys.Share{Ranges: spans, HashedRanges: hashed, Part: uint32(i), Parts: uint32(len(parts))}
			part := &pullerv1.FormerPart{Division: edit.former.edition, Keys: territory.Intersect(kept).Proto()}
			if i < len(edit.former.acked) {
				part.AcknowledgedTs = edit.former.acked[i].GetTs()
			}
			former = append(former, part)
		}
	}
	return former
}

func (d formerDivision) proto() *fairfeedv1.FormerDivision {
	if len(d.parts) == 0 && !d.unscanned {
		return nil
	}
	parts := each(d.parts, func(spans keys.Set) *fairfeedv1.Keys { return &fairfeedv1.Keys{Ranges: spans.Proto()} })
	return &fairfeedv1.FormerDivision{Division: d.edition, Unscanned: d.unscanned, Parts: parts, Acknowledged: d.acked}
}

func formerDivisionFromProto(wire *fairfeedv1.FormerDivision) formerDivision {
	parts := each(wire.GetParts(), func(part *fairfeedv1.Keys) keys.Set { return keys.SetFromProto(part.GetRanges()) })
	return formerDivision{edition: wire.GetDivision(), unscanned: wire.GetUnscanned(), parts: parts, acked: wire.GetAcknowledged()}
}

// acknowledgements returns formerDivision.acked for e's present division.
func (e Standing) acknowledgements() []*fairfeedv1.FormerDivision_Acknowledged {
	return each(e.Progress, func(p PartProgress) *fairfeedv1.FormerDivision_Acknowledged {
		if p.edition < e.Division {
			return new(fairfeedv1.FormerDivision_Acknowledged)
		}
		return &fairfeedv1.FormerDivision_Acknowledged{Ts: p.TS, SnapshotRows: p.Rows, Edition: p.edition}
	})
}

// OutlastsDivision reports whether a part resumes from its position of an earlier division, and not from the acknowledged one.
// The position is exact for the keys that stayed. It says nothing of the others, so those must all be scanned again.
// It fails if the copy has gone back, so that neither will do.
func (c *Catalog) OutlastsDivision(sub *Subscription, issued *pullerv1.Reader, at position.Position) (bool, error) {
	if issued.SubscriptionId != sub.ID || int(issued.Part) >= len(sub.Parts) { // Identify says what is wrong.
		return false, nil
	}
	var moved keys.Set
	allScanned, hasNewParts := sub.shape.editions.knows(issued.Edition), false
	for _, edit := range sub.shape.editions.after(issued.Edition) {
		if edit.scansMoved {
			moved, hasNewParts = moved.Union(edit.clear), hasNewParts || len(edit.former.parts) < len(sub.Parts)
		} else if edit.divided || edit.reassigns { // A merged edit may stand for a division.
			allScanned = false
		}
	}
	switch {
	case !c.withProgress(sub).acknowledgedBeyond(issued, at):
		return allScanned && len(sub.Parts[issued.Part].Ranges.Subtract(moved)) > 0, nil
	case allScanned && !hasNewParts: // A new part has no position in that backup, and would not notice.
		return true, nil
	}
	return false, refused("the position is from before subscription %q was given other parts, and part %d has acknowledged a later one; "+
		"if your copy was restored from a backup, seek with a snapshot, and otherwise subscribe without a position", sub.Name, issued.Part)
}

// acknowledgedBeyond reports whether a part has gone on from its position of an earlier division. One that has been away since starts afresh.
func (e Standing) acknowledgedBeyond(issued *pullerv1.Reader, at position.Position) bool {
	if e.Progress[issued.Part].edition >= e.Division {
		return true
	}
	for _, edit := range slices.Backward(e.shape.editions.after(issued.Edition)) {
		switch former := edit.former; {
		case len(former.acked) == 0:
		case int(issued.Part) >= len(former.acked):
			return false
		case former.edition == issued.Division:
			last := former.acked[issued.Part]
			sameScan := last.GetTs() == at.TS && last.GetEdition() >= issued.Edition // A later edition counts its rows afresh.
			return last.GetTs() > at.TS || sameScan && last.GetSnapshotRows() > at.Rows
		case former.edition < issued.Division: // An import has undone the position's division.
			return former.acked[issued.Part].GetTs() > e.ImportTS()
		case former.acked[issued.Part].GetTs() != 0:
			return true
		}
	}
	return false
}
