package replica

import (
	"slices"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// A server builds an index faster from all the rows than row by row. So a table that
// is created for a snapshot gets the indexes that constrain nothing just before its watermark.

// designFor is design with the widenings that are due, and without those indexes while the table loads.
func (w *writer) designFor(source *fairfeedv1.Table, old *Table, ownKey bool) *Table {
	t := design(w.conn, source, w.widened(source, old), old.Serial, ownKey)
	if t.Home, t.FormerName, t.DefinedTS = old.Home, old.FormerName, old.DefinedTS; w.loading[source.Id] {
		t.Indexes = slices.DeleteFunc(t.Indexes, func(index Index) bool {
			// MySQL demands an index for AUTO_INCREMENT.
			return !index.Unique && !slices.ContainsFunc(source.Columns, func(c *fairfeedv1.Column) bool { return c.AutoIncrement && c.Id == index.Parts[0].Column })
		})
	}
	return t
}

// endLoads builds the indexes. Nothing may be uncommitted.
func (w *writer) endLoads() error {
	for id := range w.loading {
		w.due[id] = true
	}
	clear(w.loading)
	return w.settle()
}
