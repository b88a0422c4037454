package catalog

import (
	"slices"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// SkippedRows reports whether s was asked to do without some rows or changes, and has not been asked for all its rows since.
// Its copy then differs from the store at every watermark.
func (s *Subscription) SkippedRows() bool {
	if s.head.SkippedRows == nil {
		return s.shape.mayLackRows(s.head)
	}
	return *s.head.SkippedRows || !s.WantsRows()
}

// leavesSkipped is SkippedRows after the seek.
func (s seek) leavesSkipped(e entry) bool {
	return !s.snapshot && (e.sub.SkippedRows() || s.move != nil || s.ts > e.progress.Slowest().TS)
}

// mayLackRows stands in for the record that earlier releases did not keep. One that began with no rows lacks those of
// each key that it cannot be seen to have scanned. A snapshot is a seek's only if no change can have brought it.
func (s *shape) mayLackRows(head *catalogv1.Head) bool {
	mayHaveScanned := s.editions.base != 0 || slices.ContainsFunc(s.editions.edits, func(e edit) bool { return len(e.scan) > 0 })
	soughtWithRows := head.Generation > 1 && head.Snapshot && !mayHaveScanned
	var lacking keys.Set
	if !startsWithRows(head.Spec) && !soughtWithRows {
		lacking = keys.Set{keys.Everything}
	}
	for _, edit := range s.editions.edits {
		lacking = lacking.Union(edit.unscannedAdds).Subtract(edit.scan)
	}
	return len(lacking.Intersect(s.ranges)) > 0
}
