package replica

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// occupant is what a server has under a name that the sink needs.
type occupant struct {
	exists bool
	// table is nil unless a subscription owns the name.
	table   *Table
	owner   string
	ownerID uint64
}

func (w *writer) occupantOf(name Name) (o occupant, _ error) {
	if strings.EqualFold(name.Database, ownDatabase) && slices.Contains(ownTables, strings.ToLower(name.Table)) {
		return o, destination.Permanentf("%s is one of the sink's own tables; give the source's another name with --route, or leave it out", name)
	}
	rows, err := Query(w.conn, "SELECT 1 FROM information_schema.tables WHERE "+name.Condition(w.conn))
	if o.exists = len(rows) > 0; err == nil {
		rows, err = Query(w.conn, "SELECT subscription, subscription_id, definition FROM fairfeed.owned_tables WHERE "+name.Condition(w.conn))
	}
	if err != nil || len(rows) == 0 {
		return o, err
	}
	if o.ownerID, err = strconv.ParseUint(rows[0][1], 10, 64); err == nil {
		o.table, err = parseTable(rows[0][2])
	}
	o.owner = rows[0][0]
	return o, err
}

// disown takes a name from another subscription. That one's watermark goes, and its writer must look at the server again.
func (w *writer) disown(o occupant, kept *Table, statements ...string) error {
	if o.table == nil {
		return nil
	}
	it := intent{Removed: []Name{o.table.Name}}
	statements = append(statements, fmt.Sprint("UPDATE fairfeed.parts SET watermark = NULL, session = 0 WHERE subscription_id = ", o.ownerID))
	if kept != nil {
		it.Added = []*Table{kept}
		for _, own := range []string{"parts", "waiting_rows"} {
			statements = append(statements, fmt.Sprintf(
				"DELETE FROM fairfeed.%s WHERE subscription_id = %[2]d AND 1 = (SELECT count(*) FROM fairfeed.owned_tables WHERE subscription_id = %[2]d)", own, o.ownerID))
		}
	}
	return w.step(it, statements...)
}

// makeRoom fails unless a table can be renamed to name, while others leave theirs.
func (w *writer) makeRoom(name Name, left []Name) error {
	// Some servers take names that differ in case for one.
	if slices.ContainsFunc(left, func(n Name) bool { return strings.EqualFold(n.String(), name.String()) }) {
		return nil
	}
	switch o, err := w.vacate(name, false); {
	case err != nil:
		return err
	case o.exists && o.table != nil && w.adopts && w.turn.Skips.Any():
		return w.setAsideAnothers(o)
	case o.exists:
		return destination.Permanentf("a table was renamed to %s, and the replica has another of that name; rename that one, and `resume`", name)
	default:
		return w.disown(o, nil)
	}
}

// getsOnlyChanges reports whether a table may have rows that the stream will never bring.
func (w *writer) getsOnlyChanges(source *fairfeedv1.Table) bool {
	return w.listed[source.Id] && !w.reloads(source)
}

// acquire creates a table, or takes the one that is there.
func (w *writer) acquire(source *fairfeedv1.Table) error {
	t := w.designFor(source, &Table{Serial: newSerial()}, false)
	o, err := w.occupantOf(t.Name)
	if err == nil && o.exists && (!w.listed[source.Id] || w.leftovers[t.Name]) && !w.adopts {
		o, err = w.vacate(t.Name, true)
	}
	switch {
	case err != nil:
		return err
	case !w.getsOnlyChanges(source):
	case !o.exists && w.progress.Adopted != 0 && w.progress.Position == nil:
		return w.needsSnapshot(t, "is not there to adopt, and no snapshot brings its rows")
	case !o.exists || w.progress.Position != nil: // The user's word is only for the tables of the takeover itself.
		w.progress.noteLack(t.PhysicalIDs)
	}
	if !o.exists {
		if err := w.disown(o, nil); err != nil {
			return err
		}
		if err := needDatabase(w.conn, t.Database); err != nil {
			return err
		}
		if w.reloads(source) {
			w.loading[source.Id] = true
			t = w.designFor(source, t, false)
		}
		w.owned[source.Id] = t
		w.stampDefinition(t)
		return w.step(intent{Witness: t.Name, Added: []*Table{t}}, w.conn.Create(w.withMark(*t, source))...)
	}
	filled, err := hasRows(w.conn, t.Name)
	switch {
	case err != nil:
		return err
	case o.table != nil:
		return w.inherit(o, source, filled)
	}
	// The table may have been prepared for the CREATE, whose window has later DDLs too.
	if err = w.adopt(source, filled); destination.IsPermanent(err) && w.created[source.Id] != nil {
		return w.adopt(w.created[source.Id], filled)
	}
	return err
}

// checkOwnerIsGone passes a table that its owner has left out and emptied, since the server would not drop it.
func (w *writer) checkOwnerIsGone(o occupant, former progress, filled bool) error {
	if o.table.abandoned() && !filled {
		return nil
	}
	writers, err := Query(w.conn, w.conn.Holder(partLock(o.ownerID, 0)))
	if err != nil {
		return err
	}
	remedy := "send this one to another server, or " + w.leaveOutRemedy(o.table.Name)
	err = w.turn.CheckOwnerIsGone(w.ctx, destination.Source{Name: o.owner, ID: o.ownerID}, len(writers) > 0, o.table.String(), remedy)
	if err != nil || former.StoreID == 0 || former.StoreID == w.env.StoreID {
		return err
	}
	return destination.Permanentf("%s belongs to the subscription %.128q of another TiKV cluster, which may still exist; "+
		"if it is gone, run DELETE FROM fairfeed.parts WHERE subscription_id = %d at the replica and `resume`; otherwise %s", o.table, o.owner, o.ownerID, remedy)
}

// inherit takes a table from another subscription.
func (w *writer) inherit(o occupant, source *fairfeedv1.Table, filled bool) error {
	t := o.table
	former, err := readProgress(w.conn, o.ownerID)
	if err == nil {
		err = w.checkOwnerIsGone(o, former, filled)
	}
	if err == nil && filled && w.adopts {
		err = w.turn.CheckSkips(former.Skips)
	}
	if err != nil {
		return err
	}
	switch {
	case !w.adopts && (filled || o.owner != w.turn.Name):
		return destination.Permanentf("%s belongs to another subscription, which is or was named %.128q; %s. %s",
			t.Name, o.owner, w.makeWayRemedy(t.Name), adoptionCost)
	case o.ownerID > w.turn.ID: // or two would take it from each other for ever
		return destination.Permanentf("%s belongs to a later subscription, which is or was named %.128q; %s", t.Name, o.owner, w.makeWayRemedy(t.Name))
	case w.adopts && w.getsOnlyChanges(source):
		switch {
		case !slices.Equal(t.PhysicalIDs, schema.PhysicalIDs(source)):
			return w.needsSnapshot(t, "holds the rows of another table or other partitions than the source now has")
		case former.parts > 0 && !former.hadWhole(t, filled):
			return w.needsSnapshot(t, "was not whole when its last subscription left it")
		}
	case !filled:
		t.PhysicalIDs = nil
	}
	found, err := w.describe(t.Name)
	if err != nil {
		return err
	}
	statements, err := w.fit(t, found, source)
	if err != nil {
		return err
	}
	if w.turn.Skips.Any() {
		t.Inherited = t.Inherited || t.ID != source.Id
	}
	w.owned[source.Id], t.ID = t, source.Id
	return w.disown(o, t, append(statements, w.markingIfNew(t, source)...)...)
}

// hadWhole reports whether a table had all its rows and its own definition at this progress.
func (p progress) hadWhole(t *Table, filled bool) bool {
	leftOut := slices.ContainsFunc(p.LeftOut, func(key []byte) bool {
		id, _, _ := row.SplitKey(key)
		return key == nil || slices.Contains(t.PhysicalIDs, id)
	})
	return p.Watermark != 0 && p.Intent == nil && p.RewoundTS == 0 && p.RestoredTS == 0 && !p.Waiting && !leftOut && !p.Stale[t.Serial] && !p.lacks(t) && (filled || !p.Filled[t.ID])
}

// adopt takes a table that no subscription has made.
func (w *writer) adopt(source *fairfeedv1.Table, filled bool) error {
	widened := w.conn.Widenings(source, nil, nil)
	t := translate(w.conn, w.conn.Widen(source, widened), newSerial())
	if len(widened) > 0 {
		t.Widened = widened
	}
	if filled && !w.adopts {
		return destination.Permanentf("%s already has rows; %s. %s", t.Name, w.makeWayRemedy(t.Name), adoptionCost)
	}
	found, err := w.describe(t.Name)
	if err != nil {
		return err
	}
	for _, c := range source.Columns { // It may have been a replica before.
		if spelling := spellingColumn(source, c); found.column(spelling.Name).name != "" {
			t.addColumn(w.conn, source, spelling, false)
		}
	}
	statements, err := w.fit(t, found, source)
	switch {
	case err != nil:
	case t.Key == "" && w.adopts && w.getsOnlyChanges(source): // TiCDC leaves such a table out, so it may be empty and yet lack rows.
		err = w.needsSnapshot(t, "has no key by which to find its rows")
	case !filled || t.Key == "":
		t.PhysicalIDs = nil
	case w.getsOnlyChanges(source):
		if err = w.checkDerived(t, found, source); err == nil {
			err = w.doubtRounded(t, found, source)
		}
	case source.Partitioning != nil: // Nothing says which partition an old row is in.
		t.PhysicalIDs = nil
	}
	if err == nil {
		err = w.dropFormerIDs(t, found, source)
	}
	if err != nil {
		return err
	}
	if w.turn.Skips.Any() { // Its rows may be as late as the subscription.
		t.DefinedTS = w.progress.AheadTS
	}
	w.owned[source.Id], t.Partitioned = t, len(found.partitions) > 0
	return w.step(intent{Added: []*Table{t}}, append(statements, w.markingIfNew(t, source)...)...)
}

// dropFormerIDs takes a former replica's ids of rows and partitions away, with their index. Nothing says that they are still the source's.
func (w *writer) dropFormerIDs(t *Table, found description, source *fairfeedv1.Table) error {
	former := slices.DeleteFunc([]string{ownName(source, rowIDColumn), ownName(source, partitionColumn)}, func(name string) bool {
		return found.column(name).name == "" || slices.ContainsFunc(t.Columns, func(c Column) bool { return strings.EqualFold(c.Name, name) })
	})
	if len(former) == 0 {
		return nil
	}
	return w.step(intent{}, "ALTER TABLE "+t.SQL(w.conn)+" DROP COLUMN "+strings.Join(former, ", DROP COLUMN "))
}

// markingIfNew is for a table that the source has just created, so that all of its rows are yet to come.
// No clear says so, and the old rows must therefore be marked in the commit that takes the table.
func (w *writer) markingIfNew(t *Table, source *fairfeedv1.Table) []string {
	if w.listed[source.Id] || w.reloads(source) || t.PhysicalIDs == nil {
		return nil
	}
	return w.marking(t, t.PhysicalIDs)
}

// doubtEmptyServer is for a sink that was moved with adopt=true still in its URI. If no table has a row, nothing was taken over.
func (w *writer) doubtEmptyServer() error {
	if w.progress.Position != nil || w.progress.Adopted <= 1 {
		return nil
	}
	for _, t := range w.owned {
		if filled, err := hasRows(w.conn, t.Name); err != nil || filled {
			return err
		}
	}
	for _, t := range w.owned {
		w.progress.noteLack(t.PhysicalIDs)
	}
	return nil
}
