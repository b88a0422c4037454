package replica

import (
	"fmt"
	"maps"
	"reflect"
	"slices"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// An archive keeps its rows in their table for as long as they fit it. A table that the source has dropped stays the
// sink's, as an abandoned one, and goes on as the next of its name. Rows that do not fit are set aside with their table.

// keeps reports whether an archive keeps the rows that a table would lose in becoming source.
func (w *writer) keeps(old *Table, source *fairfeedv1.Table) bool {
	ids := schema.PhysicalIDs(source)
	reloads := old.abandoned() || slices.ContainsFunc(ids, func(id int64) bool { return w.cleared[id] })
	return w.turn.Skips.Any() && w.turn.KeepsRows(old.PhysicalIDs, ids, reloads)
}

// fitsArchive reports whether a table's rows can stay in it. Another table's columns have ids of their own, and so have its rows.
func fitsArchive(old *Table, a alteration) bool {
	return !needsRows(old, a.next) && (old.ID == a.next.ID || !a.reshaped && !old.has(rowIDColumnID))
}

// loosen returns next without the keys and the NOT NULLs that an archive's table lacks so far.
// The source has checked those only against the rows that it still has.
func (w *writer) loosen(old, next *Table, source *fairfeedv1.Table) (*Table, error) {
	if !w.turn.Skips.Any() {
		return next, nil
	}
	loose := *next
	loose.Columns, loose.Indexes = slices.Clone(next.Columns), slices.Clone(next.Indexes)
	for i, c := range loose.Columns {
		loose.Columns[i].NotNull = c.NotNull && (!old.has(c.ID) || old.Column(c.ID).NotNull)
	}
	key := slices.IndexFunc(next.Indexes, func(index Index) bool { return index.Name == next.Key })
	for i := range loose.Indexes {
		index := &loose.Indexes[i]
		holds := func(former Index) bool { return former.Unique && slices.Equal(former.Parts, index.Parts) }
		if i == key || slices.ContainsFunc(old.Indexes, holds) {
			continue
		}
		if index.Primary { // MySQL reserves that one's name.
			index.Name, loose.Indexes[key].Primary = ownName(source, "primary_key"), true
		}
		index.Primary, index.Unique = false, false
	}
	if reflect.DeepEqual(&loose, next) {
		return next, nil
	}
	if filled, err := hasRows(w.conn, old.Name); err != nil || !filled {
		return next, err
	}
	return &loose, nil
}

// archive deals with the tables that are due and not wanted, before any could be dropped or overwritten.
// It leaves dropUnwanted those whose names a new table takes, and the empty ones that are in the way of a rename.
func (w *writer) archive() error {
	if !w.turn.Skips.Drop {
		return nil
	}
	takers := make(map[Name]int64)
	for id := range w.due {
		if source := w.wanted[id]; source != nil {
			takers[nameOf(w.conn, source)] = id
		}
	}
	for _, id := range slices.Sorted(maps.Keys(w.owned)) {
		var err error
		switch t, taker := w.owned[id], takers[w.owned[id].Name]; {
		case w.wanted[id] != nil || w.missing[t.Serial]:
		case taker == 0 && t.abandoned():
			delete(w.due, id)
		case taker == 0:
			delete(w.due, id)
			w.noteAltered(id)
			t.PhysicalIDs = nil
			w.progress.forget(t.ID)
			err = w.step(intent{Removed: []Name{t.Name}, Added: []*Table{t}}, w.unmarkAll(t))
		case w.owned[taker] != nil:
			w.due[id] = true
			_, err = w.setAside(id)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// setAside gives an owned table another name, and the sink lets go of it. It does nothing if the table is empty.
func (w *writer) setAside(id int64) (done bool, _ error) {
	t := w.owned[id]
	if filled, err := hasRows(w.conn, t.Name); err != nil || !filled {
		return false, err
	}
	delete(w.owned, id)
	w.progress.forget(t.ID)
	kept := Name{t.Database, w.conn.Fit(fmt.Sprintf("%.36s_archived_%s", t.Table, t.Serial))}
	statements := append(w.conn.Retire(t.Name, "_fairfeed_"+t.Serial+"_"), w.conn.Rename([]Move{{t.Name, kept}})...)
	return true, w.step(intent{Witness: t.Name, Removed: []Name{t.Name}, misleads: true}, statements...)
}
