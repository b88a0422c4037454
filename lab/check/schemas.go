package check

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/lab/workload"
)

// firstColumns is what the API should say of those that every table begins with.
var firstColumns = []*fairfeedv1.Column{
	{Name: "id", Type: fairfeedv1.Column_BIGINT},
	{Name: "customer", Type: fairfeedv1.Column_INT, Unsigned: true},
	{Name: "quantity", Type: fairfeedv1.Column_SMALLINT},
	{Name: "price", Type: fairfeedv1.Column_DECIMAL, Scale: new(uint32(2))},
	{Name: "state", Type: fairfeedv1.Column_ENUM, Members: workload.States},
	{Name: "due", Type: fairfeedv1.Column_DATETIME},
	{Name: "weight", Type: fairfeedv1.Column_DOUBLE, Nullable: true},
	{Name: "note", Type: fairfeedv1.Column_TEXT},
}

// definitionOf has the fields that outline shows.
func definitionOf(s *workload.Schema) *fairfeedv1.Table {
	t := &fairfeedv1.Table{Id: s.ID, Database: s.Table.Database, Name: s.Table.Name, Handle: fairfeedv1.Table_INTEGER, Columns: slices.Clone(firstColumns)}
	for i := range s.Added {
		t.Columns = append(t.Columns, &fairfeedv1.Column{Name: workload.AddedName(i), Type: fairfeedv1.Column_INT, DefaultValue: new(fmt.Sprint(workload.AddedDefault(i)))})
	}
	if s.Table.Partitioned {
		t.Partitioning = &fairfeedv1.Partitioning{Method: fairfeedv1.Partitioning_RANGE}
		for i, p := range s.Physicals {
			t.Partitioning.Partitions = append(t.Partitioning.Partitions, &fairfeedv1.Partitioning_Partition{Id: p.ID, Name: fmt.Sprint("p", i)})
		}
	}
	return t
}

// withAddedValues gives the added columns, from the first-th on, their value in the rows from before them.
func withAddedValues(t *fairfeedv1.Table, first int) *fairfeedv1.Table {
	for i, column := range t.Columns[len(firstColumns):] {
		if i >= first {
			column.AddedValue = &fairfeedv1.Value{Value: &fairfeedv1.Value_Int{Int: workload.AddedDefault(i)}}
		}
	}
	return t
}

// listingOf is a table as a stream begins with it. A copy may lack any of its added columns, so each has its value.
func listingOf(s *workload.Schema) *fairfeedv1.Table { return withAddedValues(definitionOf(s), 0) }

// changeTo returns the change that leads to a schema. Only a column that it adds has a value.
func changeTo(s *workload.Schema) *fairfeedv1.TableChange {
	return &fairfeedv1.TableChange{
		Before: definitionOf(s.Before), After: withAddedValues(definitionOf(s), s.Before.Added), Emptied: s.ID != s.Before.ID,
	}
}

// sameOutline is a quick way to tell that outline would list the same for both.
func sameOutline(a, b *fairfeedv1.Table) bool {
	sameColumn := func(a, b *fairfeedv1.Column) bool {
		return a.Name == b.Name && a.Type == b.Type && slices.Equal(a.Members, b.Members) && a.GetScale() == b.GetScale() &&
			a.Unsigned == b.Unsigned && a.Nullable == b.Nullable && a.GetDefaultValue() == b.GetDefaultValue() &&
			(a.AddedValue == b.AddedValue || proto.Equal(a.AddedValue, b.AddedValue))
	}
	samePartition := func(a, b *fairfeedv1.Partitioning_Partition) bool { return a.Name == b.Name && a.Id == b.Id }
	return a.Database == b.Database && a.Name == b.Name && a.Id == b.Id && a.Handle == b.Handle &&
		slices.EqualFunc(a.Columns, b.Columns, sameColumn) && a.Partitioning.GetMethod() == b.Partitioning.GetMethod() &&
		slices.EqualFunc(a.Partitioning.GetPartitions(), b.Partitioning.GetPartitions(), samePartition)
}

// outline lists what is checked of a definition.
func outline(label string, t *fairfeedv1.Table) []string {
	label += t.GetDatabase() + "." + t.GetName()
	lines := []string{fmt.Sprintf("%s, id %d, handle %v", label, t.GetId(), t.GetHandle())}
	for _, c := range t.GetColumns() {
		lines = append(lines, fmt.Sprintf("%s, column %s %v%v, scale %d, unsigned %t, nullable %t, default %q, added value %v",
			label, c.Name, c.Type, c.Members, c.GetScale(), c.Unsigned, c.Nullable, c.GetDefaultValue(), c.AddedValue))
	}
	for _, p := range t.GetPartitioning().GetPartitions() {
		lines = append(lines, fmt.Sprintf("%s, %v partition %s, id %d", label, t.Partitioning.Method, p.Name, p.Id))
	}
	return lines
}

func outlineChange(c *fairfeedv1.TableChange) []string {
	effect := fmt.Sprintf("emptied %t, emptied partitions %v, snapshot %t", c.Emptied, c.EmptiedPartitions, c.Snapshot)
	return slices.Concat(outline("before: ", c.Before), outline("after: ", c.After), []string{effect})
}

// difference describes the first between two outlines, if there is one.
func difference(event string, got, want []string) string {
	got, want = append(got, "no more"), append(want, "no more")
	for i := range min(len(got), len(want)) {
		if got[i] != want[i] {
			return fmt.Sprintf("%s has [%s], not [%s]", event, got[i], want[i])
		}
	}
	return ""
}

// shape is what a row implies about its stream's schema.
type shape struct {
	physical *workload.Physical
	added    int
}

// schemaPlace is how far a stream of tables has come among their DDL.
type schemaPlace struct {
	// ddl is that of the followed tables, in order.
	ddl []*workload.Schema
	// The stream has announced every schema up to schemaTS, and the next stream begins with those up to savedTS.
	schemaTS, savedTS uint64
	// listed is whether this stream has named its tables.
	listed bool
}

func newSchemaPlace(config Config) schemaPlace {
	var ddl []*workload.Schema
	for _, t := range config.Tables {
		ddl = append(ddl, t.Schemas[1:]...)
	}
	slices.SortFunc(ddl, func(a, b *workload.Schema) int { return cmp.Compare(a.Seconds(), b.Seconds()) })
	return schemaPlace{ddl: ddl, schemaTS: config.StartTS, savedTS: config.StartTS}
}

// nextDDL returns the first that the stream has not announced, or nil and Never.
func (c *Checker) nextDDL() (*workload.Schema, uint64) {
	w := c.config.Workload
	if i := sort.Search(len(c.ddl), func(i int) bool { return w.SchemaTS(c.ddl[i]) > c.schemaTS }); i < len(c.ddl) {
		return c.ddl[i], w.SchemaTS(c.ddl[i])
	}
	return nil, workload.Never
}

// ListTables takes the tables that a stream begins with, in any order.
func (c *Checker) ListTables(tables []*fairfeedv1.Table) {
	const event = "the list of tables"
	c.listed = true
	listed := make(map[[2]string]*fairfeedv1.Table, len(tables))
	for _, t := range tables {
		listed[[2]string{t.Database, t.Name}] = t
	}
	for _, t := range c.config.Tables {
		got, want := listed[[2]string{t.Database, t.Name}], listingOf(c.config.Workload.SchemaAt(t, c.schemaTS))
		if got == nil || !sameOutline(got, want) {
			c.Violate("%s", cmp.Or(difference(event, outline("", got), outline("", want)), event+" has another partitioning of "+t.String()))
			return
		}
	}
	if len(tables) != len(c.config.Tables) {
		c.Violate("%s has %d, not %d", event, len(tables), len(c.config.Tables))
	}
}

// ChangeSchema takes a schema change. The checkpoint before it has the ledger demand every earlier change.
func (c *Checker) ChangeSchema(ts uint64, changes []*fairfeedv1.TableChange) {
	c.SchemaChanges++
	next, nextTS := c.nextDDL()
	if ts != nextTS || next == nil {
		c.Violate("a schema change at %d, which is not when the next DDL commits", ts)
		return
	}
	if c.savedTS != ts-1 {
		c.Violate("the schema change at %d follows a checkpoint at %d, and none just below it", ts, c.savedTS)
	}
	var got []string
	for _, change := range changes {
		got = append(got, outlineChange(change)...)
	}
	if fault := difference(fmt.Sprint("the schema change at ", ts), got, outlineChange(changeTo(next))); fault != "" {
		c.Violate("%s", fault)
	}
	c.schemaTS = ts
	for slot := range c.ledger.owed {
		if c.config.Workload.PhysicalOf(c.rows.row(slot)).DroppedBy == next {
			delete(c.ledger.owed, slot)
		}
	}
}

// placeRows checks that a batch lies between the right schema changes.
func (c *Checker) placeRows(b *Batch) {
	if c.config.Tables == nil {
		return
	}
	if !c.listed {
		c.Violate("rows came before the list of tables")
	}
	_, nextTS := c.nextDDL()
	for _, d := range b.background {
		switch {
		case d.version&hasSnapshot != 0:
		case d.ts >= nextTS && (!c.config.OrderByTable || c.isAlteredBy(d.slot, d.ts)):
			c.ledger.violate(d.slot, d.ts, "came before the schema change at %d", nextTS)
		case d.ts < c.schemaTS:
			c.ledger.violate(d.slot, d.ts, "came after the schemas of %d", c.schemaTS)
		}
	}
	for _, seen := range b.shapes {
		if s := c.config.Workload.SchemaAt(seen.physical.Table, c.schemaTS); !slices.Contains(s.Physicals, seen.physical) {
			c.Violate("a row of %s under the id %d, which its stream's schema does not have", s.Table, seen.physical.ID)
		} else if seen.added != s.Added {
			c.Violate("a row of %s with %d added columns, where its stream's schema has %d", s.Table, seen.added, s.Added)
		}
	}
}

// isAlteredBy reports whether a row's table has a DDL up to ts that the stream has yet to announce.
func (c *Checker) isAlteredBy(slot uint32, ts uint64) bool {
	w := c.config.Workload
	table := w.PhysicalOf(c.rows.row(slot)).Table
	return w.SchemaAt(table, ts) != w.SchemaAt(table, c.schemaTS)
}

// placeCheckpoint checks that a position covers just the schema changes that have come.
func (c *Checker) placeCheckpoint(resumeTS, watermark uint64) {
	if c.config.Tables == nil {
		return
	}
	if next, ts := c.nextDDL(); ts <= max(resumeTS, watermark) {
		c.Violate("the schema change of %s at %d is missing at the checkpoint %d", next.Table, ts, resumeTS)
	} else if resumeTS < c.schemaTS {
		c.Violate("the checkpoint %d does not cover the schemas of %d, which came before it", resumeTS, c.schemaTS)
	}
	c.savedTS = resumeTS
	if watermark != 0 {
		c.rows.wholeTS = min(c.rows.wholeTS, watermark)
	}
}
