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

// wasNeverFilled is for an earlier release's export. That release's own import would have left a rescan among the edits.
func (in *imported) wasNeverFilled() bool {
	editions := in.shape.editions
	return in.epoch == 0 && !startsWithRows(in.head.Spec) && in.head.Generation == 1 && editions.base == 0 && len(editions.rescannedAfter(0)) == 0
}
