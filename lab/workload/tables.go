package workload

import (
	"encoding/binary"
	"slices"
	"sort"
	"strings"

	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/tidbenc"
)

// Table is one of a scenario's tables.
type Table struct {
	Database, Name string
	Partitioned    bool
	// Schemas has its first definition, and the one after each DDL.
	Schemas    []*Schema
	databaseID int64
}

func (t *Table) String() string { return t.Database + "." + t.Name }

// Schema is a table between two DDLs.
type Schema struct {
	Table *Table
	ID    int64
	// Added counts the columns that the table has gained.
	Added     int
	Physicals []*Physical
	// Before is nil in a table's first.
	Before    *Schema
	afterZero uint64
}

// Seconds returns when its DDL commits, counted from time 0.
func (s *Schema) Seconds() float64 { return float64(s.afterZero) / float64(Second) }

// Physical is a partition, or a table that has none: the rows whose keys have one id.
type Physical struct {
	Span
	Range       scenario.Range
	ID, TableID int64
	Table       *Table
	// CreatedBy is nil if it has rows from the start, and DroppedBy unless it is truncated.
	CreatedBy, DroppedBy *Schema
}

// Lasts reports whether it is in use from start to end.
func (p *Physical) Lasts() bool { return p.CreatedBy == nil && p.DroppedBy == nil }

// tableLayout is the part of a Layout that is TiDB's: a shard of definitions, and then the tables, to the last row.
type tableLayout struct {
	// Tables and Physicals are in key order, and DDL in time order.
	Tables    []*Table
	Physicals []*Physical
	DDL       []*Schema
	Databases []string

	// defining has a row for each of definitions. With no tables it lies past every row.
	defining    Span
	definitions []definition
	// freeID is the lowest id above all of these.
	freeID int64
	// forms is by the number of added columns, and then by whether the weight is NULL.
	forms [][2]form
}

const (
	firstID = 100
	// recordKeyLen is that of "t", an id, "_r" and a handle.
	recordKeyLen = 19
	// schemaDelay is how long after a DDL rows are still written by the definition before it, as by a TiDB that has yet to load the new one.
	schemaDelay = 50 * Millisecond
)

// planTables gives ids that ascend with the ranges, so that keys sort as rows do.
func (l *tableLayout) planTables(s *scenario.Scenario) {
	declared := s.EachTable()
	if len(declared) == 0 {
		return
	}
	l.freeID = firstID
	databases, byName := map[string]int64{}, map[string]*Table{}
	for _, d := range declared {
		t := &Table{Partitioned: d.Partitions > 0}
		if t.Database, t.Name, _ = strings.Cut(d.Name, "."); databases[t.Database] == 0 {
			databases[t.Database], l.Databases = l.newID(), append(l.Databases, t.Database)
		}
		t.databaseID, t.Schemas = databases[t.Database], []*Schema{{Table: t}}
		if t.Partitioned {
			t.Schemas[0].ID = l.newID()
		}
		l.Tables, byName[d.Name] = append(l.Tables, t), t
	}
	for i, d := range declared {
		for p := range max(d.Partitions, 1) {
			l.addPhysical(l.Tables[i].Schemas[0], d.Range.Piece(p, max(d.Partitions, 1)))
		}
	}
	mostAdded := 0
	for _, e := range s.DDL() {
		mostAdded = max(mostAdded, l.alter(byName[e.Table], e).Added)
	}
	l.definitions, l.forms = l.define(), newForms(mostAdded)
}

func (l *tableLayout) alter(t *Table, e scenario.Event) *Schema {
	before := t.Schemas[len(t.Schemas)-1]
	after := &Schema{Table: t, ID: before.ID, Added: before.Added, Physicals: slices.Clone(before.Physicals), Before: before, afterZero: Ticks(e.At.Duration())}
	switch e.Do {
	case scenario.AddColumn:
		after.Added++
	case scenario.TruncateTable:
		before.Physicals[0].DroppedBy, after.Physicals = after, nil
		fallthrough
	default:
		l.addPhysical(after, e.Range).CreatedBy = after
	}
	t.Schemas, l.DDL = append(t.Schemas, after), append(l.DDL, after)
	return after
}

func (l *tableLayout) newID() int64 {
	l.freeID++
	return l.freeID - 1
}

func (l *tableLayout) addPhysical(s *Schema, r scenario.Range) *Physical {
	id := l.newID()
	if !s.Table.Partitioned {
		s.ID = id
	}
	p := &Physical{Range: r, ID: id, TableID: s.ID, Table: s.Table}
	s.Physicals, l.Physicals = append(s.Physicals, p), append(l.Physicals, p)
	return p
}

// FreeID returns the lowest id that is left for tables which clients write.
func (l *tableLayout) FreeID() int64 { return l.freeID }

// PhysicalOf returns nil for a row that is in no table.
func (l *tableLayout) PhysicalOf(row Row) *Physical {
	if row < l.defining.Hi {
		return nil
	}
	return l.Physicals[sort.Search(len(l.Physicals)-1, func(i int) bool { return l.Physicals[i].Hi > row })]
}

// Handle returns the primary key of a table's row.
func (l *tableLayout) Handle(row Row) int64 { return int64(row-l.defining.Hi) + 1 }

func (l *tableLayout) appendTiDBKey(dst []byte, row Row) []byte {
	if row < l.defining.Hi {
		return append(dst, l.definitions[row-l.defining.Lo].key...)
	}
	return tidbenc.AppendIntHandle(tidbenc.AppendRecordPrefix(dst, l.PhysicalOf(row).ID), l.Handle(row))
}

// parseTiDBKey returns the row that has exactly that key.
func (l *tableLayout) parseTiDBKey(key []byte) (Row, bool) {
	if key[0] == 'm' {
		i := sort.Search(len(l.definitions)-1, func(i int) bool { return l.definitions[i].key >= string(key) })
		return l.defining.Lo + Row(i), l.definitions[i].key == string(key)
	}
	if len(key) != recordKeyLen || key[0] != 't' || string(key[9:11]) != "_r" {
		return 0, false
	}
	const sign = 1 << 63
	i, row := (binary.BigEndian.Uint64(key[1:])^sign)-uint64(l.Physicals[0].ID), l.defining.Hi+Row(binary.BigEndian.Uint64(key[11:])^sign)-1
	return row, i < uint64(len(l.Physicals)) && l.Physicals[i].Contains(row)
}

// SchemaTS returns when a schema commits. That is Never for nil, and for a DDL's until time 0 is known.
func (w *Workload) SchemaTS(s *Schema) uint64 { return w.schemaTS(s, w.Zero()) }

func (w *Workload) schemaTS(s *Schema, zero uint64) uint64 {
	switch {
	case s != nil && s.Before == nil:
		return w.BaseTS()
	case s == nil || zero == 0:
		return Never
	}
	return zero + s.afterZero
}

// SchemaAt returns a table's last schema at or before ts.
func (w *Workload) SchemaAt(t *Table, ts uint64) *Schema {
	s := t.Schemas[len(t.Schemas)-1]
	for s.Before != nil && w.SchemaTS(s) > ts {
		s = s.Before
	}
	return s
}

// writtenDuring returns when a zone's rows may commit. A new id gets no lock before its DDL.
func (w *Workload) writtenDuring(z *zone, zero uint64) (from, until uint64) {
	after := func(s *Schema, delay uint64) uint64 { return min(w.schemaTS(s, zero), Never-delay) + delay }
	if z.physical.CreatedBy != nil {
		from = after(z.physical.CreatedBy, 2*z.stream.open+Millisecond)
	}
	return from, after(z.physical.DroppedBy, schemaDelay)
}
