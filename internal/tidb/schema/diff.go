package schema

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/tikv/client-go/v2/util/codec"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// VersionKey holds TiDB's schema version as decimal text. Each step of a DDL raises it in one transaction, and then
// commits its definitions and its diff in another. TiDB's own servers, and TiFlash, learn of DDLs by nothing else.
var VersionKey = plainKey("SchemaVersionKey")

// DiffKey holds the diff of a version, unless that step is still open or has failed.
func DiffKey(version int64) string { return plainKey(fmt.Sprint("Diff:", version)) }

func plainKey(name string) string {
	return string(codec.EncodeUint(codec.EncodeBytes([]byte("m"), []byte(name)), 's'))
}

func definitionKey(database, table int64) string {
	hash := codec.EncodeUint(codec.EncodeBytes([]byte("m"), fmt.Append(nil, "DB:", database)), 'h')
	return string(codec.EncodeBytes(hash, fmt.Append(nil, "Table:", table)))
}

// Diff says what a step of a DDL has written.
type Diff struct {
	// Keys has those of the tables' definitions. It is empty if the step may have written any.
	Keys []string
	// BeginsFlashback says that definitions may change with no diff until the next one.
	BeginsFlashback bool
}

type storedDiffTable struct {
	Database    int64 `json:"schema_id"`
	Table       int64 `json:"table_id"`
	OldDatabase int64 `json:"old_schema_id"`
	OldTable    int64 `json:"old_table_id"`
}

// ParseDiff gives no keys for what it cannot read.
func ParseDiff(value []byte) (diff Diff) {
	const flashbackCluster = 62
	var stored struct {
		storedDiffTable
		Type     int               `json:"type"`
		Others   []storedDiffTable `json:"affected_options"`
		Reloaded bool              `json:"regenerate_schema_map"`
	}
	if json.Unmarshal(value, &stored) != nil || stored.Reloaded {
		return Diff{}
	}
	if stored.Type == flashbackCluster || stored.Table <= 0 {
		return Diff{BeginsFlashback: stored.Type == flashbackCluster}
	}
	for _, t := range append(stored.Others, stored.storedDiffTable) {
		former := definitionKey(cmp.Or(t.OldDatabase, t.Database), cmp.Or(t.OldTable, t.Table))
		diff.Keys = append(diff.Keys, definitionKey(t.Database, t.Table), former)
	}
	slices.Sort(diff.Keys)
	return Diff{Keys: slices.Compact(diff.Keys)}
}

// NameIn returns the name in a table's definition, whatever its state. That is empty if it cannot be read.
func NameIn(definition []byte) string {
	var stored struct{ Name struct{ O string } }
	_ = json.Unmarshal(definition, &stored)
	return stored.Name.O
}

// TableAt returns the id of the table whose definition has that key, or 0.
func TableAt(key string) int64 {
	p, _ := parseKey([]byte(key))
	return p.table
}

// Concerned returns the tables that a write would concern if it were applied now, with at least their names. name is
// NameIn of its value, or nil for a delete. Every Wanted has one of the result, unless key is a table's in a known database.
func (s *Schema) Concerned(key []byte, name *string) []*Definition {
	p, ok := parseKey(key)
	d := s.databases[p.database]
	if !ok || p.table == 0 || d == nil {
		return []*Definition{{Table: new(fairfeedv1.Table)}}
	}
	if name == nil {
		return []*Definition{d.tables[p.table]}
	}
	return []*Definition{d.tables[p.table], {Table: &fairfeedv1.Table{Database: d.name, Name: *name}}}
}
