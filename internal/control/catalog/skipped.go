package catalog

// SkippedRows reports whether s was asked to do without some rows or changes, and has not been asked for all its rows since.
// Its copy then differs from the store at every watermark.
func (s *Subscription) SkippedRows() bool {
	// An earlier release kept no record. But only a seek or an import gives all its rows to one that began with none.
	neverFilled := !startsWithRows(s.head.Spec) && s.head.Generation == 1 && s.head.ImportTs == 0
	return s.head.SkippedRows || !s.WantsRows() || neverFilled
}

// leavesSkipped is SkippedRows after the seek.
func (s seek) leavesSkipped(e entry) bool {
	return !s.snapshot && (e.sub.SkippedRows() || s.move != nil || s.ts > e.progress.Slowest().TS)
}
