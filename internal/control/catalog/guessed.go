package catalog

import (
	"slices"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
)

// forgetGuess takes out of a stored head what release 9638e84 guessed about the rows that an earlier one had skipped.
// That release gave the catalog its first id. So a subscription that is older has a true record only if it has had a snapshot since.
func (c *Catalog) forgetGuess(head *catalogv1.Head, s *shape) {
	firstID := slices.Concat(c.meta.GetFormerIds(), []uint64{c.meta.GetCatalogId()})[0]
	if head.SkipsChecked || head.Id >= firstID || head.ImportTs >= firstID {
		return
	}
	// A change that scans a few keys counts as a snapshot too.
	mayHaveScanned := s.editions.base != 0 || slices.ContainsFunc(s.editions.edits, func(e edit) bool { return len(e.scan) > 0 })
	reloaded := head.NoEmptyValues || head.Snapshot && head.StartTs >= firstID && !mayHaveScanned
	if head.SkipsChecked = true; !reloaded {
		head.SkippedRows = nil
	}
}
