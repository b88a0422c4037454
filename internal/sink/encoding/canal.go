package encoding

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"strconv"
	"strings"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/jsontext"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// jdbcTypes has the numbers of java.sql.Types.
var jdbcTypes = map[fairfeedv1.Column_Type]int{
	fairfeedv1.Column_TINYINT: -6, fairfeedv1.Column_SMALLINT: 5, fairfeedv1.Column_MEDIUMINT: 4, fairfeedv1.Column_INT: 4, fairfeedv1.Column_BIGINT: -5,
	fairfeedv1.Column_FLOAT: 7, fairfeedv1.Column_DOUBLE: 8, fairfeedv1.Column_DECIMAL: 3, fairfeedv1.Column_BIT: -7, fairfeedv1.Column_YEAR: 12,
	fairfeedv1.Column_DATE: 91, fairfeedv1.Column_TIME: 92, fairfeedv1.Column_DATETIME: 93, fairfeedv1.Column_TIMESTAMP: 93,
	fairfeedv1.Column_CHAR: 1, fairfeedv1.Column_VARCHAR: 12, fairfeedv1.Column_BINARY: 2004, fairfeedv1.Column_VARBINARY: 2004,
	fairfeedv1.Column_TINYTEXT: 2005, fairfeedv1.Column_TEXT: 2005, fairfeedv1.Column_MEDIUMTEXT: 2005, fairfeedv1.Column_LONGTEXT: 2005,
	fairfeedv1.Column_TINYBLOB: 2004, fairfeedv1.Column_BLOB: 2004, fairfeedv1.Column_MEDIUMBLOB: 2004, fairfeedv1.Column_LONGBLOB: 2004,
	fairfeedv1.Column_ENUM: 4, fairfeedv1.Column_SET: -7, fairfeedv1.Column_JSON: 12, fairfeedv1.Column_VECTOR: 12,
}

// widerTypes has the type of an unsigned value that is past the signed range.
var widerTypes = map[fairfeedv1.Column_Type]widening{
	fairfeedv1.Column_TINYINT: {above: math.MaxInt8, wider: "5"}, fairfeedv1.Column_SMALLINT: {above: math.MaxInt16, wider: "4"},
	fairfeedv1.Column_INT: {above: math.MaxInt32, wider: "-5"}, fairfeedv1.Column_BIGINT: {above: math.MaxInt64, wider: "3"},
}

// widening replaces a column's JDBC type, which lies between two offsets of the types' text.
type widening struct {
	above            uint64
	wider            string
	column, from, to int
}

var canalOps = [...]string{
	fairfeedv1.Row_INSERT: "INSERT", fairfeedv1.Row_UPDATE: "UPDATE", fairfeedv1.Row_DELETE: "DELETE", fairfeedv1.Row_SNAPSHOT: "INSERT",
}

const canalOpMark = `,"isDdl":false,"type":"`

// canal is the protocol canal-json.
type canal struct {
	zone
	extension bool
}

type canalTable struct {
	canal
	rowKey
	keyOpening, opening, types string
	widenings                  []widening
	members                    []string
}

// Shape leaves out the extension, whose field in a row every reader skips.
func (c canal) Shape() string { return "protocol=canal-json" + c.shape() }

func (c canal) WithPlainKeys() Protocol { return c }
func (c canal) Unwrapped() Protocol     { return c }

func (c canal) Table(table *fairfeedv1.Table) Table {
	t := &canalTable{canal: c, members: members(table.Columns), rowKey: rowKey{zone: c.zone, columns: table.Columns, keyColumns: schema.KeyColumns(table)}}
	names := canalNames(table)
	t.keyOpening, t.opening = fmt.Sprintf(`{%s,"key":`, names), fmt.Sprintf(`{"id":0,%s,"pkNames":%s`, names, marshal(primaryKey(table)))

	types := []byte(`,"sql":"","sqlType":`)
	start := len(types)
	for i, column := range table.Columns {
		types = append(types, t.members[i]...)
		from := len(types)
		types = strconv.AppendInt(types, int64(jdbcTypes[column.Type]), 10)
		if w, widens := widerTypes[column.Type]; widens && column.Unsigned {
			t.widenings = append(t.widenings, widening{w.above, w.wider, i, from, len(types)})
		}
	}
	types = append(endObject(types, start), `,"mysqlType":`...)
	start = len(types)
	for i, column := range table.Columns {
		types = append(append(types, t.members[i]...), quoted(mysqlType(column))...)
	}
	t.types = string(endObject(types, start))
	return t
}

func canalNames(table *fairfeedv1.Table) string {
	return fmt.Sprintf(`"database":%s,"table":%s`, quoted(table.Database), quoted(table.Name))
}

func mysqlType(c *fairfeedv1.Column) string {
	name := strings.ToLower(c.Type.String())
	if c.Unsigned && c.Type != fairfeedv1.Column_BIT && c.Type != fairfeedv1.Column_YEAR {
		name += " unsigned"
	}
	if c.Zerofill && c.Type != fairfeedv1.Column_YEAR {
		name += " zerofill"
	}
	return name
}

func (t *canalTable) AppendKey(dst, storeKey []byte, values []row.Value) []byte {
	dst = append(dst, t.keyOpening...)
	start := len(dst)
	if t.keyColumns == nil {
		dst = appendRowID(dst, storeKey)
	}
	for _, i := range t.keyColumns {
		dst = t.appendMember(dst, i, &values[i])
	}
	return append(endObject(dst, start), '}')
}

func (t *canalTable) AppendValue(dst []byte, r *row.Row, nowMillis int64) []byte {
	dst = appendCanalOp(append(dst, t.opening...), canalOps[r.Op], r.CommitTS, nowMillis)
	copied := 0
	for _, w := range t.widenings {
		if r.Values[w.column].Uint64() > w.above {
			dst, copied = append(append(dst, t.types[copied:w.from]...), w.wider...), w.to
		}
	}
	dst = append(dst, t.types[copied:]...)
	if r.Op == fairfeedv1.Row_UPDATE {
		dst = t.appendRow(append(dst, `,"old":`...), r.PreviousValues)
	} else {
		dst = append(dst, `,"old":null`...)
	}
	return t.appendEnd(t.appendRow(append(dst, `,"data":`...), r.Values), r.CommitTS)
}

func (t *canalTable) appendRow(dst []byte, values []row.Value) []byte {
	dst = append(dst, '[')
	start := len(dst)
	for i := range values {
		dst = t.appendMember(dst, i, &values[i])
	}
	return append(endObject(dst, start), ']')
}

func (t *canalTable) appendMember(dst []byte, column int, v *row.Value) []byte {
	switch dst = append(dst, t.members[column]...); v.Kind() {
	case row.Null:
		return append(dst, "null"...)
	case row.Int:
		return append(strconv.AppendInt(append(dst, '"'), v.Int64(), 10), '"')
	case row.Decimal:
		return append(append(append(dst, '"'), v.Bytes()...), '"')
	case row.Text, row.JSON:
		return appendText(dst, v.Bytes())
	case row.Binary:
		return jsontext.AppendLatin1(dst, v.Bytes())
	}
	var space row.Value
	return append(appendPlain(append(dst, '"'), t.rowKey.local(t.columns[column], v, &space)), '"')
}

// appendPlain appends the text that TiCDC has for a value.
func appendPlain(dst []byte, v *row.Value) []byte {
	switch v.Kind() {
	case row.Null:
		return append(dst, "null"...)
	case row.Enum, row.Set:
		return strconv.AppendUint(dst, v.Uint64(), 10)
	case row.Float:
		return strconv.AppendFloat(dst, v.Float64(), 'f', -1, 32)
	case row.Double:
		return strconv.AppendFloat(dst, v.Float64(), 'f', -1, 64)
	}
	return v.AppendSQL(dst)
}

func appendCanalOp(dst []byte, op string, commitTS uint64, nowMillis int64) []byte {
	dst = append(append(append(dst, canalOpMark...), op...), `","es":`...)
	return strconv.AppendInt(append(appendMillis(dst, commitTS), `,"ts":`...), nowMillis, 10)
}

func (c canal) appendEnd(dst []byte, commitTS uint64) []byte {
	if c.extension {
		dst = append(strconv.AppendUint(append(dst, `,"_tidb":{"commitTs":`...), commitTS, 10), '}')
	}
	return append(dst, '}')
}

func (c canal) AppendDeleteOf(dst, value []byte, commitTS uint64, nowMillis int64) (_ []byte, ok bool) {
	return c.appendAs("DELETE", dst, value, commitTS, nowMillis)
}

func (c canal) Move(key, value []byte, from, to *fairfeedv1.Table, commitTS uint64, nowMillis int64) (_, _ []byte, ok bool) {
	former, next := []byte(canalNames(from)), []byte(canalNames(to))
	value, ok = c.appendAs("INSERT", nil, value, commitTS, nowMillis)
	return bytes.Replace(key, former, next, 1), bytes.Replace(value, former, next, 1), ok
}

// appendAs appends another operation on the row that an insert or an update has left.
func (c canal) appendAs(op string, dst, value []byte, commitTS uint64, nowMillis int64) (_ []byte, ok bool) {
	var pieces [4][]byte
	rest, ok := cutAt(pieces[:], value, canalOpMark, `,"sql":`, `},"old":`, `,"data":[`)
	opening, types, data := pieces[0], pieces[2], rest[:bytes.LastIndexByte(rest, ']')+1]
	dst = appendCanalOp(append(dst, opening...), op, commitTS, nowMillis)
	dst = append(append(append(dst, `,"sql":`...), types...), `},"old":null,"data":[`...)
	return c.appendEnd(append(dst, data...), commitTS), ok
}

func (canal) Watermark(ts uint64, nowMillis int64) (key, value []byte) {
	value = appendCanalOp([]byte(`{"id":0,"database":"","table":"","pkNames":null`), "TIDB_WATERMARK", ts, nowMillis)
	return []byte("{}"), fmt.Appendf(value, `,"sql":"","sqlType":null,"mysqlType":null,"data":null,"old":null,"_tidb":{"watermarkTs":%d}}`, ts)
}

func (canal) Resembles(value []byte) bool {
	var message struct {
		IsDDL *bool `json:"isDdl"`
	}
	return json.Unmarshal(value, &message) == nil && message.IsDDL != nil
}
