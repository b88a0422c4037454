package catalog

import (
	"slices"
	"time"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// Release 9638e84 guessed whether an earlier one had skipped rows, and stored that as a true record. Exports passed it on, up to this format.
const lastFormatWithGuesses = 4

// mostTakeovers is how far a part's sessions are taken to have risen with no import. They count in microseconds.
const mostTakeovers = 50 * time.Millisecond

// forgetStoredGuess is forgetGuess for a head of this catalog.
func (c *Catalog) forgetStoredGuess(head *catalogv1.Head, s *shape) {
	firstID := slices.Concat(c.meta.GetFormerIds(), []uint64{c.meta.GetCatalogId()})[0]
	forgetGuess(head, s, max(firstID, head.ImportTs))
}

// forgetExportedGuess is forgetGuess for an export of that catalog. Only its sessions tell whether it had been imported there, and when.
func (in *imported) forgetExportedGuess(catalogID uint64) {
	var importTS uint64
	if session := slices.Max(in.head.Sessions); session != 0 {
		importTS = tso.Add(tso.FromTime(time.UnixMicro(int64(session))), -mostTakeovers)
	}
	in.head.SkipsChecked = false
	forgetGuess(in.head, in.shape, max(catalogID, importTS))
	in.head.SkipsChecked = true
}

// forgetGuess drops the record of a subscription that was made before since, unless it has had all its rows after that.
// The release that guessed gave each catalog its id, so a subscription that was made there later, and never moved, has a true record.
func forgetGuess(head *catalogv1.Head, s *shape, since uint64) {
	if head.SkipsChecked || head.Id >= since || len(head.Spec.Tables) > 0 { // Neither release followed tables.
		return
	}
	// A change that scans a few keys counts as a snapshot too.
	mayHaveScanned := s.editions.base != 0 || slices.ContainsFunc(s.editions.edits, func(e edit) bool { return len(e.scan) > 0 })
	reloaded := head.NoEmptyValues || head.Snapshot && head.StartTs >= since && !mayHaveScanned || s.refilledAfter(since-1)
	if head.SkipsChecked = true; !reloaded {
		head.SkippedRows = nil
	}
}
