package iceberg

import (
	"encoding/binary"
	"regexp"
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/sink/files"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// The sink's own columns follow a table's. Their names and ids are a stored format.
var (
	keyColumn = files.Column{ID: 1, Name: "_fairfeed_key", Node: parquet.Leaf(parquet.ByteArrayType)}
	// exactColumn has, as a JSON object, the values that their columns' types cannot hold.
	exactColumn = files.Column{ID: 2, Name: "_fairfeed_exact", Node: parquet.Optional(parquet.String()), Long: true}
	keyField    = schemaField{keyColumn.ID, keyColumn.Name, "binary", true}
)

// reservedName matches the sink's own columns and Iceberg's. A table's column of such a name gets a further _ at its end.
var reservedName = regexp.MustCompile(`(?is)^(_fairfeed_.*|_(file|pos|spec_id|partition|deleted|row_id|last_updated_sequence_number)_*)$`)

// layout is a table's columns. Its JSON is stored with each manifest list. It never changes once it is made.
type layout struct {
	Fields []field `json:"fields"`
	// LastID is the highest field id so far. None is used twice, so that old files' columns are never taken for new ones.
	LastID int `json:"last_id"`
}

type field struct {
	ID   int    `json:"id"`
	Name string `json:"name"`
	Type string `json:"type"`
	// Column is the source's id, and Digits those of a TIME's fraction, which show in its text, or of a decimal that is stored as specified.
	Column int64  `json:"column"`
	Digits uint32 `json:"digits,omitempty"`
}

// icebergTypes has those whose names differ from package files' by more than case.
var icebergTypes = map[string]string{"INTEGER": "int", "BIGINT": "long", "VARCHAR": "string", "BLOB": "binary"}

func typeOf(c *fairfeedv1.Column) (name string, _ parquet.Node, _ files.Converter) {
	name, node, convert := files.TypeOf(c)
	if name == "UBIGINT" { // Iceberg has no unsigned types.
		return "decimal(20, 0)", parquet.Decimal(0, 20, parquet.FixedLenByteArrayType(9)), toUnsigned
	}
	if other, found := icebergTypes[name]; found {
		return other, node, convert
	}
	return strings.ReplaceAll(strings.ToLower(name), ",", ", "), node, convert
}

// stored returns how the field's files have a column.
func (f field) stored(c *fairfeedv1.Column) (parquet.Node, files.Converter) {
	_, node, convert := typeOf(c)
	if c.Type == fairfeedv1.Column_DECIMAL && f.Digits != 0 {
		return asSpecified(c, convert)
	}
	return node, convert
}

func toUnsigned(to *parquet.Value, v *row.Value, space *[]byte) bool {
	*space = binary.BigEndian.AppendUint64(append(*space, 0), v.Uint64())
	*to = parquet.FixedLenByteArrayValue((*space)[len(*space)-9:])
	return true
}

// evolve returns the layout for a definition. It reports whether files of the former layout read right under the new one.
func (l layout) evolve(definition *fairfeedv1.Table) (next layout, filesFit bool) {
	next.LastID, filesFit = max(l.LastID, exactColumn.ID), true
	for _, c := range definition.Columns {
		f := field{Name: reservedName.ReplaceAllString(c.Name, "${0}_"), Column: c.Id}
		if f.Type, _, _ = typeOf(c); c.Type == fairfeedv1.Column_TIME {
			f.Digits = c.GetScale()
		}
		i := slices.IndexFunc(l.Fields, func(was field) bool { return was.Column == c.Id })
		if c.Type == fairfeedv1.Column_DECIMAL && f.Type != "string" && (i < 0 || !l.Fields[i].becomes(f)) {
			f.Digits = c.GetLength()
		}
		switch {
		case i >= 0 && l.Fields[i].becomes(f):
			f.ID = l.Fields[i].ID
		default:
			// Format 2 has no defaults: a column that a file lacks is NULL.
			added, err := row.Added(c)
			next.LastID++
			f.ID, filesFit = next.LastID, filesFit && i < 0 && err == nil && added.IsNull()
		}
		next.Fields = append(next.Fields, f)
	}
	return next, filesFit
}

func (f field) becomes(next field) bool {
	return f.Digits == next.Digits && (f.Type == next.Type || f.Type == "int" && next.Type == "long")
}

func (l layout) schema() (s tableSchema) {
	for _, f := range l.Fields {
		s.Fields = append(s.Fields, schemaField{ID: f.ID, Name: f.Name, Type: f.Type})
	}
	s.Type, s.Fields = "struct", append(s.Fields, schemaField{ID: exactColumn.ID, Name: exactColumn.Name, Type: "string"}, keyField)
	return s
}

// columns are those of a data file. The key is the last.
func (l layout) columns(definition *fairfeedv1.Table) (all []files.Column) {
	for i, f := range l.Fields {
		node, _ := f.stored(definition.Columns[i])
		all = append(all, files.Column{ID: f.ID, Name: f.Name, Node: parquet.Optional(node), Long: files.IsLong(definition.Columns[i])})
	}
	return append(all, exactColumn, keyColumn)
}
