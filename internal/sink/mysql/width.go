package mysql

import (
	"cmp"
	"slices"
	"strings"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/sink/replica"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// MySQL refuses a table whose columns could take over maxRowBytes, of which a TEXT or a BLOB takes only textBytes.
const maxRowBytes, textBytes = 65535, 10

var (
	characterBytes = map[string]int{"ascii": 1, "latin1": 1, "binary": 1, "gbk": 2, "utf8": 3, "utf8mb3": 3}
	fixedBytes     = map[fairfeedv1.Column_Type]int{
		fairfeedv1.Column_TINYINT: 1, fairfeedv1.Column_SMALLINT: 2, fairfeedv1.Column_MEDIUMINT: 3, fairfeedv1.Column_INT: 4, fairfeedv1.Column_BIGINT: 8,
		fairfeedv1.Column_FLOAT: 4, fairfeedv1.Column_DOUBLE: 8,
		fairfeedv1.Column_YEAR: 1, fairfeedv1.Column_DATE: 3, fairfeedv1.Column_TIME: 3, fairfeedv1.Column_TIMESTAMP: 4, fairfeedv1.Column_DATETIME: 5,
		fairfeedv1.Column_TINYTEXT: 9, fairfeedv1.Column_TEXT: 10, fairfeedv1.Column_MEDIUMTEXT: 11, fairfeedv1.Column_LONGTEXT: 12,
		fairfeedv1.Column_TINYBLOB: 9, fairfeedv1.Column_BLOB: 10, fairfeedv1.Column_MEDIUMBLOB: 11, fairfeedv1.Column_LONGBLOB: 12,
		fairfeedv1.Column_JSON: 12, fairfeedv1.Column_VECTOR: 12,
	}
)

// widthOf returns what a column counts towards that limit.
func widthOf(c *fairfeedv1.Column) int {
	length, scale := int(c.GetLength()), int(c.GetScale())
	if c.Type == fairfeedv1.Column_CHAR || c.Type == fairfeedv1.Column_VARCHAR {
		length *= cmp.Or(characterBytes[c.Charset], 4)
	}
	digitBytes := func(digits int) int { return digits/9*4 + (digits%9+1)/2 }
	switch c.Type {
	case fairfeedv1.Column_CHAR, fairfeedv1.Column_BINARY:
		return length
	case fairfeedv1.Column_VARCHAR, fairfeedv1.Column_VARBINARY:
		return length + 1 + min(length/256, 1)
	case fairfeedv1.Column_DECIMAL:
		return digitBytes(length-scale) + digitBytes(scale)
	case fairfeedv1.Column_TIME, fairfeedv1.Column_TIMESTAMP, fairfeedv1.Column_DATETIME:
		return fixedBytes[c.Type] + (scale+1)/2
	case fairfeedv1.Column_BIT:
		return (length + 7) / 8
	case fairfeedv1.Column_ENUM:
		return 1 + min(len(c.Members)/256, 1)
	case fairfeedv1.Column_SET:
		if len(c.Members) > 32 {
			return 8
		}
		return (len(c.Members) + 7) / 8
	default:
		return fixedBytes[c.Type]
	}
}

// TiDB can be configured to take more indexes, and longer ones. A full-text one has the whole of a TEXT.
const maxIndexes = 64

var entryLimit = replica.EntryLimit{Bytes: 3072, Width: func(c *fairfeedv1.Column) (fixed, perCharacter int) {
	switch kind, _ := row.Describe(c); kind {
	case row.Text:
		return 0, cmp.Or(characterBytes[c.Charset], 4)
	case row.Binary:
		return 0, 1
	default:
		return widthOf(c), 0
	}
}}

func (d dialect) Narrow(t *replica.Table, sources []*fairfeedv1.Column) {
	for i, index := range slices.Backward(t.Indexes) {
		needed := index.Primary || index.Name == t.Key || strings.HasPrefix(t.Column(index.Parts[0].Column).Extra, " AUTO_INCREMENT")
		if len(t.Indexes) > maxIndexes && !needed {
			t.Indexes = slices.Delete(t.Indexes, i, i+1)
		} else {
			t.Indexes[i], _ = entryLimit.Shorten(t, index, sources)
		}
	}
	d.narrowRow(t, sources)
}

// narrowRow makes TEXT or BLOB of the widest strings, as far as it must. One that an index holds whole has to stay.
func (d dialect) narrowRow(t *replica.Table, sources []*fairfeedv1.Column) {
	var bytes, nullable int
	var candidates []*fairfeedv1.Column
	for _, c := range sources {
		if bytes += widthOf(c); !t.Column(c.Id).NotNull {
			nullable++
		}
		indexed := slices.ContainsFunc(t.Indexes, func(index replica.Index) bool { return slices.Contains(index.Parts, replica.IndexPart{Column: c.Id}) })
		if (c.Type == fairfeedv1.Column_VARCHAR || c.Type == fairfeedv1.Column_VARBINARY) && !indexed && widthOf(c) > textBytes {
			candidates = append(candidates, c)
		}
	}
	slices.SortStableFunc(candidates, func(a, b *fairfeedv1.Column) int { return widthOf(b) - widthOf(a) })
	for bytes += (nullable + 7) / 8; bytes > maxRowBytes && len(candidates) > 0; candidates = candidates[1:] {
		c, text := candidates[0], "blob"
		if c.Type == fairfeedv1.Column_VARCHAR {
			text = "text" + d.collation(c.Charset, c.Collation)
		}
		if widthOf(c) > maxRowBytes { // It has been widened, and a TEXT has the same limit.
			text = "medium" + text
		}
		t.Columns[slices.Index(t.Columns, t.Column(c.Id))].Type = text
		bytes += textBytes - widthOf(c)
	}
}
