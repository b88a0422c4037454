package catalog

import "github.com/fairfeed/fairfeed/internal/model/keys"

// SkippedRows reports whether s was asked to do without some rows or changes, and has not been asked for all its rows since.
// Its copy then differs from the store at every watermark. That is assumed where a release kept no record.
func (s *Subscription) SkippedRows() bool {
	return s.head.SkippedRows == nil || *s.head.SkippedRows || !s.WantsRows() || s.shape.hasUnscannedAdds()
}

// leavesSkipped is SkippedRows after the seek.
func (s seek) leavesSkipped(e entry) bool {
	if s.snapshot {
		return len(s.unscannedKeys(e.sub).Intersect(e.sub.Ranges)) > 0
	}
	return e.sub.SkippedRows() || s.move != nil || s.ts > e.progress.Slowest().TS
}

// hasUnscannedAdds also finds the keys that such a release added during a rolling upgrade, leaving the record as it was.
func (s *shape) hasUnscannedAdds() bool {
	var lacking keys.Set
	for _, edit := range s.editions.edits {
		lacking = lacking.Union(edit.unscannedAdds).Subtract(edit.scan)
	}
	return len(lacking.Intersect(s.ranges)) > 0
}
