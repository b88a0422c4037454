package replica

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// Online schema changes give one table's name to another. Readers know a table by its name, but a rename takes along what
// they have added to it: indexes, columns and triggers, and in PostgreSQL views and grants. So such a table stays under
// its name, and the rows move instead: its own to a new table, and then those of the name's taker into it.
// Each move is one transaction, which also records that the table it leaves stands for no rows. Any crash therefore
// leaves each of the source's tables in one of the server's. A table with nothing added is simply renamed.

// homeTerm is how long a swap of several statements may take.
const homeTerm = time.Hour

// home is a name that a table has left, with something added to it. It goes back if another takes the name within homeTerm.
type home struct {
	Name
	TS uint64
}

func (w *writer) isAwayFromHome(t *Table) bool {
	return t.Home != nil && t.Home.TS <= w.schemaTS && tso.Sub(w.schemaTS, t.Home.TS) <= homeTerm
}

// noteHome comes before a table is renamed.
func (w *writer) noteHome(t *Table, next Name) error {
	if w.isAwayFromHome(t) {
		if t.Home.Name == next {
			t.Home = nil
		}
		return nil
	}
	added, err := w.hasAdditions(t)
	if t.Home = nil; added {
		t.Home = &home{t.Name, w.schemaTS}
	}
	return err
}

func (w *writer) hasAdditions(t *Table) (bool, error) {
	rows, err := Query(w.conn, w.conn.Additions(t))
	return len(rows) > 0, err
}

// keepTables comes before any table is dropped or renamed. It may add to w.due.
func (w *writer) keepTables() error {
	takers := make(map[Name]int64)
	for id := range w.due {
		if source, t := w.wanted[id], w.owned[id]; source != nil && (t == nil || t.Name != nameOf(w.conn, source)) {
			takers[nameOf(w.conn, source)] = id
		}
	}
	if len(takers) == 0 {
		return nil
	}
	if err := w.bringHome(takers); err != nil {
		return err
	}
	var kept []*Table
	for _, id := range slices.Sorted(maps.Keys(w.owned)) {
		t := w.owned[id]
		if takers[t.Name] == 0 || w.missing[t.Serial] {
			continue
		}
		added, err := w.hasAdditions(t)
		if err == nil && added && w.wanted[id] != nil {
			t, err = w.evacuate(t)
		}
		if err != nil {
			return w.explainDDL(t.Name, err)
		}
		if added {
			kept = append(kept, t)
		}
	}
	for _, t := range kept {
		if taker := w.owned[takers[t.Name]]; taker != nil && !w.missing[taker.Serial] { // Otherwise dropUnwanted hands it over.
			left, err := w.pour(taker, t)
			if err == nil {
				w.unlisted[left.ID] = true
				err = w.drop(left)
			}
			if err != nil {
				return w.explainDDL(t.Name, w.dropHindrance(t.Name, err))
			}
		}
	}
	return nil
}

// bringHome undoes the first statement of a swap.
func (w *writer) bringHome(takers map[Name]int64) error {
	free := maps.Clone(takers)
	for _, t := range w.owned {
		delete(free, t.Name)
	}
	names := make(map[int64]Name)
	for _, id := range slices.Sorted(maps.Keys(w.owned)) {
		if t := w.owned[id]; w.isAwayFromHome(t) && free[t.Home.Name] != 0 && free[t.Home.Name] != id && !w.missing[t.Serial] {
			names[id], w.due[id] = t.Home.Name, true
			delete(free, t.Home.Name)
		}
	}
	return w.move(names)
}

// standIn returns a table's definition for one that stands for none of the source's rows.
func (w *writer) standIn(t *Table) *Table {
	empty := *t
	empty.ID, empty.PhysicalIDs, empty.Home = -1, nil, nil
	for w.owned[empty.ID] != nil {
		empty.ID--
	}
	return &empty
}

// evacuate moves a table's rows to a new one, and returns what is left.
func (w *writer) evacuate(t *Table) (*Table, error) {
	spare := w.standIn(t)
	spare.Serial, spare.Partitioned = newSerial(), false
	spare.Table, w.owned[spare.ID] = "_fairfeed_spare_"+spare.Serial, spare
	if err := w.step(intent{Witness: spare.Name, Added: []*Table{spare}}, w.conn.Create(spare)...); err != nil {
		return t, err
	}
	return w.pour(t, spare)
}

// pour gives into the definition and the rows of from, and returns what is left of that. into's own rows must be unwanted.
func (w *writer) pour(from, into *Table) (left *Table, _ error) {
	reshaped := w.standIn(from)
	reshaped.Name, reshaped.Serial, reshaped.Partitioned = into.Name, into.Serial, into.Partitioned
	filled := *reshaped
	filled.ID, filled.PhysicalIDs = from.ID, from.PhysicalIDs
	it, statements, err := w.emptying(into, reshaped)
	if err != nil {
		return from, err
	}
	columns := Names(w.conn, from.Written())
	it.filling = []string{w.unmarkAll(into), fmt.Sprintf("INSERT INTO %s (%s) SELECT %[2]s FROM %s", into.SQL(w.conn), columns, from.SQL(w.conn))}
	if w.progress.Stale[from.Serial] {
		w.progress.Stale[into.Serial] = true
		it.filling = append(it.filling, fmt.Sprintf("UPDATE fairfeed.stale_rows SET _fairfeed_table = %s WHERE _fairfeed_table = %s",
			w.conn.Text(into.Serial), w.conn.Text(from.Serial)))
	}
	left = w.standIn(from)
	it.filled, it.misleads = []*Table{&filled, left}, true
	delete(w.owned, into.ID)
	w.owned[filled.ID], w.owned[left.ID] = &filled, left
	return left, w.step(it, statements...)
}
