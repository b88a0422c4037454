package catalog

// SkippedRows reports whether s was asked to do without some rows or changes, and has not been asked for all its rows since.
// Its copy then differs from the store at every watermark.
func (s *Subscription) SkippedRows() bool { return s.head.SkippedRows || !s.WantsRows() }

// leavesSkipped is SkippedRows after the seek.
func (s seek) leavesSkipped(e entry) bool {
	return !s.snapshot && (e.sub.SkippedRows() || s.move != nil || s.ts > e.progress.Slowest().TS)
}
