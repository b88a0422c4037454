package workload

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/fairfeed/fairfeed/lab/tidbenc"
)

// definition is a key under which TiDB keeps a database's, a table's or its last id. It is a background row whose versions are listed.
type definition struct {
	key      string
	value    func(*Layout, *Schema) any
	versions []definitionVersion
}

type definitionVersion struct {
	// schema is the one that it commits with.
	schema  *Schema
	deleted bool
	form    form
}

// ddlOpen is how long a DDL holds its locks.
const ddlOpen = 20 * Millisecond

// define returns the definitions in key order, without their values.
func (l *tableLayout) define() (definitions []definition) {
	byKey := map[string]definition{}
	counter := definition{value: (*Layout).lastID, versions: []definitionVersion{{schema: l.Tables[0].Schemas[0]}}}
	for _, p := range l.Physicals {
		if p.CreatedBy != nil {
			counter.versions = append(counter.versions, definitionVersion{schema: p.CreatedBy})
			byKey[string(tidbenc.NextGlobalIDKey())] = counter
		}
	}
	for _, t := range l.Tables {
		byKey[string(tidbenc.DatabaseKey(t.databaseID))] = definition{value: (*Layout).describeDatabase, versions: []definitionVersion{{schema: t.Schemas[0]}}}
		write := func(id int64, s *Schema, deleted bool) {
			key := string(tidbenc.TableKey(t.databaseID, id))
			byKey[key] = definition{value: (*Layout).describeTable, versions: append(byKey[key].versions, definitionVersion{schema: s, deleted: deleted})}
		}
		for _, s := range t.Schemas {
			if s.Before != nil && s.Before.ID != s.ID {
				write(s.ID, t.Schemas[0], true)
				write(s.Before.ID, s, true)
			}
			write(s.ID, s, false)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(byKey)) {
		definitions = append(definitions, definition{key, byKey[key].value, byKey[key].versions})
	}
	return definitions
}

// placeTables completes the tables once the rows are numbered.
func (l *Layout) placeTables(defining Span) {
	l.defining = defining
	for _, p := range l.Physicals {
		p.Span = l.Span(p.Range)
	}
	for _, d := range l.definitions {
		for i, v := range d.versions {
			d.versions[i].form.literal, _ = json.Marshal(d.value(l, v.schema)) // These types always marshal.
		}
	}
}

// StoredLastID returns TiDB's count of ids, if there are tables and no DDL adds to it.
// It is then stored and not computed, so that a client can define more tables.
func (l *Layout) StoredLastID() (key, value []byte, ok bool) {
	return tidbenc.NextGlobalIDKey(), fmt.Append(nil, l.freeID-1), len(l.Physicals) > 0 && l.Physicals[len(l.Physicals)-1].CreatedBy == nil
}

func (l *Layout) lastID(s *Schema) any {
	var last int64
	for _, p := range l.Physicals {
		if p.CreatedBy == nil || p.CreatedBy == s {
			last = p.ID
		}
	}
	return last
}

func (*Layout) describeDatabase(s *Schema) any {
	return tidbenc.Database{ID: s.Table.databaseID, Name: tidbenc.NewName(s.Table.Database), Charset: charset, Collate: collation, State: tidbenc.StatePublic}
}

func (l *Layout) describeTable(s *Schema) any {
	t := newTableDefinition(s.Added)
	t.ID, t.Name = s.ID, tidbenc.NewName(s.Table.Name)
	if s.Table.Partitioned {
		t.Partition = &tidbenc.Partitioning{Type: tidbenc.PartitionByRange, Expr: "`id`", Enable: true}
		for i, p := range s.Physicals {
			partition := tidbenc.Partition{ID: p.ID, Name: tidbenc.NewName(fmt.Sprint("p", i)), LessThan: []string{fmt.Sprint(l.Handle(p.Hi))}}
			t.Partition.Definitions = append(t.Partition.Definitions, partition)
		}
	}
	return t
}

// version returns one that never commits if there is no n-th.
func (d *definition) version(n int64) *definitionVersion {
	if n >= int64(len(d.versions)) {
		return &definitionVersion{deleted: true}
	}
	return &d.versions[n]
}

// nextOfDefinition is Next for a definition's row.
func (h *History) nextOfDefinition(after uint64) Step {
	switch v := h.Version(h.At(after) + 1); {
	case v.CommitTS == Never:
		return Step{At: Never}
	case after < v.StartTS:
		return Step{v.StartTS, Prewrite, v}
	default:
		return Step{v.CommitTS, Commit, v}
	}
}
