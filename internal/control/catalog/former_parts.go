package catalog

import (
	"slices"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/model/keys"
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
}

// FormerParts returns the parts that a change after ts has ended, if some keys left theirs with no scan.
// Each lists the keys that it had, but for those which have been cleared or scanned since.
func (s *Subscription) FormerParts(ts uint64) (former []*pullerv1.FormerPart) {
	edits := s.shape.editions.edits
	if !slices.ContainsFunc(edits, func(e edit) bool { return e.edition > ts && e.former.unscanned }) {
		return nil
	}
	kept := keys.Set{keys.Everything}
	for _, edit := range slices.Backward(edits) {
		if edit.edition <= ts {
			break
		}
		kept = kept.Subtract(edit.scan).Subtract(edit.clear)
		parts, hashed := edit.former.parts, edit.former.parts.Hashed()
		if edit.former.unscanned && len(parts) == 0 {
			former = append(former, new(pullerv1.FormerPart))
		}
		for i, spans := range parts {
			territory := keys.Share{Ranges: spans, HashedRanges: hashed, Part: uint32(i), Parts: uint32(len(parts))}
			former = append(former, &pullerv1.FormerPart{Division: edit.former.edition, Keys: territory.Intersect(kept).Proto()})
		}
	}
	return former
}

func (d formerDivision) proto() *fairfeedv1.FormerDivision {
	if len(d.parts) == 0 && !d.unscanned {
		return nil
	}
	wire := &fairfeedv1.FormerDivision{Division: d.edition, Unscanned: d.unscanned}
	for _, spans := range d.parts {
		wire.Parts = append(wire.Parts, &fairfeedv1.Keys{Ranges: spans.Proto()})
	}
	return wire
}

func formerDivisionFromProto(wire *fairfeedv1.FormerDivision) formerDivision {
	d := formerDivision{edition: wire.GetDivision(), unscanned: wire.GetUnscanned()}
	for _, part := range wire.GetParts() {
		d.parts = append(d.parts, keys.SetFromProto(part.GetRanges()))
	}
	return d
}
