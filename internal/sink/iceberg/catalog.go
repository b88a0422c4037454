package iceberg

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/google/uuid"

	"github.com/fairfeed/fairfeed/internal/sink/files"
)

// catalog says which snapshot each table shows. It is safe for concurrent use.
type catalog interface {
	// load returns nil if there is no such table.
	load(context.Context, name) (*metadata, error)
	// create returns a table with only the key's column, which may exist only once it is committed.
	create(ctx context.Context, n name, location string, properties map[string]string) (*metadata, error)
	// commit fails unless the table still shows what base does.
	commit(ctx context.Context, n name, base *metadata, u update) error
	// drop leaves the table's files.
	drop(context.Context, name) error
	close()
}

const mainBranch, compactedTag = "main", "compacted"

// metadata is a table's, as the specification has it.
type metadata struct {
	FormatVersion   int               `json:"format-version"`
	UUID            string            `json:"table-uuid"`
	Location        string            `json:"location"`
	LastSequence    int64             `json:"last-sequence-number"`
	LastUpdated     int64             `json:"last-updated-ms"`
	LastColumnID    int               `json:"last-column-id"`
	Schemas         []tableSchema     `json:"schemas"`
	CurrentSchema   int               `json:"current-schema-id"`
	Specs           json.RawMessage   `json:"partition-specs"`
	DefaultSpec     int               `json:"default-spec-id"`
	LastPartitionID int               `json:"last-partition-id"`
	SortOrders      json.RawMessage   `json:"sort-orders"`
	DefaultOrder    int               `json:"default-sort-order-id"`
	Properties      map[string]string `json:"properties"`
	Current         int64             `json:"current-snapshot-id,omitempty"`
	Snapshots       []snapshot        `json:"snapshots"`
	Log             []logEntry        `json:"snapshot-log"`
	Refs            map[string]ref    `json:"refs"`

	// version is its number in a folderCatalog.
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
}

// update is one commit's changes. schema is the current one afterwards, and may be known already.
type update struct {
	schema       tableSchema
	lastColumnID int
	added        []snapshot
	refs         map[string]ref
	expired      []int64
}

// shown returns the id of the snapshot that readers get, or 0.
func (m *metadata) shown() int64 {
	if m == nil {
		return 0
	}
	return m.Refs[mainBranch].Snapshot
}

func (m *metadata) has(id int64) bool {
	return m != nil && slices.ContainsFunc(m.Snapshots, func(s snapshot) bool { return s.ID == id })
}

func (m *metadata) hasSchema(id int) bool {
	return slices.ContainsFunc(m.Schemas, func(s tableSchema) bool { return s.ID == id })
}

// folderCatalog is what Iceberg calls a Hadoop catalog: each table's metadata is a chain in its folder.
type folderCatalog struct{ place files.Place }

const hintFile = "version-hint.text"

func (c folderCatalog) chain(n name) chain {
	return chain{c.place, n.path(metadataFolder), "v", ".metadata.json"}
}

func (c folderCatalog) load(ctx context.Context, n name) (*metadata, error) {
	number, data, err := c.chain(n).last(ctx)
	if err != nil || number == 0 {
		return nil, err
	}
	m := &metadata{version: number}
	if err := json.Unmarshal(data, m); err != nil {
		return nil, fmt.Errorf("%s: %w", c.chain(n).name(number), err)
	}
	return m, nil
}

func (folderCatalog) create(_ context.Context, _ name, _ string, properties map[string]string) (*metadata, error) {
	return &metadata{
		FormatVersion: 2, UUID: uuid.NewString(), Properties: properties, LastPartitionID: 999,
		Specs: []byte(`[{"spec-id":0,"fields":[]}]`), SortOrders: []byte(`[{"order-id":0,"fields":[]}]`),
	}, nil
}

func (c folderCatalog) commit(ctx context.Context, n name, base *metadata, u update) error {
	m := *base
	m.Location, m.CurrentSchema, m.LastColumnID = c.place.URI()+"/"+n.path(), u.schema.ID, u.lastColumnID
	m.LastUpdated, m.Refs = max(m.LastUpdated, time.Now().UnixMilli()), map[string]ref{}
	maps.Copy(m.Refs, base.Refs)
	maps.Copy(m.Refs, u.refs)
	for _, s := range u.added {
		m.LastSequence, m.LastUpdated = s.Sequence, max(m.LastUpdated, s.Time)
	}
	m.Snapshots = slices.DeleteFunc(slices.Concat(m.Snapshots, u.added), func(s snapshot) bool { return slices.Contains(u.expired, s.ID) })
	m.Log = slices.DeleteFunc(slices.Clone(m.Log), func(e logEntry) bool { return slices.Contains(u.expired, e.Snapshot) })
	if m.Current = m.shown(); m.Current != base.shown() {
		m.Log = append(m.Log, logEntry{m.Current, m.LastUpdated})
	}
	m.Schemas = append(slices.DeleteFunc(slices.Clone(m.Schemas), func(old tableSchema) bool {
		return old.ID == u.schema.ID || !slices.ContainsFunc(m.Snapshots, func(s snapshot) bool { return s.Schema == old.ID })
	}), u.schema)
	if err := c.chain(n).add(ctx, base.version+1, toJSON(&m)); err != nil {
		return err
	}
	return c.pointHint(ctx, n, base.version+1)
}

// pointHint looks again afterwards, since it may have slept and overwritten a successor's. Some readers trust the hint.
func (c folderCatalog) pointHint(ctx context.Context, n name, number uint64) error {
	for {
		if err := c.place.Replace(ctx, n.path(metadataFolder, hintFile), toJSON(number)); err != nil {
			return err
		}
		numbers, err := c.chain(n).numbers(ctx)
		if err != nil || len(numbers) == 0 || numbers[len(numbers)-1] == number {
			return err
		}
		number = numbers[len(numbers)-1]
	}
}

// drop removes the newest metadata last, so that no reader falls back to an older snapshot.
func (c folderCatalog) drop(ctx context.Context, n name) error {
	numbers, err := c.chain(n).numbers(ctx)
	if err == nil {
		err = c.place.Remove(ctx, n.path(metadataFolder, hintFile))
	}
	if err != nil {
		return err
	}
	return c.chain(n).remove(ctx, numbers)
}

func (folderCatalog) close() {}
