package record

import (
	"cmp"
	"fmt"
)

// TiDBKeys are those of TiDB's definitions and rows. No other writer has any among them.
var TiDBKeys = Ranges{{[]byte("m"), []byte("n")}, {[]byte("t"), []byte("u")}}

// Null is the value of a column that is NULL. No text in a run is spelled so.
const Null Value = "NULL"

// Definition is a table as SQL shows it.
type Definition struct {
	ID             int64
	Database, Name string
	Columns        []Column
	Partitions     []int64 `json:",omitempty"`
}

// IDs returns those under which its rows lie. A nil Definition has none.
func (d *Definition) IDs() []int64 {
	switch {
	case d == nil:
		return nil
	case len(d.Partitions) > 0:
		return d.Partitions
	}
	return []int64{d.ID}
}

func (d *Definition) String() string {
	if d == nil {
		return "no table"
	}
	return fmt.Sprintf("%s.%s (id %d, partitions %v, columns %v)", d.Database, d.Name, d.ID, d.Partitions, d.Columns)
}

// Column is one of a table's. Its Type is the API's name.
type Column struct {
	ID         int64
	Name, Type string
	// Added is its value in rows that are older than it. A list of tables leaves out a NULL.
	Added Value `json:",omitempty"`
}

func (c Column) String() string { return fmt.Sprintf("%d:%s:%s", c.ID, c.Name, c.Type) }

// Schema is every table that SQL shows, from one step of a DDL or an import until the next.
type Schema struct {
	TS     uint64
	Cause  string
	Tables []*Definition
	// Importing has the ids that an import is filling. Refilled has those whose rows this step replaces with no change.
	Importing, Refilled []int64 `json:",omitempty"`
}

// RowWrite is a version of a row in the store.
type RowWrite struct {
	// ID is that of its table or partition, which SQL may not show.
	ID                int64
	Key               []byte
	StartTS, CommitTS uint64
	// Cells is by column id, and nil for a delete.
	Cells map[int64]Value
	// Unfed says that it was ingested, or rewritten by a DDL, and so is no change.
	Unfed bool `json:",omitempty"`
}

// The operations that only typed rows have.
const (
	Insert Op = "INSERT"
	Update Op = "UPDATE"
)

// TypedRow is a delivered row of a table.
type TypedRow struct {
	TableID, PartitionID int64
	Key                  []byte
	Op                   Op
	StartTS, TS          uint64
	Values, Previous     []Value `json:",omitempty"`
}

// ID returns that of its partition, or else of its table.
func (r TypedRow) ID() int64 { return cmp.Or(r.PartitionID, r.TableID) }

func (r TypedRow) String() string {
	return fmt.Sprintf("%s of %x in %d/%d at %d (begun at %d) = %q, previously %q", r.Op, r.Key, r.TableID, r.PartitionID, r.TS, r.StartTS, r.Values, r.Previous)
}

// TableChange is as in the API.
type TableChange struct {
	Before, After     *Definition
	Emptied, Snapshot bool
	EmptiedPartitions []int64
}
