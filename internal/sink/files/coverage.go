package files

import (
	"maps"
	"slices"
)

// coverage is the fields by which a reader tells whether the markers that it has found give every row.
type coverage struct {
	// Partial says that the subscription has skipped rows or changes.
	Partial bool `json:"partial,omitempty"`
	// ClearsAll says that the marker clears every key that its part follows.
	ClearsAll bool `json:"clears_all,omitempty"`
	// EndedParts is in part 0's first marker of an epoch. Nothing else would show that the chain of such a part is missing.
	EndedParts []endedPart `json:"ended_parts,omitempty"`
}

// endedPart names the last marker of a part that a change has ended.
type endedPart struct {
	Part     int    `json:"part"`
	Sequence uint64 `json:"sequence"`
	Epoch    uint64 `json:"epoch,string"`
}

// describeCoverage sets the next marker's. It asks the place only when that may have changed.
func (w *writer) describeCoverage() error {
	continues := w.last.Epoch == w.epoch && w.last.Session == w.part.Session && !w.last.isFiller()
	if continues && len(w.cleared) == 0 {
		w.next.Partial = w.last.Partial
		return nil
	}
	scope := w.part.Scope()
	kept := scope.Territory.Intersect(scope.Followed).Bounds()
	for _, cleared := range w.cleared {
		kept = kept.Subtract(cleared.Bounds())
	}
	// A reader of tables can begin only at a marker that lists them all.
	mayBegin := !w.part.Tables || w.next.Schema != nil && w.next.Schema.Whole
	w.next.coverage = coverage{Partial: scope.Skipped, ClearsAll: len(kept) == 0 && mayBegin}
	if continues || w.part.Number > 0 {
		return nil
	}
	ends, err := lastMarkers(w.ctx, w.chain.place, w.part.Source, w.part.Count)
	for _, part := range slices.Sorted(maps.Keys(ends)) {
		w.next.EndedParts = append(w.next.EndedParts, endedPart{part, ends[part].Sequence, ends[part].Epoch})
	}
	return err
}
