package iceberg

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/hamba/avro/v2"
	"github.com/hamba/avro/v2/ocf"
)

// These are the specification's, less the optional fields that the sink never sets.
var (
	listSchema = avro.MustParse(`{"type": "record", "name": "manifest_file", "fields": [
		{"name": "manifest_path", "type": "string", "field-id": 500},
		{"name": "manifest_length", "type": "long", "field-id": 501},
		{"name": "partition_spec_id", "type": "int", "field-id": 502},
		{"name": "content", "type": "int", "field-id": 517},
		{"name": "sequence_number", "type": "long", "field-id": 515},
		{"name": "min_sequence_number", "type": "long", "field-id": 516},
		{"name": "added_snapshot_id", "type": "long", "field-id": 503},
		{"name": "added_files_count", "type": "int", "field-id": 504},
		{"name": "existing_files_count", "type": "int", "field-id": 505},
		{"name": "deleted_files_count", "type": "int", "field-id": 506, "default": 0},
		{"name": "added_rows_count", "type": "long", "field-id": 512},
		{"name": "existing_rows_count", "type": "long", "field-id": 513},
		{"name": "deleted_rows_count", "type": "long", "field-id": 514, "default": 0}]}`)

	manifestSchema = avro.MustParse(`{"type": "record", "name": "manifest_entry", "fields": [
		{"name": "status", "type": "int", "field-id": 0},
		{"name": "snapshot_id", "type": ["null", "long"], "field-id": 1},
		{"name": "sequence_number", "type": ["null", "long"], "field-id": 3},
		{"name": "file_sequence_number", "type": ["null", "long"], "field-id": 4},
		{"name": "data_file", "field-id": 2, "type": {"type": "record", "name": "r2", "fields": [
			{"name": "content", "type": "int", "field-id": 134},
			{"name": "file_path", "type": "string", "field-id": 100},
			{"name": "file_format", "type": "string", "field-id": 101, "default": "PARQUET"},
			{"name": "partition", "field-id": 102, "type": {"type": "record", "name": "r102", "fields": []}},
			{"name": "record_count", "type": "long", "field-id": 103},
			{"name": "file_size_in_bytes", "type": "long", "field-id": 104},
			{"name": "lower_bounds", "field-id": 125, "type": ["null", {"type": "array", "logicalType": "map", "items": {"type": "record", "name": "k126_v127",
				"fields": [{"name": "key", "type": "int", "field-id": 126}, {"name": "value", "type": "bytes", "field-id": 127}]}}]},
			{"name": "upper_bounds", "field-id": 128, "type": ["null", {"type": "array", "logicalType": "map", "items": {"type": "record", "name": "k129_v130",
				"fields": [{"name": "key", "type": "int", "field-id": 129}, {"name": "value", "type": "bytes", "field-id": 130}]}}]},
			{"name": "equality_ids", "field-id": 135, "type": ["null", {"type": "array", "items": "int", "element-id": 136}]}]}}]}`)
)

const (
	statusExisting, statusAdded = 0, 1
	// The sink's own keys in the headers: a list has the table's layout, and a manifest which of its files are full.
	layoutHeader, fullHeader = "fairfeed.layout", "fairfeed.full"
)

// manifest is an element of a manifest list, with its files. It never changes once it is written.
type manifest struct {
	Path          string `avro:"manifest_path"`
	Length        int64  `avro:"manifest_length"`
	Spec          int    `avro:"partition_spec_id"`
	Content       int    `avro:"content"`
	Sequence      int64  `avro:"sequence_number"`
	MinSequence   int64  `avro:"min_sequence_number"`
	Snapshot      int64  `avro:"added_snapshot_id"`
	AddedFiles    int    `avro:"added_files_count"`
	ExistingFiles int    `avro:"existing_files_count"`
	AddedRows     int64  `avro:"added_rows_count"`
	ExistingRows  int64  `avro:"existing_rows_count"`

	files []*file
}

type manifestEntry struct {
	Status       int    `avro:"status"`
	Snapshot     *int64 `avro:"snapshot_id"`
	Sequence     *int64 `avro:"sequence_number"`
	FileSequence *int64 `avro:"file_sequence_number"`
	File         file   `avro:"data_file"`
}

func filesOf(manifests []manifest) (all []*file) {
	for _, m := range manifests {
		all = append(all, m.files...)
	}
	return all
}

func newSnapshotID() int64 { return rand.Int64N(math.MaxInt64) + 1 }

// unlisted returns copies of files, which the next manifests list as added.
func unlisted(all []*file) (copies []*file) {
	for _, one := range all {
		other := *one
		other.snapshot = 0
		copies = append(copies, &other)
	}
	return copies
}

// entryBytes is more than a file takes of a manifest. A manifest follows the pace down to leastManifestBytes.
const entryBytes, leastManifestBytes = 1 << 10, 256 << 10

// writeManifests lists some files, as those that a snapshot has added or kept. Data and deletes cannot share a manifest.
func (f folder) writeManifests(ctx context.Context, l layout, all []*file, snapshot, sequence int64) (written []manifest, _ error) {
	for content, word := range []string{"data", "deletes"} {
		alike := slices.DeleteFunc(slices.Clone(all), func(one *file) bool { return min(one.Content, 1) != content })
		for some := range slices.Chunk(alike, max(f.part.Pace.Size(), leastManifestBytes)/entryBytes) {
			m := manifest{Content: content, Sequence: sequence, MinSequence: sequence, Snapshot: snapshot}
			var entries []manifestEntry
			var full []bool
			for _, original := range some {
				one, status := *original, statusExisting
				if one.snapshot == 0 {
					one.snapshot, one.addedAt, status = snapshot, sequence, statusAdded
					m.AddedRows, m.AddedFiles = m.AddedRows+one.Rows, m.AddedFiles+1
				} else {
					m.ExistingRows, m.ExistingFiles = m.ExistingRows+one.Rows, m.ExistingFiles+1
				}
				entries = append(entries, manifestEntry{status, &one.snapshot, &one.sequence, &one.addedAt, one})
				m.files, full, m.MinSequence = append(m.files, &one), append(full, one.isFull), min(m.MinSequence, one.sequence)
			}
			schema := l.schema()
			name, length, err := writeAvro(ctx, f, manifestSchema, entries, map[string][]byte{
				"schema": toJSON(schema), "schema-id": toJSON(schema.ID), "partition-spec": []byte("[]"), "partition-spec-id": []byte("0"),
				"content": []byte(word), fullHeader: toJSON(full),
			})
			if err != nil {
				return nil, err
			}
			m.Path, m.Length = f.uri(name), length
			written = append(written, m)
		}
	}
	return written, nil
}

// writeList sets the List of a version.
func (f folder) writeList(ctx context.Context, l layout, manifests []manifest, v *version) (err error) {
	v.List, _, err = writeAvro(ctx, f, listSchema, manifests, map[string][]byte{"snapshot-id": toJSON(v.ID), layoutHeader: toJSON(l)})
	return err
}

func writeAvro[T any](ctx context.Context, f folder, schema avro.Schema, records []T, header map[string][]byte) (name string, length int64, _ error) {
	var data bytes.Buffer
	header["format-version"] = []byte("2")
	encoder, err := ocf.NewEncoderWithSchema(schema, &data, ocf.WithMetadata(header), ocf.WithSchemaMarshaler(ocf.FullSchemaMarshaler))
	for i := 0; i < len(records) && err == nil; i++ {
		err = encoder.Encode(&records[i])
	}
	if err != nil {
		return "", 0, err
	}
	if err := encoder.Close(); err != nil {
		return "", 0, err
	}
	name = f.newName(metadataFolder, ".avro")
	if err = f.place.Create(ctx, name, data.Bytes()); errors.Is(err, fs.ErrExist) { // The name is random, so a reply was lost.
		err = nil
	}
	return name, int64(data.Len()), err
}

func readAvro[T any](ctx context.Context, l *lake, uri string) (records []T, header map[string][]byte, _ error) {
	name, err := l.nameIn(uri)
	if err != nil {
		return nil, nil, err
	}
	data, err := l.place.Read(ctx, name)
	if err != nil {
		return nil, nil, err
	}
	decoder, err := ocf.NewDecoder(bytes.NewReader(data), ocf.WithDecoderSchemaCache(new(avro.SchemaCache)))
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", uri, err)
	}
	for err == nil && decoder.HasNext() {
		records = slices.Grow(records, 1)[:len(records)+1]
		err = decoder.Decode(&records[len(records)-1])
	}
	if err = cmp.Or(err, decoder.Error()); err != nil {
		return nil, nil, fmt.Errorf("%s: %w", uri, err)
	}
	return records, decoder.Metadata(), nil
}

// readVersion reads a list that the sink has written, and its manifests.
func (l *lake) readVersion(ctx context.Context, v version) (stored layout, _ []manifest, _ error) {
	manifests, header, err := readAvro[manifest](ctx, l, l.uri(v.List))
	if err == nil {
		err = json.Unmarshal(header[layoutHeader], &stored)
	}
	for i := 0; i < len(manifests) && err == nil; i++ {
		var entries []manifestEntry
		var full []bool
		if entries, header, err = readAvro[manifestEntry](ctx, l, manifests[i].Path); err == nil {
			err = json.Unmarshal(header[fullHeader], &full)
		}
		for j, e := range entries[:min(len(entries), len(full))] {
			e.File.sequence, e.File.snapshot, e.File.addedAt, e.File.isFull = *e.Sequence, *e.Snapshot, *e.FileSequence, full[j]
			manifests[i].files = append(manifests[i].files, &e.File)
		}
	}
	return stored, manifests, err
}

func (l *lake) uri(name string) string { return l.place.URI() + "/" + name }

// nameIn undoes uri. A file that was written before the place was moved counts as missing, as it is for readers.
func (l *lake) nameIn(uri string) (string, error) {
	if name, found := strings.CutPrefix(uri, l.uri("")); found {
		return name, nil
	}
	return "", fmt.Errorf("%s: %w", uri, fs.ErrNotExist)
}

// toJSON is for values that have only text, bytes and numbers.
func toJSON(value any) []byte {
	data, _ := json.Marshal(value)
	return data
}
