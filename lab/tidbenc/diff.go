package tidbenc

// Diff is the value of a DiffKey: what one step of a DDL has changed.
type Diff struct {
	Version int64 `json:"version"`
	Type    int   `json:"type"`
	DiffTable
	// Others has any further tables of the step.
	Others []DiffTable `json:"affected_options"`
}

// DiffTable names a table's definition. The old ids are 0 unless the step has moved the definition to another key.
type DiffTable struct {
	DatabaseID    int64 `json:"schema_id"`
	TableID       int64 `json:"table_id"`
	OldTableID    int64 `json:"old_table_id"`
	OldDatabaseID int64 `json:"old_schema_id"`
}

// TiDB's numbers for the kinds of DDL.
const (
	CreateTable   = 3
	AddColumn     = 5
	TruncateTable = 11
	AddPartition  = 19
)

// Key returns that of the table's definition.
func (t DiffTable) Key() string { return string(TableKey(t.DatabaseID, t.TableID)) }

// From returns t with those ids of its former place that differ.
func (t DiffTable) From(former DiffTable) DiffTable {
	if former.TableID != t.TableID {
		t.OldTableID = former.TableID
	}
	if former.DatabaseID != t.DatabaseID {
		t.OldDatabaseID = former.DatabaseID
	}
	return t
}
