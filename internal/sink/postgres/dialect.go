package postgres

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"iter"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgx/v5"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/sink/replica"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// This file has the names, types and values of a replica's tables.

// dialect is a replica.Dialect.
type dialect struct {
	// substitutes says that a value which PostgreSQL cannot hold gives way to the nearest that it can.
	substitutes bool
}

var systemColumns = []string{"tableoid", "xmin", "cmin", "xmax", "cmax", "ctid"}

// types has the signed type and then the unsigned one. Any other is text.
var types = map[fairfeedv1.Column_Type][]string{
	fairfeedv1.Column_TINYINT: {"smallint"}, fairfeedv1.Column_SMALLINT: {"smallint", "integer"}, fairfeedv1.Column_MEDIUMINT: {"integer"},
	fairfeedv1.Column_INT: {"integer", "bigint"}, fairfeedv1.Column_BIGINT: {"bigint", "numeric(20)"}, fairfeedv1.Column_BIT: {"bigint"},
	fairfeedv1.Column_FLOAT: {"real"}, fairfeedv1.Column_DOUBLE: {"double precision"}, fairfeedv1.Column_DECIMAL: {"numeric"},
	fairfeedv1.Column_YEAR: {"smallint"}, fairfeedv1.Column_DATE: {"date"}, fairfeedv1.Column_TIME: {"interval"},
	fairfeedv1.Column_DATETIME: {"timestamp"}, fairfeedv1.Column_TIMESTAMP: {"timestamptz"},
	fairfeedv1.Column_BINARY: {"bytea"}, fairfeedv1.Column_VARBINARY: {"bytea"}, fairfeedv1.Column_TINYBLOB: {"bytea"},
	fairfeedv1.Column_BLOB: {"bytea"}, fairfeedv1.Column_MEDIUMBLOB: {"bytea"}, fairfeedv1.Column_LONGBLOB: {"bytea"},
	fairfeedv1.Column_JSON: {"jsonb"}, fairfeedv1.Column_VECTOR: {"real[]"},
}

func typeOf(c *fairfeedv1.Column) string {
	switch choices := types[c.Type]; {
	case c.Type == fairfeedv1.Column_BIT && c.GetLength() == 64:
		return "numeric(20)"
	case c.Type == fairfeedv1.Column_DECIMAL && c.GetLength() > 0:
		return fmt.Sprintf("numeric(%d,%d)", *c.Length, c.GetScale())
	case choices == nil:
		return "text"
	case c.Unsigned:
		return choices[len(choices)-1]
	default:
		return choices[0]
	}
}

// Fit ends a name that is too long with a hash of it, where PostgreSQL would cut it off.
func (dialect) Fit(name string) string {
	if len(name) <= maxNameBytes {
		return name
	}
	return fmt.Sprintf("%s_%08x", strings.ToValidUTF8(name[:maxNameBytes-9], ""), crc32.ChecksumIEEE([]byte(name)))
}

func (dialect) Quote(name string) string { return pgx.Identifier{name}.Sanitize() }

func (dialect) Text(text string) string { return "'" + strings.ReplaceAll(text, "'", "''") + "'" }

func (d dialect) Column(_ *fairfeedv1.Table, from *fairfeedv1.Column, virtual bool) (replica.Column, bool) {
	c := replica.Column{Name: d.Fit(from.Name), Type: typeOf(from), NotNull: !from.Nullable}
	if slices.Contains(systemColumns, strings.TrimRight(c.Name, "_")) {
		c.Name += "_"
	}
	if c.Type == "text" && strings.HasSuffix(from.Collation, "_bin") {
		c.Type += ` COLLATE "C"`
	}
	return c, !virtual
}

func (dialect) HasVirtualColumns() bool { return false }

// Index drops a prefix from a primary key, whose whole values are unique too.
func (dialect) Index(t *replica.Table, index replica.Index) (replica.Index, bool) {
	for i, part := range index.Parts {
		if part.Expression != "" || t.Column(part.Column).Type == "real[]" {
			return index, false
		}
		if index.Primary {
			index.Parts[i].Prefix = 0
		}
		index.Unique = index.Unique && index.Parts[i].Prefix == 0
	}
	return index, true
}

// null and escapes are those of COPY's text format. Its escapes mean the same in a literal that begins with E.
const null = `\N`

var escapes = [256]byte{'\\': '\\', '\n': 'n', '\r': 'r', '\t': 't'}

func (d dialect) AppendValue(dst []byte, c *fairfeedv1.Column, v row.Value) ([]byte, error) {
	var space [64]byte
	field, err := d.appendField(space[:0], v)
	return append(append(appendLiteral(dst, field), "::"...), typeOf(c)...), err
}

// AppendMatch ignores the URI, which may have allowed substitutes when the row was written.
func (dialect) AppendMatch(dst []byte, c *fairfeedv1.Column, v row.Value) []byte {
	dst, _ = dialect{substitutes: true}.AppendValue(dst, c, v) // Every value has one.
	return dst
}

// CheckKey lets one value stand for all those that would be written alike: the zero date, the empty member of an ENUM, the empty SET.
func (dialect) CheckKey(c *fairfeedv1.Column, v row.Value) error {
	var what string
	switch kind, text := v.Kind(), v.Bytes(); {
	case (kind == row.Date || kind == row.DateTime) && !inCalendar(v) && v.Uint64() != 0:
		what = "a date that no calendar has from 0000-00-00"
	case (kind == row.Text || kind == row.Enum || kind == row.Set) && !fitsText(text):
		what = "a NUL, or a byte that is not UTF-8, from U+FFFD"
	case kind == row.Enum && v.Uint64() == 0 && slices.Contains(c.Members, ""):
		what = "an ENUM's invalid value from its empty member"
	case kind == row.Set && v.Uint64() != 0 && len(text) == 0:
		what = "a SET's empty member from none"
	default:
		return nil
	}
	return fmt.Errorf("a key in PostgreSQL cannot tell %s; give the row another key at the source", what)
}

func inCalendar(v row.Value) bool {
	t, ok := v.Time()
	return ok && t.Year() > 0
}

func fitsText(text []byte) bool { return bytes.IndexByte(text, 0) < 0 && utf8.Valid(text) }

func appendLiteral(dst, field []byte) []byte {
	if string(field) == null {
		return append(dst, "NULL"...)
	}
	dst = append(dst, 'E')
	for piece := range bytes.SplitSeq(field, []byte("'")) {
		dst = append(append(append(dst, '\''), piece...), '\'')
	}
	return dst
}

// AppendRow writes a line for COPY.
func (d dialect) AppendRow(dst []byte, columns []*fairfeedv1.Column, values []row.Value) (_ []byte, err error) {
	for i, v := range values {
		if dst, err = d.appendField(dst, v); err != nil {
			return nil, fmt.Errorf("column %q: %w", columns[i].Name, err)
		}
		dst = append(dst, '\t')
	}
	dst[len(dst)-1] = '\n'
	return dst, nil
}

const substituteRemedy = "; substitute=true in the URI has it written as "

var (
	errDate = errors.New("PostgreSQL cannot hold a date that no calendar has, such as 0000-00-00" + substituteRemedy + "-infinity")
	errText = errors.New("PostgreSQL's text cannot hold a NUL, or bytes that are not UTF-8" + substituteRemedy + "U+FFFD")
	// jsonNULs passes over an escaped backslash, which may stand before u0000.
	jsonNULs = strings.NewReplacer(`\\`, `\\`, `\u0000`, `\ufffd`)
)

func (d dialect) appendField(dst []byte, v row.Value) ([]byte, error) {
	text := v.Bytes()
	fitting, misfit := text, errText
	switch v.Kind() {
	case row.Null:
		return append(dst, null...), nil
	case row.Binary:
		return hex.AppendEncode(append(dst, `\\x`...), text), nil
	case row.Vector:
		return append(append(append(dst, '{'), text[1:len(text)-1]...), '}'), nil
	case row.Date, row.DateTime:
		if inCalendar(v) {
			return v.AppendSQL(dst), nil
		}
		fitting, misfit = []byte("-infinity"), errDate
	case row.Text, row.Enum, row.Set, row.JSON:
		if !fitsText(text) {
			fitting = bytes.ReplaceAll(bytes.ToValidUTF8(text, []byte("\uFFFD")), []byte{0}, []byte("\uFFFD"))
		}
		if v.Kind() == row.JSON && bytes.Contains(text, []byte(`\u0000`)) {
			fitting = []byte(jsonNULs.Replace(string(fitting)))
		}
	default:
		return v.AppendSQL(dst), nil
	}
	if !d.substitutes && !bytes.Equal(fitting, text) {
		return dst, misfit
	}
	return replica.AppendEscaped(dst, fitting, &escapes), nil
}

// entryLimit is a B-tree's, less the entry's header. Each width allows for a length and for padding.
var entryLimit = replica.EntryLimit{Bytes: 2688, Width: func(c *fairfeedv1.Column) (fixed, perCharacter int) {
	switch kind, _ := row.Describe(c); {
	case kind == row.Binary || kind == row.Text && c.Charset == "ascii":
		return 8, 1
	case kind == row.Text:
		return 8, utf8.UTFMax
	}
	return 48, 0
}}

// Narrow gives a long VARCHAR a radix tree, which has no limit. Queries would not use an index over its prefix.
func (dialect) Narrow(t *replica.Table, sources []*fairfeedv1.Column) {
	for i, whole := range t.Indexes {
		index, cut := entryLimit.Shorten(t, whole, sources)
		leads := func(c *fairfeedv1.Column) bool {
			return c.Type == fairfeedv1.Column_VARCHAR && whole.Parts[0] == replica.IndexPart{Column: c.Id}
		}
		if cut && index.Parts[0].Prefix != 0 && slices.ContainsFunc(sources, leads) {
			index.Parts, index.Method = whole.Parts[:1], "spgist"
		}
		t.Indexes[i] = index
	}
}

// Widenings finds none, since each type holds all that PostgreSQL can.
func (dialect) Widenings(*fairfeedv1.Table, error, iter.Seq[[]row.Value]) replica.Widenings {
	return nil
}

func (dialect) Inherited(*fairfeedv1.Table, replica.Widenings) replica.Widenings { return nil }

func (dialect) Widen(source *fairfeedv1.Table, _ replica.Widenings) *fairfeedv1.Table { return source }

func (dialect) Recollate(_ *fairfeedv1.Table, _ replica.Widenings, computed string) string {
	return computed
}

func (dialect) ReadsBareBytes(*fairfeedv1.Column) bool { return false }

func (dialect) Rounding(*fairfeedv1.Column) (size, doubtful string) { return "", "" }

func (dialect) Respell(_ *fairfeedv1.Table, generated string, _ func(*fairfeedv1.Column) string) string {
	return generated
}
