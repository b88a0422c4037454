package replica

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// Online schema changes give one table's name to another. Readers know a table by its name, but a rename takes along what
// they have added to it: indexes, columns and triggers, and in PostgreSQL views and grants. So such a table stays under
// its name, and the rows move instead: its own to a new table, and then those of the name's taker into it.
// The last transaction of each move records that the table it leaves stands for no rows. Any crash therefore
// leaves each of the source's tables in one of the server's. A table with nothing added is simply renamed.

// homeTerm is how long a swap of several statements may take.
const homeTerm = time.Hour

const sparePrefix = "_fairfeed_spare_"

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

// takers returns the ids of the tables that are due to get a name, by that name.
func (w *writer) takers() map[Name]int64 {
	takers := make(map[Name]int64)
	for id := range w.due {
		if source, t := w.wanted[id], w.owned[id]; source != nil && (t == nil || t.Name != nameOf(w.conn, source)) {
			takers[nameOf(w.conn, source)] = id
		}
	}
	return takers
}

// keepTables comes before any table is dropped or renamed.
func (w *writer) keepTables(takers map[Name]int64) error {
	if len(takers) == 0 {
		return nil
	}
	var kept []*Table
	evacuated := make(map[*Table]*Table)
	for _, id := range slices.Sorted(maps.Keys(w.owned)) {
		t := w.owned[id]
		if takers[t.Name] == 0 || w.missing[t.Serial] {
			continue
		}
		added, err := w.hasAdditions(t)
		if err == nil && added && w.wanted[id] != nil {
			t, err = w.evacuate(t)
			evacuated[t] = w.owned[id]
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
			if err := w.swapIn(taker, t, evacuated[t]); err != nil {
				return w.explainDDL(t.Name, w.dropHindrance(t.Name, err))
			}
		}
	}
	return nil
}

// swapIn pours taker into a table whose own rows are in spare, unless that is nil. If the taker has additions too,
// it gets those rows in exchange, since they may yet come to its name.
func (w *writer) swapIn(taker, into, spare *Table) error {
	exchanges, err := w.hasAdditions(taker)
	if err != nil {
		return err
	}
	left, err := w.pour(taker, into)
	if err == nil && exchanges && spare != nil && w.owned[spare.ID] == spare {
		left, err = w.pour(spare, left)
	}
	if err != nil {
		return err
	}
	w.unlisted[left.ID] = true
	return w.drop(left)
}

// bringHome undoes the first statement of a swap. It may add to w.due.
func (w *writer) bringHome(takers map[Name]int64) error {
	if len(takers) == 0 {
		return nil
	}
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

// standIn returns a table's definition for a husk.
func (w *writer) standIn(t *Table) *Table {
	empty := *t
	empty.ID, empty.PhysicalIDs, empty.Home, empty.FormerName = -1, nil, nil, Name{}
	for _, other := range w.owned {
		empty.ID = min(empty.ID, other.ID-1)
	}
	return &empty
}

// evacuate moves a table's rows to a new one, and returns what is left.
func (w *writer) evacuate(t *Table) (*Table, error) {
	spare := w.standIn(t)
	spare.Serial, spare.Partitioned = newSerial(), false
	spare.Table, w.owned[spare.ID] = sparePrefix+spare.Serial, spare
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
	filled.ID, filled.PhysicalIDs, filled.FormerName = from.ID, from.PhysicalIDs, from.FormerName
	it, statements, err := w.emptying(into, reshaped)
	if err != nil {
		return from, err
	}
	// Where a DDL is part of the transaction, readers never find the table empty.
	if it.misleads = true; w.conn.CommitsDDL() {
		err = w.step(it, statements...)
	} else {
		err = w.beginStep(it, statements...)
	}
	if err == nil {
		err = w.copyRows(from, into.Name, from.Written(), "TRUE")
	}
	if err == nil {
		err = w.lead.exec(w.unmarkAll(into))
	}
	if err == nil && w.progress.Stale[from.Serial] {
		w.progress.Stale[into.Serial] = true
		err = w.lead.exec(fmt.Sprintf("UPDATE fairfeed.stale_rows SET _fairfeed_table = %s WHERE _fairfeed_table = %s", w.conn.Text(into.Serial), w.conn.Text(from.Serial)))
	}
	if err != nil {
		return from, err
	}
	left = w.standIn(from)
	delete(w.owned, into.ID)
	w.owned[filled.ID], w.owned[left.ID] = &filled, left
	w.countStep()
	return left, w.record(intent{Removed: []Name{filled.Name, left.Name}, Added: []*Table{&filled, left}})
}

const (
	// A copy's statements have more rows each time, until they take copyTime. So the connection is never silent for long.
	firstCopiedRows, mostCopiedRows = 16, 16 << 10
	copyTime                        = 500 * time.Millisecond
)

// copyRows copies the rows that meet a condition into a husk, in the order of their key. It commits as it goes if DDLs do.
func (w *writer) copyRows(from *Table, into Name, columns []Column, condition string) error {
	var key []Column
	if from.Key != "" { // An adopted table may have none.
		key = from.sortedColumns()
	}
	rest, size := condition, firstCopiedRows
	for {
		began, some := time.Now(), rest
		next, err := w.cutAfter(from, key, rest, size)
		if len(next) > 0 {
			some += " AND " + w.conn.Ordered(key, "<", next)
		}
		var copied int64
		if err = cmp.Or(err, w.lead.begin()); err == nil {
			copied, err = w.conn.Copy(fmt.Sprintf("INSERT INTO %s (%s) SELECT %[2]s FROM %s WHERE %s", into.SQL(w.conn), Names(w.conn, columns), from.SQL(w.conn), some))
		}
		switch {
		case err != nil || len(next) == 0:
			return err
		case copied == 0: // The first columns of the key do not tell those rows apart.
			size *= 2
			continue
		case time.Since(began) < copyTime:
			size = min(2*size, mostCopiedRows)
		case time.Since(began) > 2*copyTime:
			size = (size + 1) / 2
		}
		if rest = condition + " AND " + w.conn.Ordered(key, ">=", next); w.conn.CommitsDDL() {
			if err := w.lead.commit(w.progress, 0); err != nil {
				return err
			}
		}
	}
}

// cutAfter returns the literals of some columns in the row that follows the first so many which meet a condition, if there is one.
func (w *writer) cutAfter(t *Table, columns []Column, condition string, rows int) ([]string, error) {
	if len(columns) == 0 {
		return nil, nil
	}
	found, err := Query(w.conn, rowAt(w.conn, t, columns, " WHERE "+condition, rows))
	return slices.Concat(found...), err
}
