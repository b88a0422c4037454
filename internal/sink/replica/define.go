package replica

import (
	"crypto/rand"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// Define only notes what is wanted, and the server follows before the next row or flush. A stream that resumes just
// before a schema change lists the old tables first, and so nothing undoes what an earlier owner has done for that change.
func (w *writer) Define(s destination.Schema) error {
	w.schemaTS = s.TS
	if p := &w.progress; p.Adopted != 0 && p.Adopted != w.turn.Generation {
		if p.Adopted = w.turn.Generation; s.TS > p.ResumeTS { // A seek has skipped changes.
			p.Adopted = 0
		}
	}
	want := func(source *fairfeedv1.Table) {
		w.wanted[source.Id], w.due[source.Id] = source, true
		for _, id := range schema.PhysicalIDs(source) {
			w.sources[id] = source
		}
	}
	if s.Changes == nil {
		clear(w.wanted)
		clear(w.sources)
		for id := range w.owned {
			w.due[id] = true
		}
	}
	for _, source := range s.Listed {
		want(source)
		w.listed[source.Id] = true
	}
	for _, change := range s.Changes {
		delete(w.wanted, change.Before.GetId())
		w.due[change.Before.GetId()] = true
		for _, id := range schema.PhysicalIDs(change.Before) {
			delete(w.sources, id)
		}
	}
	for _, change := range s.Changes {
		if change.After != nil {
			want(change.After)
		}
		for _, id := range schema.Scanned(change) {
			w.cleared[id], w.rowsFollow = true, true
		}
	}
	clear(w.encoders)
	return nil
}

// settle makes the server's tables those that are wanted.
func (w *writer) settle() error {
	if len(w.due)+len(w.cleared) == 0 {
		return nil
	}
	due := slices.Sorted(maps.Keys(w.due))
	if err := w.dropUnwanted(due); err != nil {
		return err
	}
	due = slices.DeleteFunc(due, func(id int64) bool { return w.wanted[id] == nil })
	for _, id := range due {
		if err := w.forgetIfMissing(w.wanted[id]); err != nil {
			return err
		}
	}
	if err := w.rename(due); err != nil {
		return err
	}
	for _, id := range due {
		var err error
		if w.owned[id] == nil {
			err = w.acquire(w.wanted[id])
		}
		if err == nil {
			err = w.alter(w.owned[id], w.wanted[id])
		}
		if err != nil {
			return w.explainDDL(nameOf(w.conn, w.wanted[id]), err)
		}
	}
	clear(w.due)
	clear(w.listed)
	w.rowsFollow = false
	return w.markCleared()
}

func (w *writer) reloadRemedy() string {
	return fmt.Sprintf("run `fairfeed subscription seek %s --to now --snapshot --force`", w.turn.Name)
}

func (w *writer) leaveOutRemedy() string {
	return fmt.Sprintf("leave the table out with `fairfeed subscription change %s --remove-table`", w.turn.Name)
}

func (w *writer) explainDDL(name Name, err error) error {
	if faultOf(err) == Passing {
		return err
	}
	return destination.Permanentf("%s cannot be made as the source has it: %w; remove the obstacle at the replica and `resume`, or change the table at the source and %s, or %s",
		name, err, w.reloadRemedy(), w.leaveOutRemedy())
}

// reloads reports whether all of a table's rows are about to come.
func (w *writer) reloads(source *fairfeedv1.Table) bool {
	return !slices.ContainsFunc(schema.PhysicalIDs(source), func(id int64) bool { return !w.cleared[id] })
}

// dropUnwanted spares a table whose name a new one takes, as after TRUNCATE, so that its grants and views stay.
func (w *writer) dropUnwanted(due []int64) error {
	heirs := make(map[Name]int64)
	for _, id := range due {
		if source := w.wanted[id]; source != nil && w.owned[id] == nil {
			heirs[nameOf(w.conn, source)] = id
		}
	}
	for _, id := range due {
		t := w.owned[id]
		if t == nil || w.wanted[id] != nil {
			continue
		}
		delete(w.owned, id)
		if heir := heirs[t.Name]; heir != 0 && !w.missing[t.Serial] {
			w.owned[heir] = t
		} else if err := w.step(intent{Witness: t.Name, Removed: []Name{t.Name}}, w.unmarkAll(t), "DROP TABLE IF EXISTS "+t.SQL(w.conn)); err != nil {
			return w.explainDDL(t.Name, err)
		}
	}
	return nil
}

func (w *writer) forgetIfMissing(source *fairfeedv1.Table) error {
	t := w.owned[source.Id]
	switch {
	case t == nil || !w.missing[t.Serial]:
		return nil
	case w.reloads(source):
		delete(w.owned, source.Id)
		return w.step(intent{Removed: []Name{t.Name}}, w.unmarkAll(t))
	}
	if err := w.step(intent{}); err != nil {
		return err
	}
	return destination.Permanentf("%s is gone from the replica, or the sink's user may no longer see it; to load it again, %s", t.Name, w.reloadRemedy())
}

// rename moves all the tables in one step, by way of other names, since they may swap theirs.
// Those that do may look alike, so an empty table moves with them as the witness.
func (w *writer) rename(due []int64) error {
	witness := Name{ownDatabase, fmt.Sprint("renaming_", w.turn.ID)}
	spent := Name{ownDatabase, fmt.Sprint("renamed_", w.turn.ID)}
	it, away, back := intent{Witness: witness}, []Move{{witness, spent}}, []Move{}
	for _, id := range due {
		if t, name := w.owned[id], nameOf(w.conn, w.wanted[id]); t != nil && t.Name != name {
			aside := Name{t.Database, "_fairfeed_" + t.Serial}
			away, back = append(away, Move{t.Name, aside}), append(back, Move{aside, name})
			it.Removed, it.Added, t.Name = append(it.Removed, t.Name), append(it.Added, t), name
		}
	}
	if len(back) == 0 {
		return nil
	}
	for _, t := range it.Added {
		if err := w.makeRoom(t.Name, it.Removed); err != nil {
			return err
		}
	}
	err := w.lead.exec("DROP TABLE IF EXISTS "+witness.SQL(w.conn)+", "+spent.SQL(w.conn), "CREATE TABLE "+witness.SQL(w.conn)+" (id integer PRIMARY KEY)")
	if err == nil {
		err = w.step(it, w.conn.Rename(slices.Concat(away, back))...)
	}
	if err == nil {
		err = w.lead.exec("DROP TABLE " + spent.SQL(w.conn))
	}
	return w.explainDDL(it.Added[0].Name, err)
}

func newSerial() string { return strings.ToLower(rand.Text()[:10]) }

// alter gives a table the definition of source, and deletes the rows that source no longer has.
func (w *writer) alter(old *Table, source *fairfeedv1.Table) error {
	lost := slices.DeleteFunc(slices.Clone(old.PhysicalIDs), func(id int64) bool { return w.sources[id] == source })
	next := w.designFor(source, old.Serial, !old.has(rowIDColumnID))
	empty := len(lost) == len(old.PhysicalIDs) || w.reloads(source) && (!slices.Equal(old.Columns, next.Columns) || !reflect.DeepEqual(old.Indexes, next.Indexes))
	var err error
	switch {
	case empty:
		next = w.designFor(source, old.Serial, false)
		err = w.step(intent{}, w.unmarkAll(old), "TRUNCATE TABLE "+old.SQL(w.conn))
	case reflect.DeepEqual(old, next):
		return nil
	case needsRows(old, next):
		return destination.Permanentf("%s needs its rows again, because it has no key by which to find them or a column was converted; %s, or %s",
			old.Name, w.reloadRemedy(), w.leaveOutRemedy())
	case len(lost) > 0:
		err = w.step(intent{}, fmt.Sprintf("DELETE FROM %s WHERE %s IN (%s)", old.SQL(w.conn), PartitionColumn, Join(lost, func(id int64) string { return fmt.Sprint(id) })))
	}
	if err == nil && w.progress.Stale[old.Serial] { // They may not fit the new definition.
		err = w.step(intent{}, w.deleteStale(old, "TRUE"), w.unmarkAll(old))
	}
	if err != nil {
		return err
	}
	filled, err := w.withAddedValues(old, next, source, empty)
	if err == nil {
		err = w.become(old, filled, w.conn.Alter(compare(old, filled, empty)))
	}
	if merged := *filled; err == nil && filled.Partitioned {
		merged.Partitioned = false
		partitions := source.GetPartitioning().GetPartitions()
		if empty {
			partitions = nil
		}
		err, filled = w.become(filled, &merged, w.conn.Unpartition(filled, partitions)), &merged
	}
	if err != nil {
		return err
	}
	return w.become(filled, next, w.conn.Alter(compare(filled, next, false)))
}

func (w *writer) become(old, next *Table, statements []string) error {
	if w.owned[next.ID] = next; reflect.DeepEqual(old, next) {
		return nil
	}
	return w.step(intent{Witness: next.Name, Removed: []Name{next.Name}, Added: []*Table{next}}, statements...)
}

// withAddedValues returns next with each new column's default set to the value that the present rows have in it at the source.
func (w *writer) withAddedValues(old, next *Table, source *fairfeedv1.Table, empty bool) (*Table, error) {
	filled := *next
	filled.Columns, filled.Partitioned = slices.Clone(next.Columns), old.Partitioned
	if empty {
		return &filled, nil
	}
	for _, from := range append(slices.Clip(source.Columns), ownColumn(partitionColumnID, old.PhysicalIDs[0])) {
		i := slices.IndexFunc(filled.Columns, func(c Column) bool { return c.ID == from.Id && c.Generated == "" })
		if i < 0 || old.has(from.Id) {
			continue
		}
		added, err := row.Added(from)
		var literal []byte
		if err == nil && !added.IsNull() {
			literal, err = w.conn.AppendValue(nil, from, added)
		}
		if err == nil {
			filled.Columns[i].Default = string(literal)
		} else if rows, queryErr := Query(w.conn, "SELECT 1 FROM "+old.SQL(w.conn)+" LIMIT 1"); queryErr != nil {
			return nil, queryErr
		} else if len(rows) > 0 {
			return nil, &Refusal{fmt.Errorf("the new column %q cannot be filled: %w", from.Name, err), InStatement}
		}
	}
	return &filled, nil
}
