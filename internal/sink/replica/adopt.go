package replica

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

// These begin the lines of Conn.Describe that name a partition, and in lower case a generated column.
const (
	PartitionLine = "the partition "
	GeneratedLine = "an expression for the column "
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

// disown takes a name from another subscription. That one's replica is then not whole, and it can commit no more.
func (w *writer) disown(o occupant, kept ...*Table) error {
	if o.table == nil {
		return nil
	}
	return w.step(intent{Removed: []Name{o.table.Name}, Added: kept},
		w.unmarkAll(o.table), fmt.Sprint("DELETE FROM fairfeed.parts WHERE subscription_id = ", o.ownerID))
}

// makeRoom fails unless a table can be renamed to name, while others leave theirs.
func (w *writer) makeRoom(name Name, left []Name) error {
	// Some servers take names that differ in case for one.
	if slices.ContainsFunc(left, func(n Name) bool { return strings.EqualFold(n.String(), name.String()) }) {
		return nil
	}
	switch o, err := w.occupantOf(name); {
	case err != nil:
		return err
	case o.exists:
		return destination.Permanentf("a table was renamed to %s, and the replica has another of that name; drop or rename that one, and `resume`", name)
	default:
		return w.disown(o)
	}
}

// getsOnlyChanges reports whether a table may have rows that the stream will never bring.
func (w *writer) getsOnlyChanges(source *fairfeedv1.Table) bool {
	return w.listed[source.Id] && !w.reloads(source)
}

// acquire creates a table, or adopts the one that is there.
func (w *writer) acquire(source *fairfeedv1.Table) error {
	t := design(w.conn, source, newSerial(), false)
	o, err := w.occupantOf(t.Name)
	switch {
	case err != nil:
		return err
	case !o.exists && w.getsOnlyChanges(source) && w.progress.Adopted != 0 && w.progress.Position == nil:
		return destination.Permanentf("%s is not there to adopt, and no snapshot brings its rows; %s, or %s", t.Name, w.reloadRemedy(), w.leaveOutRemedy())
	case !o.exists:
		if w.getsOnlyChanges(source) {
			w.progress.Adopted = 0
		}
		if err := w.disown(o); err != nil {
			return err
		}
		if w.reloads(source) {
			w.loading[source.Id] = true
			t = w.designFor(source, t.Serial, false)
		}
		w.owned[source.Id] = t
		return w.step(intent{Witness: t.Name, Added: []*Table{t}}, w.conn.Create(t)...)
	case o.table == nil:
		return w.adopt(source)
	case !w.adopts:
		return destination.Permanentf("%s belongs to another subscription, which is or was named %.128q; add adopt=true to the URI, drop the table and `resume`, or %s",
			t.Name, o.owner, w.leaveOutRemedy())
	case o.ownerID > w.turn.ID: // or two that adopt would take it from each other for ever
		return destination.Permanentf("%s belongs to a later subscription, which is or was named %.128q; drop the table and `resume`, or %s", t.Name, o.owner, w.leaveOutRemedy())
	}
	if w.getsOnlyChanges(source) && !slices.Equal(o.table.PhysicalIDs, t.PhysicalIDs) {
		return destination.Permanentf("%s holds the rows of another table or other partitions than the source now has; %s", t.Name, w.reloadRemedy())
	}
	w.owned[source.Id], o.table.ID = o.table, source.Id
	return w.disown(o, o.table)
}

// adopt takes a table that no subscription has made. It must have the source's columns and unique keys.
func (w *writer) adopt(source *fairfeedv1.Table) error {
	t := translate(w.conn, source, newSerial())
	rows, err := Query(w.conn, "SELECT 1 FROM "+t.SQL(w.conn)+" LIMIT 1")
	switch {
	case err != nil:
		return err
	case len(rows) > 0 && !w.adopts:
		return destination.Permanentf("%s already has rows; add adopt=true to the URI to take it over, drop the table and `resume`, or %s", t.Name, w.leaveOutRemedy())
	}
	found, err := w.conn.Describe(t.Name)
	if err != nil {
		return err
	}
	needed, err := w.describeAsCreated(*t)
	if err != nil {
		return err
	}
	switch {
	case t.Key == "" && w.adopts && w.getsOnlyChanges(source): // TiCDC leaves such a table out, so it may be empty and yet lack rows.
		return destination.Permanentf("%s has no key by which to find its rows; %s, or %s", t.Name, w.reloadRemedy(), w.leaveOutRemedy())
	case len(rows) == 0:
		t.PhysicalIDs = nil
	case w.reloads(source):
	case !w.listed[source.Id]: // It has just been created, and so all of its rows are yet to come.
		for _, id := range t.PhysicalIDs {
			w.cleared[id] = true
		}
	case source.GetPartitioning().GetMethod() == fairfeedv1.Partitioning_KEY:
		return destination.Permanentf("%s is partitioned by KEY, which each server hashes in its own way; %s, or %s", t.Name, w.reloadRemedy(), w.leaveOutRemedy())
	default:
		for _, partition := range source.GetPartitioning().GetPartitions() {
			needed = append(needed, PartitionLine+partition.Name)
		}
	}
	for _, line := range needed {
		if !slices.Contains(found, line) {
			return destination.Permanentf("%s cannot be adopted, because it lacks %s; alter it and `resume`, or drop it and %s", t.Name, line, w.reloadRemedy())
		}
	}
	for i, c := range t.Columns {
		if c.Generated != "" || !slices.Contains(found, GeneratedLine+strings.ToLower(c.Name)) {
			continue
		}
		if !slices.ContainsFunc(source.Columns, func(from *fairfeedv1.Column) bool { return from.Id == c.ID && from.GeneratedExpression != "" }) {
			return destination.Permanentf("%s cannot be adopted, because its column %s is generated and the source's is not; alter it and `resume`, or drop it and %s", t.Name, c.Name, w.reloadRemedy())
		}
		t.Columns[i].Generated = "as adopted" // so that alter makes it an ordinary one
	}
	t.Partitioned = slices.ContainsFunc(found, func(line string) bool { return strings.HasPrefix(line, PartitionLine) })
	w.owned[source.Id] = t
	statements, err := w.conn.Adopt(t)
	if err != nil {
		return err
	}
	return w.step(intent{Added: []*Table{t}}, statements...)
}

// describeAsCreated has the server put a definition in its own words.
func (w *writer) describeAsCreated(model Table) ([]string, error) {
	model.Name = Name{ownDatabase, fmt.Sprint("model_", w.turn.ID)}
	drop := "DROP TABLE IF EXISTS " + model.SQL(w.conn)
	if err := w.lead.exec(append([]string{drop}, w.conn.Create(&model)...)...); err != nil {
		return nil, err
	}
	lines, err := w.conn.Describe(model.Name)
	if err != nil {
		return nil, err
	}
	return lines, w.lead.exec(drop)
}
