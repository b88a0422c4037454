package replica

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// An archive destroys rows or values only for a DDL that the stream has brought, and that it does not skip. A difference between
// two definitions proves no DDL, since a seek, new rules or an adoption may have made it. All other rows stay in their table
// while they fit it, and are otherwise set aside in a table that the sink lets go of.
// A table that the stream no longer has stays the sink's, as an abandoned one, and goes on as the next of its name unless it has departed.

// removals is what the DDLs since the last settle have destroyed at the source.
type removals struct {
	// tables has the DDLs that an archive does not skip, by the table's id.
	tables map[int64]removal
	// partitions says whether an archive skips the DDL, by physical id.
	partitions map[int64]bool
	// columns has a table's id and its column's.
	columns map[[2]int64]bool
	// unseen is as in destination.Schema.
	unseen bool
}

type removal struct {
	ts    uint64
	drops bool
}

func newRemovals() removals {
	return removals{tables: map[int64]removal{}, partitions: map[int64]bool{}, columns: map[[2]int64]bool{}}
}

func (w *writer) noteRemovals(ts uint64, c *fairfeedv1.TableChange) {
	removed, keeps, stays := schema.Removed(c), w.turn.Keeps(c), c.Before.GetId() == c.After.GetId()
	for _, id := range removed {
		w.removals.partitions[id] = keeps
	}
	if len(removed) > 0 && !keeps && !stays {
		w.removals.tables[c.Before.Id] = removal{ts, c.After == nil}
	}
	for _, column := range c.Before.GetColumns() {
		// To a mirror, a column that is withheld is as good as dropped.
		leavesMirror := !w.turn.Skips.Any() && stays && !c.Emptied && storedColumn(c.After, column.Id) == nil
		if leavesMirror || slices.Contains(c.DroppedColumns, column.Id) {
			w.removals.columns[[2]int64{c.Before.Id, column.Id}] = true
		}
	}
}

// undropped returns t without the columns that a DDL has dropped.
func (r removals) undropped(t *Table) *Table {
	left := *t
	left.Columns = slices.DeleteFunc(slices.Clone(t.Columns), func(c Column) bool { return r.columns[[2]int64{t.ID, c.ID}] })
	return &left
}

// keeps reports whether t is an archive's, and its rows must outlast the source's table.
// A DDL that is replayed says nothing of the later rows. Dropping the table that a swap has replaced only ends that swap.
func (w *writer) keeps(t *Table) bool {
	if !w.turn.Skips.Any() || t.isHusk() {
		return false
	}
	ddl := w.removals.tables[t.ID]
	return ddl.ts <= t.DefinedTS || ddl.drops && w.wasSwappedOut(t)
}

// wasSwappedOut reports whether another table has been renamed to the name that t has left.
func (w *writer) wasSwappedOut(t *Table) bool {
	for id, other := range w.owned {
		if source := w.wanted[id]; source != nil && other.FormerName != (Name{}) && nameOf(w.conn, source) == t.FormerName {
			return true
		}
	}
	return false
}

// spare amends the alteration of a table that keeps its rows. next is a.next without the sink's new widenings.
func (w *writer) spare(old, next *Table, source *fairfeedv1.Table, a *alteration) {
	_, truncated := w.removals.tables[old.ID]
	mayHaveDeparted := old.Inherited && (w.reloads(source) || w.created[source.Id] != nil) // Nobody has seen the DDLs between two subscriptions.
	if a.setsAside = truncated || mayHaveDeparted || w.unfit[source.Id] || !w.fits(old, next, a.reshaped); a.setsAside {
		a.empty = true
		return
	}
	lost := a.lost
	a.lost, a.empty = nil, false
	for _, id := range lost {
		switch skipped, removed := w.removals.partitions[id]; {
		case !old.has(partitionColumnID):
		case removed && !skipped:
			a.lost = append(a.lost, id)
		case !removed && old.has(rowIDColumnID): // They come again in other partitions, and so under other keys.
			a.moved = append(a.moved, id)
		}
	}
}

// fits reports whether a table's rows can stay in it with all their values.
func (w *writer) fits(old, next *Table, reshaped bool) bool {
	repartitioned := !slices.Equal(old.PhysicalIDs, next.PhysicalIDs)
	switch {
	case old.Partitioned && repartitioned:
		return false
	case old.ID != next.ID || old.Inherited: // Another table's columns have ids of their own, and so have its rows.
		return !reshaped && !old.has(rowIDColumnID)
	case old.has(rowIDColumnID) && next.has(partitionColumnID) && (old.abandoned() || !old.has(partitionColumnID)): // Its rows may come again under other keys.
		return false
	}
	left := w.removals.undropped(old)
	return !needsRows(left, next) && !slices.ContainsFunc(left.Columns, func(c Column) bool {
		return c.ID > 0 && !c.Virtual() && (!next.has(c.ID) || w.schemaTS < old.DefinedTS && next.Column(c.ID).Type != c.Type)
	})
}

// leavesNull reports whether an archive's rows get no value for a column that comes with a reload. The kept ones may have had any.
func (w *writer) leavesNull(old *Table, source *fairfeedv1.Table, c Column) bool {
	return w.turn.Skips.Any() && c.ID > 0 && !old.has(c.ID) && w.reloads(source)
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
		loose.Columns[i].NotNull = c.NotNull && (!old.has(c.ID) || old.Column(c.ID).NotNull) && !w.leavesNull(old, source, c)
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

// archive deals with the tables that are not wanted, before any could be dropped or overwritten.
// It leaves dropUnwanted those whose names a new table takes, and the empty ones that are in the way of a rename.
func (w *writer) archive(takers map[Name]int64) error {
	if !w.turn.Skips.Any() {
		return nil
	}
	for _, id := range slices.Sorted(maps.Keys(w.owned)) {
		var err error
		t := w.owned[id]
		_, dropped := w.removals.tables[id]
		switch taker := takers[t.Name]; {
		case w.wanted[id] != nil || w.missing[t.Serial] || !w.keeps(t):
		case w.owned[taker] != nil || taker != 0 && (w.departed[t.ID] || w.removals.unseen || t.Departed) || taker == 0 && dropped:
			w.due[id] = true
			err = w.setAside(id)
		case taker == 0 && t.abandoned():
			delete(w.due, id)
		case taker == 0:
			delete(w.due, id)
			w.noteAltered(id)
			t.PhysicalIDs, t.Departed = nil, w.removals.unseen
			w.progress.forget(t.ID)
			err = w.step(intent{Removed: []Name{t.Name}, Added: []*Table{t}}, w.unmarkAll(t))
		}
		if err != nil {
			return w.explainDDL(t.Name, err)
		}
	}
	return nil
}

// asideName is never the same twice, since a restore of the replica may have the sink repeat a step.
func (w *writer) asideName(t *Table) Name {
	return Name{t.Database, w.conn.Fit(fmt.Sprintf("%.36s_archived_%s", t.Table, newSerial()))}
}

// setAside takes all the rows out of an owned table, unless it has none. The table goes with them, and is then no longer owned.
// But if others have added something to it, a husk stays in its place.
func (w *writer) setAside(id int64) error {
	t := w.owned[id]
	if filled, err := hasRows(w.conn, t.Name); err != nil || !filled {
		return err
	}
	added, err := w.hasAdditions(t)
	if err != nil {
		return err
	}
	w.progress.forget(t.ID)
	if !added {
		delete(w.owned, id)
		return w.step(intent{Witness: t.Name, Removed: []Name{t.Name}, misleads: true}, w.renamingAside(t)...)
	}
	aside, err := w.copyAside(t, "TRUE")
	if err != nil {
		return err
	}
	husk := w.standIn(t)
	delete(w.owned, id)
	w.owned[husk.ID], w.due[husk.ID] = husk, true
	return w.record(intent{Removed: []Name{aside, t.Name}, Added: []*Table{husk}})
}

// setAsideAnothers makes way for a rename, where a former subscription of the archive has left a table.
func (w *writer) setAsideAnothers(o occupant) error {
	former, err := readProgress(w.conn, o.ownerID)
	if err == nil {
		err = w.checkOwnerIsGone(o, former, true)
	}
	if err == nil {
		err = w.step(intent{misleads: true}, w.renamingAside(o.table)...)
	}
	if err != nil {
		return err
	}
	return w.disown(o, nil)
}

func (w *writer) renamingAside(t *Table) []string {
	return append(w.conn.Retire(t.Name, "_fairfeed_"+t.Serial+"_"), w.conn.Rename([]Move{{t.Name, w.asideName(t)}})...)
}

// startAfresh sets the rows of a wanted table aside, and has those that the source still has sent again.
func (w *writer) startAfresh(old *Table, source *fairfeedv1.Table) error {
	if w.getsOnlyChanges(source) && old.abandoned() || slices.ContainsFunc(old.PhysicalIDs, func(id int64) bool { return w.sources[id] == source }) {
		w.doubt(source)
	}
	if err := w.setAside(source.Id); err != nil {
		return err
	}
	for id, husk := range w.owned {
		if husk.Name == old.Name {
			delete(w.owned, id)
			return w.alter(husk, source)
		}
	}
	return w.acquire(source)
}

// stampDefinition comes before an archive's table is given a definition.
func (w *writer) stampDefinition(t *Table) {
	if w.turn.Skips.Any() {
		t.DefinedTS = max(t.DefinedTS, w.schemaTS)
	}
}

// noteFormerNames comes before any table is moved. After a crash, a table may be under a name of the sink's own.
func (w *writer) noteFormerNames(takers map[Name]int64) {
	for _, id := range takers {
		if t := w.owned[id]; t != nil && w.turn.Skips.Any() && !strings.HasPrefix(t.Table, sparePrefix) {
			t.FormerName = t.Name
		}
	}
}

// moveAsidePartitions is setAside for the rows of some physical ids.
func (w *writer) moveAsidePartitions(t *Table, ids []int64) error {
	condition := t.PartitionColumn() + " IN " + listIDs(ids)
	if filled, err := hasRows(w.conn, t.Name, condition); err != nil || !filled {
		return err
	}
	aside, err := w.copyAside(t, condition)
	if err != nil {
		return err
	}
	return w.step(intent{Removed: []Name{aside}, shrinks: t}, "DELETE FROM "+t.SQL(w.conn)+" WHERE "+condition)
}

// copyAside copies some rows to a new table, with the columns that others have added. The caller must remove that table
// from fairfeed.owned_tables in the transaction that gives up the originals. Until then it is a husk, which the next owner drops.
func (w *writer) copyAside(t *Table, condition string) (Name, error) {
	aside := w.standIn(t)
	aside.Name, aside.Serial = w.asideName(t), newSerial()
	found, err := w.describe(t.Name)
	if err == nil {
		err = w.step(intent{Added: []*Table{aside}})
	}
	if err == nil {
		err = w.lead.exec(w.conn.CreateLike(aside.Name, t.Name))
	}
	if err != nil {
		return Name{}, err
	}
	var columns []Column
	for _, c := range found.columns {
		if c.expression == "" {
			columns = append(columns, Column{Name: c.name})
		}
	}
	return aside.Name, w.copyRows(t, aside.Name, columns, condition)
}

// blameKeptRows makes a refusal pass if the rows that an archive has kept may be its cause. The next attempt sets them aside.
func (w *writer) blameKeptRows(source *fairfeedv1.Table, refusal error) error {
	if !w.turn.Skips.Any() || faultOf(refusal) < InRow || w.unfit[source.Id] {
		return refusal
	}
	w.unfit[source.Id] = true
	return fmt.Errorf("the sink will set the rows of %s aside, since %s", nameOf(w.conn, source), refusal.Error())
}
