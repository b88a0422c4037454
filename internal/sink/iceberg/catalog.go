package iceberg

import (
	"context"
	"fmt"
	"slices"
	"strings"
)

// catalog says which snapshot each table shows. It is safe for concurrent use.
type catalog interface {
	// load returns nil if there is no such table.
	load(context.Context, name) (*metadata, error)
	// stage returns a table with no snapshot, which exists only once it is committed.
	stage(ctx context.Context, f folder, properties map[string]string) (*metadata, error)
	// commit fails unless the table still shows what base does.
	commit(ctx context.Context, n name, base *metadata, u update) error
	// drop leaves the table's files.
	drop(ctx context.Context, n name, base *metadata) error
	close()
}

const (
	formatVersion            = 2
	mainBranch, compactedTag = "main", "compacted"
)

type object = map[string]any

var noPartitions, noOrder = object{"spec-id": 0, "fields": []any{}}, object{"order-id": 0, "fields": []any{}}

// metadata is what the sink reads of a table's, as the specification has it.
type metadata struct {
	FormatVersion int               `json:"format-version"`
	UUID          string            `json:"table-uuid"`
	Location      string            `json:"location"`
	LastSequence  int64             `json:"last-sequence-number"`
	LastUpdated   int64             `json:"last-updated-ms"`
	LastColumnID  int               `json:"last-column-id"`
	Schemas       []tableSchema     `json:"schemas"`
	CurrentSchema int               `json:"current-schema-id"`
	Properties    map[string]string `json:"properties"`
	Current       int64             `json:"current-snapshot-id,omitempty"`
	Snapshots     []snapshot        `json:"snapshots"`
	Log           []logEntry        `json:"snapshot-log"`
	Refs          map[string]ref    `json:"refs"`

	isStaged bool
	// In a folderCatalog, whole is all of its JSON, and version its number.
	whole   []byte
	version uint64
}

type tableSchema struct {
	Type   string        `json:"type"`
	ID     int           `json:"schema-id"`
	Fields []schemaField `json:"fields"`
}

type schemaField struct {
	ID   int    `json:"id"`
	Name string `json:"name"`
	// Type is a string, unless somebody else has added a nested one.
	Type     any  `json:"type"`
	Required bool `json:"required"`
}

// equal allows for catalogs that write a decimal's type with no space.
func (f schemaField) equal(other schemaField) bool {
	return f.ID == other.ID && f.Name == other.Name && strings.ReplaceAll(fmt.Sprint(f.Type), " ", "") == strings.ReplaceAll(fmt.Sprint(other.Type), " ", "")
}

type snapshot struct {
	ID       int64             `json:"snapshot-id"`
	Parent   int64             `json:"parent-snapshot-id,omitempty"`
	Sequence int64             `json:"sequence-number"`
	Time     int64             `json:"timestamp-ms"`
	List     string            `json:"manifest-list"`
	Summary  map[string]string `json:"summary"`
	Schema   int               `json:"schema-id"`
}

type logEntry struct {
	Snapshot int64 `json:"snapshot-id"`
	Time     int64 `json:"timestamp-ms"`
}

type ref struct {
	Snapshot int64  `json:"snapshot-id"`
	Type     string `json:"type"`
	// MaxAge, unless 0, is how old in milliseconds the snapshot may get before it loses this name.
	MaxAge int64 `json:"max-ref-age-ms,omitempty"`
}

// update is one commit's changes. schema is the current one afterwards, and may be known already.
type update struct {
	schema       tableSchema
	lastColumnID int
	added        []snapshot
	refs         map[string]ref
	expiredRefs  []string
	expired      []int64
}

// shown returns the id of the snapshot that readers get, or 0. Refs are optional, and -1 is an old way to say none.
func (m *metadata) shown() int64 {
	if m == nil {
		return 0
	}
	return max(m.Current, 0)
}

// snapshot returns a zero one if the table has none of that id.
func (m *metadata) snapshot(id int64) snapshot {
	if i := slices.IndexFunc(m.Snapshots, func(s snapshot) bool { return s.ID == id }); i >= 0 {
		return m.Snapshots[i]
	}
	return snapshot{}
}

func (m *metadata) has(id int64) bool { return m != nil && m.snapshot(id).ID != 0 }

// schema returns one with no fields if the table has none of that id.
func (m *metadata) schema(id int) tableSchema {
	if i := slices.IndexFunc(m.Schemas, func(s tableSchema) bool { return s.ID == id }); i >= 0 {
		return m.Schemas[i]
	}
	return tableSchema{}
}

func (m *metadata) hasSchema(id int) bool { return m.schema(id).Fields != nil }

func (s tableSchema) equal(other tableSchema) bool {
	return slices.EqualFunc(s.Fields, other.Fields, schemaField.equal)
}
