package replica

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strings"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// alteration is what a table needs to become one of the source's.
type alteration struct {
	next *Table
	// lost has the physical ids whose rows go, and empty says that all do.
	lost  []int64
	empty bool
	// reshaped says that the present rows may not fit next, and unmarks that it would not find their marks.
	reshaped, unmarks bool
	// setsAside says that an archive keeps the rows, though the table is to be empty. It sets those of moved aside in any case.
	setsAside bool
	moved     []int64
}

// plan changes nothing. It fails if the rows that stay cannot be given the new definition.
func (w *writer) plan(old *Table, source *fairfeedv1.Table) (a alteration, err error) {
	a.lost = slices.DeleteFunc(slices.Clone(old.PhysicalIDs), func(id int64) bool { return w.sources[id] == source })
	a.next = w.designFor(source, old, !old.has(rowIDColumnID))
	if a.next, err = w.loosen(old, a.next, source); err != nil {
		return a, err
	}
	unwidened := w.unwidened(source, old, a.next)
	a.reshaped, a.unmarks = reshaped(old, unwidened), old.Key != "" && w.conn.Digest(old) != w.conn.Digest(unwidened)
	a.empty = len(a.lost) == len(old.PhysicalIDs) || w.reloads(source) && a.reshaped
	if w.keeps(old) {
		w.spare(old, unwidened, source, &a)
	}
	if !a.empty && needsRows(w.removals.undropped(old), a.next) {
		var filled bool
		if filled, err = hasRows(w.conn, old.Name); filled {
			return a, w.needsSnapshot(old, "needs its rows again, because it has no key by which to find them or a column was converted")
		}
		a.empty = true
	}
	if a.empty {
		a.next = w.designFor(source, old, false)
	}
	return a, err
}

// reshaped reports whether rows that fit one definition may not fit another.
func reshaped(old, next *Table) bool {
	uniques := func(t *Table) []Index {
		return slices.DeleteFunc(slices.Clone(t.Indexes), func(index Index) bool { return !index.Unique })
	}
	columns := func(t *Table) []Column { return slices.DeleteFunc(slices.Clone(t.Columns), Column.isSpelling) }
	return !slices.Equal(columns(old), columns(next)) || !reflect.DeepEqual(uniques(old), uniques(next))
}

// alter gives a table the definition of source, and deletes the rows that source no longer has.
func (w *writer) alter(old *Table, source *fairfeedv1.Table) error {
	a, err := w.plan(old, source)
	if err != nil || reflect.DeepEqual(old, a.next) {
		return err
	}
	if a.setsAside {
		if filled, err := hasRows(w.conn, old.Name); err != nil {
			return err
		} else if filled {
			return w.startAfresh(old, source)
		}
	}
	w.stampDefinition(a.next)
	if !a.empty {
		if err := cmp.Or(w.doubtUnspelled(old, a.next, source), w.doubtUnscaled(old, a.next, source)); err != nil {
			return err
		}
		if old, err = w.prepareRows(old, a); err != nil {
			return err
		}
	}
	filled, err := w.withAddedValues(old, a.next, source, a.empty)
	if err == nil && a.empty {
		err = w.becomeEmpty(old, filled)
	} else if err == nil {
		err = w.become(old, filled, w.conn.Alter(compare(old, filled, false)))
	}
	if err == nil && filled.Partitioned {
		merged, partitions := *filled, source.GetPartitioning().GetPartitions()
		if merged.Partitioned = false; a.empty {
			partitions = nil
		}
		err, filled = w.become(filled, &merged, w.conn.Unpartition(filled, partitions)), &merged
	}
	if err != nil {
		return err
	}
	return w.become(filled, a.next, w.conn.Alter(compare(filled, a.next, false)))
}

// prepareRows deletes those that go, and the stale ones, which may not fit the new definition. It also moves aside each column
// that takes another's name. After a swap the table could look as it did, and the next owner could not tell that it was done.
// So it does one whose name another takes, since MySQL would then put the newcomer in its indexes.
func (w *writer) prepareRows(old *Table, a alteration) (*Table, error) {
	if len(a.moved) > 0 {
		if err := w.moveAsidePartitions(old, a.moved); err != nil {
			return nil, err
		}
	}
	var deletes []string
	if len(a.lost) > 0 {
		deletes = append(deletes, fmt.Sprintf("DELETE FROM %s WHERE %s IN %s", old.SQL(w.conn), old.PartitionColumn(), listIDs(a.lost)))
	}
	if w.progress.Stale[old.Serial] && (a.reshaped || a.unmarks) {
		deletes = append(deletes, w.deleteStale(old, "TRUE"), w.unmarkAll(old))
	}
	if len(deletes) > 0 {
		if err := w.step(intent{shrinks: old}, deletes...); err != nil {
			return nil, err
		}
	}
	aside := *old
	aside.ID, aside.Columns = a.next.ID, slices.Clone(old.Columns)
	for i, c := range old.Columns {
		name := a.next.Column(c.ID).Name
		another := func(columns []Column, name string) bool {
			return slices.ContainsFunc(columns, func(other Column) bool { return other.ID != c.ID && strings.EqualFold(other.Name, name) })
		}
		if name != c.Name && (another(old.Columns, name) || name != "" && another(a.next.Columns, c.Name)) {
			aside.Columns[i].Name = fmt.Sprint("_fairfeed_column_", c.ID)
		}
	}
	if slices.Equal(aside.Columns, old.Columns) {
		return old, nil
	}
	return &aside, w.become(old, &aside, w.conn.Alter(compare(old, &aside, false)))
}

// becomeEmpty destroys no row unless the server takes the new definition.
func (w *writer) becomeEmpty(old, next *Table) error {
	it, statements, err := w.emptying(old, next)
	switch {
	case err != nil:
		return err
	case it.shrinks == nil:
		return w.become(old, next, statements)
	}
	w.owned[next.ID] = next
	return w.step(it, statements...)
}

// emptying returns the step that gives a table another definition and no rows.
func (w *writer) emptying(old, next *Table) (intent, []string, error) {
	diff, it := compare(old, next, true), redefinition(old, next)
	statements := w.conn.Alter(diff)
	if filled, err := hasRows(w.conn, old.Name); err != nil || !filled {
		return it, statements, err
	}
	if rehearsal := w.conn.Rehearse(diff, w.modelName()); len(rehearsal) > 0 {
		if _, err := w.describeModel(rehearsal); err != nil {
			return it, nil, err
		}
	}
	// If the clear that calls for this is withdrawn after a crash, nothing else would tell that the rows are gone.
	w.noteEmptied(old)
	it.shrinks, it.misleads = old, true
	return it, append([]string{w.conn.Truncate(old), w.unmarkAll(old)}, statements...), nil
}

func (w *writer) become(old, next *Table, statements []string) error {
	if w.owned[next.ID] = next; reflect.DeepEqual(old, next) {
		return nil
	}
	if len(w.progress.Samples[old.ID]) > 0 && (old.ID != next.ID || !slices.Equal(old.KeyColumns(), next.KeyColumns())) {
		if err := cmp.Or(w.releaseAll(old), w.glance(old)); err != nil {
			return err
		}
	}
	it := redefinition(old, next)
	it.redefines = true
	return w.step(it, statements...)
}

func redefinition(old, next *Table) intent {
	return intent{Witness: next.Name, Removed: []Name{next.Name}, Added: []*Table{next}, misleads: slices.ContainsFunc(old.Columns, func(c Column) bool {
		return c.Differs || next.Column(c.ID).Name != c.Name || next.Column(c.ID).Type != c.Type
	})}
}

// withAddedValues returns next with each new column's default set to the value that the present rows have in it at the source.
func (w *writer) withAddedValues(old, next *Table, source *fairfeedv1.Table, empty bool) (*Table, error) {
	filled := *next
	filled.Columns, filled.Partitioned = slices.Clone(next.Columns), old.Partitioned
	if empty {
		return &filled, nil
	}
	for _, from := range append(slices.Clip(source.Columns), ownColumn(source, partitionColumnID, append(slices.Clip(old.PhysicalIDs), old.ID)[0])) {
		i := slices.IndexFunc(filled.Columns, func(c Column) bool { return c.ID == from.Id && c.Generated == "" })
		if i < 0 || old.has(from.Id) {
			continue
		}
		if w.leavesNull(old, source, filled.Columns[i]) {
			filled.Columns[i].Default = ""
			continue
		}
		added, err := row.Added(from)
		var literal []byte
		if err == nil && !added.IsNull() {
			literal, err = w.conn.AppendValue(nil, from, added)
		}
		if err == nil {
			filled.Columns[i].Default = string(literal)
		} else if needed, queryErr := hasRows(w.conn, old.Name); queryErr != nil {
			return nil, queryErr
		} else if needed {
			return nil, &Refusal{fmt.Errorf("the new column %q cannot be filled: %w", from.Name, err), InStatement}
		}
	}
	return &filled, nil
}

// dropHindrance makes a refusal pass if it comes of a foreign key between the replica's tables. An
// adopted table keeps the source's foreign keys, and the stream does not say when the source drops one.
func (w *writer) dropHindrance(altered Name, refusal error) error {
	drops, err := w.conn.Hindrances(altered, refusal)
	for _, source := range w.wanted {
		if statement := drops[nameOf(w.conn, source)]; statement != "" && (w.adopts || w.owned[source.Id] != nil) {
			return cmp.Or(w.lead.exec(statement), fmt.Errorf("a foreign key kept %s from being altered, so the sink has run: %s", altered, statement))
		}
	}
	return cmp.Or(err, refusal)
}
