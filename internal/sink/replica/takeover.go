package replica

import (
	"slices"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// TiCDC's checkpoint stands at a DDL both before and after it has run that. So a takeover's stream begins just below the checkpoint, and
// the sink takes no table until it has seen what comes next. If that is a DDL which the tables show, it takes them as they are after it.

// isTakingOver reports whether the stream has brought nothing yet but the list of the tables that are to be adopted with their rows.
func (w *writer) isTakingOver() bool {
	return w.committing == nil && w.adopts && w.progress.Position == nil && w.schemaTS == w.listTS && w.window.bytes == 0 && len(w.cleared) == 0
}

// passesTakeover reports whether the tables have had the stream's first schema change, and so must not be adopted before it.
func (w *writer) passesTakeover(changes []*fairfeedv1.TableChange) (hasRun bool, _ error) {
	wereBefore := true
	for _, c := range changes {
		before, err := w.hasTable(c.Before)
		if err != nil {
			return false, err
		}
		after, err := w.hasTable(c.After)
		if err != nil {
			return false, err
		}
		if c.After == nil { // Another table may have taken the dropped one's name.
			o, err := w.occupantOf(nameOf(w.conn, c.Before))
			if err != nil {
				return false, err
			}
			after = !o.exists || slices.ContainsFunc(changes, func(other *fairfeedv1.TableChange) bool {
				return other.After != nil && nameOf(w.conn, other.After) == nameOf(w.conn, c.Before)
			})
		}
		if wereBefore = wereBefore && (before || c.Before == nil); !after {
			return false, nil
		}
	}
	// A table with more than a definition has still fits that. So tables that fit both have had what was added, and still have what was dropped.
	hasRun = !wereBefore || !slices.ContainsFunc(changes, takesAway)
	for _, c := range changes {
		switch {
		case c.Before == nil || c.After == nil:
		case hasRun:
			w.listed[c.After.Id] = w.listed[c.After.Id] || !c.Emptied
		case !schema.NamedAlike(c.Before, c.After): // Names were swapped, and nothing shows whether the tables have had that.
			w.doubt(c.After)
		}
	}
	return hasRun, nil
}

// hasTable reports whether the server has a table that could be adopted as source, with its rows.
func (w *writer) hasTable(source *fairfeedv1.Table) (bool, error) {
	if source == nil {
		return false, nil
	}
	t := translate(w.conn, w.conn.Widen(source, w.conn.Widenings(source, nil, nil)), newSerial())
	found, err := w.describe(t.Name)
	if err != nil || len(found.columns) == 0 {
		return false, err
	}
	if _, err = w.fit(t, found, source); err == nil {
		err = w.checkDerived(t, found, source)
	}
	if destination.IsPermanent(err) {
		return false, nil
	}
	return err == nil, err
}

// takesAway reports whether a table loses rows, a column, an index or a name.
func takesAway(c *fairfeedv1.TableChange) bool {
	if c.Before == nil || c.After == nil {
		return c.After == nil
	}
	columns := slices.Concat(c.After.Columns, c.After.VirtualColumns)
	return len(schema.Emptied(c)) > 0 || !schema.NamedAlike(c.Before, c.After) ||
		slices.ContainsFunc(slices.Concat(c.Before.Columns, c.Before.VirtualColumns), func(old *fairfeedv1.Column) bool {
			return !slices.ContainsFunc(columns, func(column *fairfeedv1.Column) bool { return column.Id == old.Id })
		}) ||
		slices.ContainsFunc(c.Before.Indexes, func(old *fairfeedv1.Index) bool {
			return !slices.ContainsFunc(c.After.Indexes, func(index *fairfeedv1.Index) bool { return index.Name == old.Name })
		})
}
