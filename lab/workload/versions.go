package workload

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/fairfeed/fairfeed/lab/tidbenc"
)

// As in TiDB, each DDL raises the schema version in a transaction of its own, and then commits a diff under that version
// with its definitions. The next DDL raises it only after that.

// FirstVersion is the schema version before any DDL. Its diff is the creation of the first table.
const FirstVersion = 1

// raiseOpen is how long the transaction that raises the version holds its lock, unless DDLs come faster.
const raiseOpen = 2 * Millisecond

// raise returns the commit that takes the version for s, whose predecessor commits at previous. Only its times are set.
func raise(s *Schema, previous uint64) *Schema {
	at := max(s.afterZero-s.open-Millisecond, (previous+s.afterZero)/2)
	return &Schema{Before: s, version: s.version, afterZero: at, open: min(raiseOpen, (at-previous)/2)}
}

// listVersions returns the rows of the diffs in key order, and tells write what each DDL commits to them and to the version.
func (l *Layout) listVersions(write func(d definition, first definitionVersion, later ...definitionVersion)) []definition {
	if len(l.DDL) == 0 {
		return nil
	}
	diffs, previous := []definition{{FirstVersion, ofDiff}}, uint64(0)
	for _, s := range l.DDL {
		diff, first := definition{int32(s.version), ofDiff}, s.Table.Schemas[0]
		write(definition{id: ofVersion}, definitionVersion{schema: first}, definitionVersion{schema: raise(s, previous)})
		write(diff, definitionVersion{first, true}, definitionVersion{schema: s})
		diffs, previous = append(diffs, diff), s.afterZero
	}
	slices.SortFunc(diffs, func(a, b definition) int { return cmp.Compare(asText(int64(a.table)), asText(int64(b.table))) })
	return diffs
}

// diffOf returns the diff of the DDL that made s.
func diffOf(s *Schema) []byte {
	diff := tidbenc.Diff{Version: s.version, DiffTable: tidbenc.DiffTable{DatabaseID: s.Table.databaseID, TableID: s.ID}}
	switch {
	case s.Before == nil:
		diff.Type = tidbenc.CreateTable
	case s.ID != s.Before.ID:
		diff.Type, diff.OldTableID = tidbenc.TruncateTable, s.Before.ID
	case s.takesID():
		diff.Type = tidbenc.AddPartition
	default:
		diff.Type = tidbenc.AddColumn
	}
	return marshal(diff)
}

// Stored returns TiDB's count of ids, its schema version and that version's diff, unless a DDL writes them.
// They are then stored and not computed, so that a client can define more tables.
func (l *Layout) Stored() map[string][]byte {
	values := map[string][]byte{}
	if l.tableCount > 0 && l.freeID == l.firstCreatedID {
		values[string(tidbenc.NextGlobalIDKey())] = fmt.Append(nil, l.freeID-1)
	}
	if l.tableCount > 0 && len(l.DDL) == 0 {
		values[string(tidbenc.SchemaVersionKey())] = fmt.Append(nil, FirstVersion)
		values[string(tidbenc.DiffKey(FirstVersion))] = diffOf(l.table(0).Schemas[0])
	}
	return values
}
