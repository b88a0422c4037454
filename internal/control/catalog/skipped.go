package catalog

import (
	"net/url"
	"slices"
	"strings"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// SkippedRows reports whether s was asked to do without some rows or changes, and has not been asked for all its rows since.
// Its copy then differs from the store at every watermark.
func (s *Subscription) SkippedRows() bool {
	if s.head.SkippedRows == nil {
		return s.shape.mayLackRows(s.head)
	}
	// In a rolling upgrade, an earlier release may have added keys and left the record as it was.
	return *s.head.SkippedRows || !s.WantsRows() || s.shape.lacksRowsAfterEdits(nil)
}

// leavesSkipped is SkippedRows after the seek.
func (s seek) leavesSkipped(e entry) bool {
	return !s.snapshot && (e.sub.SkippedRows() || s.move != nil || s.ts > e.progress.Slowest().TS)
}

// mayLackRows stands in for the record that earlier releases did not keep. A generation that began with no rows may lack those of
// each key that it cannot be seen to have scanned, since any seek may have gone forward. A snapshot is a seek's only if no change can have brought it.
func (s *shape) mayLackRows(head *catalogv1.Head) bool {
	mayHaveScanned := s.editions.base != 0 || slices.ContainsFunc(s.editions.edits, func(e edit) bool { return len(e.scan) > 0 })
	beganWithRows := startsWithRows(head.Spec)
	if head.Generation > 1 {
		beganWithRows = head.Snapshot && !mayHaveScanned
	}
	var lacking keys.Set
	if !beganWithRows {
		lacking = keys.Set{keys.Everything}
	}
	return s.lacksRowsAfterEdits(lacking) || mayHaveLeftOutRows(head)
}

// lacksRowsAfterEdits reports whether a key is followed and not scanned, of those that the generation began by lacking or has added.
func (s *shape) lacksRowsAfterEdits(lacking keys.Set) bool {
	for _, edit := range s.editions.edits {
		lacking = lacking.Union(edit.unscannedAdds).Subtract(edit.scan)
	}
	return len(lacking.Intersect(s.ranges)) > 0
}

// mayHaveLeftOutRows reports whether an earlier release had leave to do so in this generation. It told a table nothing of them.
func mayHaveLeftOutRows(head *catalogv1.Head) bool {
	if head.Spec.Sink != "" && !strings.HasPrefix(strings.ToLower(head.Spec.Sink), "postgres") {
		return false
	}
	_, query, _ := strings.Cut(head.Spec.Sink, "?")
	params, _ := url.ParseQuery(query)
	return params.Get("dead-letter") != "" || slices.ContainsFunc(head.PassedKeys, func(passed *fairfeedv1.PassedKey) bool { return passed.Ts >= head.StartTs })
}
