package encoding

import (
	"encoding/binary"
	"regexp"
	"slices"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// A key or a value begins with a byte for its kind. A row's then has its schema's id in the registry.
const (
	avroRow       = 0
	avroWatermark = 2
	avroHeadBytes = 5
)

// avro is Confluent's protocol, as TiCDC lays it out. A delete is a tombstone.
type avro struct {
	zone
	extension bool
	// These are the handling modes of DECIMAL and BIGINT UNSIGNED.
	decimals, unsigned string
}

// avroTable can write once a Registry has given it ids.
type avroTable struct {
	rowKey
	extension              bool
	keySchema, valueSchema avroRecord
	keyID, valueID         uint32
	fields                 []avroField
}

// avroRecord and avroField have their members in TiCDC's order, so that a registry gives the same table the same id.
type avroRecord struct {
	Type      string      `json:"type"`
	Name      string      `json:"name"`
	Namespace string      `json:"namespace"`
	Fields    []avroField `json:"fields"`
}

type avroField struct {
	Default *any   `json:"default,omitempty"`
	Name    string `json:"name"`
	Type    any    `json:"type"`

	write valueWriter
	// null is the whole of a NULL, and branch precedes any other value. Both are empty unless Type is a union.
	null, branch string
}

var illegalInAvro = regexp.MustCompile(`[^A-Za-z0-9_]`)

func avroName(name string) string {
	if name != "" && '0' <= name[0] && name[0] <= '9' {
		name = "_" + name
	}
	return illegalInAvro.ReplaceAllString(name, "_")
}

// Shape leaves out the extension, since each record names its schema.
func (a avro) Shape() string {
	return "protocol=avro&avro-decimal-handling-mode=" + a.decimals + "&avro-bigint-unsigned-handling-mode=" + a.unsigned + a.shape()
}

func (a avro) WithPlainKeys() Protocol { return a }
func (a avro) Unwrapped() Protocol     { return a }

func (a avro) Table(table *fairfeedv1.Table) Table {
	t := &avroTable{rowKey: rowKey{zone: a.zone, columns: table.Columns, keyColumns: schema.KeyColumns(table)}, extension: a.extension}
	t.keySchema = avroRecord{Type: "record", Name: avroName(table.Name), Namespace: "default." + avroName(table.Database)}
	t.valueSchema = t.keySchema
	for _, c := range table.Columns {
		t.fields = append(t.fields, a.field(c))
	}
	if t.valueSchema.Fields = t.fields; a.extension {
		t.valueSchema.Fields = append(slices.Clip(t.fields),
			avroField{Default: new(any("")), Name: "_tidb_op", Type: "string"},
			avroField{Default: new(any(0)), Name: "_tidb_commit_ts", Type: "long"},
			avroField{Default: new(any(0)), Name: "_tidb_commit_physical_time", Type: "long"})
	}
	// Compaction goes by a key's bytes, its schema's id too. So for copies that schema has only what is in the table's schema.Address.
	if !a.copies {
		slices.Sort(t.keyColumns)
	}
	for _, place := range t.keyColumns {
		field := t.fields[place]
		if a.copies && field.null == "" {
			field.Default = nil
		}
		t.keySchema.Fields = append(t.keySchema.Fields, field)
	}
	if t.keyColumns == nil {
		t.keySchema.Fields = []avroField{{Name: "_tidb_rowid", Type: "long"}, {Name: "_tidb_tid", Type: "long"}}
	}
	return t
}

// checkNames fails if two fields have one name, since some readers would keep only the last.
func (t *avroTable) checkNames() error {
	places := map[string]int{}
	for place, field := range t.valueSchema.Fields {
		if first, taken := places[field.Name]; taken {
			return destination.Permanentf("Avro's names have only ASCII letters, digits and '_', so column %q of table %s would share the name %s with another field; "+
				"leave one out with `change --columns`, or use another protocol", t.columns[first].Name, t.valueSchema.Name, field.Name)
		}
		places[field.Name] = place
	}
	return nil
}

func (t *avroTable) AppendKey(dst, storeKey []byte, values []row.Value) []byte {
	dst = binary.BigEndian.AppendUint32(append(dst, avroRow), t.keyID)
	if t.keyColumns == nil {
		id, handle, _ := row.SplitKey(storeKey)
		return binary.AppendVarint(binary.AppendVarint(dst, row.IntHandle(handle)), id)
	}
	for _, place := range t.keyColumns {
		dst = t.fields[place].append(dst, &values[place])
	}
	return dst
}

func (t *avroTable) AppendValue(dst []byte, r *row.Row, _ int64) []byte {
	if r.Op == fairfeedv1.Row_DELETE {
		return dst
	}
	dst = binary.BigEndian.AppendUint32(append(dst, avroRow), t.valueID)
	for i := range t.fields {
		dst = t.fields[i].append(dst, &r.Values[i])
	}
	if !t.extension {
		return dst
	}
	dst = append(binary.AppendVarint(dst, 1), debeziumOps[r.Op])
	return binary.AppendVarint(binary.AppendVarint(dst, int64(r.CommitTS)), tso.Time(r.CommitTS).UnixMilli())
}

func (f *avroField) append(dst []byte, v *row.Value) []byte {
	if v.IsNull() && f.null != "" {
		return append(dst, f.null...)
	}
	return f.write(append(dst, f.branch...), *v)
}

func (avro) AppendDeleteOf(_, _ []byte, _ uint64, _ int64) (_ []byte, ok bool) { return nil, true }

func (avro) Move(key, value []byte, _, _ *fairfeedv1.Table, _ uint64, _ int64) (_, _ []byte, ok bool) {
	return key, value, min(len(key), len(value)) >= avroHeadBytes
}

func (avro) Watermark(ts uint64, _ int64) (key, value []byte) {
	return []byte{avroWatermark}, binary.BigEndian.AppendUint64([]byte{avroWatermark}, ts)
}

func (avro) DDL(DDL, int64) (key, value []byte, everywhere bool) { return nil, nil, false }

func (avro) Resembles(value []byte) bool {
	return len(value) >= avroHeadBytes && value[0] <= avroWatermark
}
