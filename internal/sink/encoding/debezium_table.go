package encoding

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// A snapshot's row is a c, which every reader takes: TiCDC writes no r.
var debeziumOps = [...]byte{fairfeedv1.Row_INSERT: 'c', fairfeedv1.Row_UPDATE: 'u', fairfeedv1.Row_DELETE: 'd', fairfeedv1.Row_SNAPSHOT: 'c'}

// debezium is that protocol for tables.
type debezium struct {
	zone
	cluster string
	// wrapped puts each key and value under payload, and schemas puts its schema beside that.
	wrapped, schemas bool
	// These are the handling modes of DECIMAL and BIGINT UNSIGNED.
	decimals, unsigned   string
	plainKeys, unwrapped bool
	// lenient is zone.substitutes.
	lenient bool
}

type debeziumTable struct {
	debezium
	rowKey
	keyOpening, opening, source string
	// keyTable is a member that names the table, in a key that has no schema to do so.
	keyTable string
	members  []string
	writers  []valueWriter
}

func (d debezium) Shape() string {
	shape := "protocol=debezium"
	add := func(differs bool, parameter string) {
		if differs {
			shape += "&" + parameter
		}
	}
	add(!d.wrapped, "schemas=false")
	add(d.wrapped && !d.schemas, "debezium-disable-schema=true")
	add(d.cluster != "default", "cluster-id="+d.cluster)
	add(d.decimals == "string", "debezium-decimal-handling-mode="+d.decimals)
	add(d.unsigned != "exact" && !d.unwrapped, "debezium-bigint-unsigned-handling-mode="+d.unsigned)
	return shape
}

func (d debezium) WithPlainKeys() Protocol {
	d.plainKeys = true
	return d
}

func (d debezium) Unwrapped() Protocol {
	d.unwrapped = d.unsigned == "long"
	return d
}

func (d debezium) Table(table *fairfeedv1.Table) Table {
	t := &debeziumTable{debezium: d, members: members(table.Columns), source: d.source(table.Database, table.Name)}
	t.rowKey = rowKey{zone: zone{substitutes: d.lenient}, columns: table.Columns, keyColumns: schema.KeyColumns(table), replacesDates: true}
	var fields, keyFields []connectSchema
	for _, column := range table.Columns {
		field, writer := d.column(column)
		field.Field, field.Optional = column.Name, column.Nullable
		fields, t.writers = append(fields, field), append(t.writers, writer)
	}
	for _, i := range t.keyColumns {
		keyFields = append(keyFields, d.keyField(table.Columns[i]))
	}
	if keyFields == nil {
		keyFields = []connectSchema{required("_tidb_rowid", "int64"), required("_tidb_tid", "int64")}
	}
	name := d.nameOf(table)
	t.keyOpening = d.opening(connectSchema{Type: "struct", Name: name + ".Key", Fields: keyFields})
	t.opening = d.opening(envelopeSchema(name, record("before", name+".Value", fields...), record("after", name+".Value", fields...)))
	if !d.schemas {
		t.keyTable = keyTableMark + quoted(name)
	}
	return t
}

const keyTableMark = `,"__dbz__physicalTableIdentifier":`

func (d debezium) nameOf(table *fairfeedv1.Table) string {
	return d.cluster + "." + namePart(table.Database) + "." + namePart(table.Name)
}

// keyField calls no DECIMAL a double, whatever the mode, since Kafka Connect would round two keys to one.
func (d debezium) keyField(c *fairfeedv1.Column) connectSchema {
	if d.decimals == "double" {
		d.decimals = "exact"
	}
	if d.unwrapped {
		d.unsigned = "exact"
	}
	field, _ := d.column(c)
	if field.Name == connectDecimal && d.plainKeys {
		if field = (connectSchema{Type: "int64"}); c.Type == fairfeedv1.Column_DECIMAL {
			field.Type = "double"
		}
	}
	field.Field, field.Optional = c.Name, c.Nullable
	return field
}

// namePart keeps two tables from having one name, and so their rows from having one key.
func namePart(name string) string {
	if strings.ContainsAny(name, ".`") {
		return "`" + strings.ReplaceAll(name, "`", "``") + "`"
	}
	return name
}

func sourceSchema() connectSchema {
	snapshot := logical("string", "data.Enum", "allowed", "true,last,false,incremental")
	snapshot.Field, snapshot.Optional, snapshot.Default = "snapshot", true, "false"
	return connectSchema{Type: "struct", Name: "io.debezium.connector.mysql.Source", Field: "source", Fields: []connectSchema{
		required("version", "string"), required("connector", "string"), required("name", "string"), required("ts_ms", "int64"), snapshot,
		required("db", "string"), optional("sequence", "string"), optional("table", "string"), required("server_id", "int64"), optional("gtid", "string"),
		required("file", "string"), required("pos", "int64"), required("row", "int32"), optional("thread", "int64"), optional("query", "string"),
	}}
}

func envelopeSchema(name string, images ...connectSchema) connectSchema {
	transaction := record("transaction", "event.block", required("id", "string"), required("total_order", "int64"), required("data_collection_order", "int64"))
	transaction.Version = 1
	return connectSchema{Type: "struct", Name: name + ".Envelope", Version: 1, Fields: append(images, sourceSchema(), required("op", "string"), optional("ts_ms", "int64"), transaction)}
}

func (d debezium) opening(s connectSchema) string {
	switch {
	case d.schemas:
		return fmt.Sprintf(`{"schema":%s,"payload":`, marshal(s))
	case d.wrapped:
		return `{"payload":`
	}
	return ""
}

func (d debezium) appendClosing(dst []byte) []byte {
	if d.wrapped {
		return append(dst, '}')
	}
	return dst
}

// source returns the members of that object which all of a table's records share. Only TiCDC's own values are sure to suit its readers.
func (d debezium) source(database, table string) string {
	return fmt.Sprintf(`"version":"2.4.0.Final","connector":"TiCDC","name":%[1]s,"cluster_id":%[1]s,"db":%s,"table":%s,`+
		`"server_id":0,"gtid":null,"file":"","pos":0,"row":0,"thread":0,"query":null`, quoted(d.cluster), quoted(database), quoted(table))
}

func (t *debeziumTable) AppendKey(dst, storeKey []byte, values []row.Value) []byte {
	dst = append(dst, t.keyOpening...)
	start := len(dst)
	if t.keyColumns == nil {
		dst = appendRowID(dst, storeKey)
	}
	for _, i := range t.keyColumns {
		dst = t.appendMember(dst, i, &values[i])
	}
	return t.appendClosing(endObject(append(dst, t.keyTable...), start))
}

func (t *debeziumTable) AppendValue(dst []byte, r *row.Row, nowMillis int64) []byte {
	dst = append(append(dst, t.opening...), `{"before":`...)
	switch r.Op {
	case fairfeedv1.Row_DELETE:
		dst = append(t.appendRow(dst, r.Values), `,"after":null`...)
	case fairfeedv1.Row_UPDATE:
		dst = t.appendRow(append(t.appendRow(dst, r.PreviousValues), `,"after":`...), r.Values)
	default:
		dst = t.appendRow(append(dst, `null,"after":`...), r.Values)
	}
	dst = append(append(dst, `,"source":{`...), t.source...)
	return t.appendEnd(dst, debeziumOps[r.Op], r.Op == fairfeedv1.Row_SNAPSHOT, r.CommitTS, nowMillis)
}

func (t *debeziumTable) appendRow(dst []byte, values []row.Value) []byte {
	start := len(dst)
	for i := range values {
		dst = t.appendMember(dst, i, &values[i])
	}
	return endObject(dst, start)
}

func (t *debeziumTable) appendMember(dst []byte, column int, v *row.Value) []byte {
	if dst = append(dst, t.members[column]...); v.IsNull() {
		return append(dst, "null"...)
	}
	return t.writers[column](dst, *v)
}

// appendEnd appends all that follows the shared members of source.
func (d debezium) appendEnd(dst []byte, op byte, snapshot bool, commitTS uint64, nowMillis int64) []byte {
	dst = appendMillis(append(dst, `,"ts_ms":`...), commitTS)
	dst = strconv.AppendBool(append(dst, `,"snapshot":"`...), snapshot)
	dst = strconv.AppendUint(append(dst, `","commit_ts":`...), commitTS, 10)
	dst = append(append(append(dst, `},"op":"`...), op), `","ts_ms":`...)
	return d.appendClosing(append(strconv.AppendInt(dst, nowMillis, 10), `,"transaction":null}`...))
}

func (d debezium) AppendDeleteOf(dst, value []byte, commitTS uint64, nowMillis int64) (_ []byte, ok bool) {
	var pieces [4][]byte
	_, ok = cutAt(pieces[:], value, `{"before":`, `,"after":{`, `,"source":{`, `,"ts_ms":`)
	opening, after, source := pieces[0], pieces[2], pieces[3]
	dst = append(append(append(dst, opening...), `{"before":{`...), after...)
	dst = append(append(dst, `,"after":null,"source":{`...), source...)
	return d.appendEnd(dst, 'd', false, commitTS, nowMillis), ok
}

func (d debezium) Move(key, value []byte, from, to *fairfeedv1.Table, commitTS uint64, nowMillis int64) (_, _ []byte, ok bool) {
	var pieces [3][]byte
	_, ok = cutAt(pieces[:], value, `{"before":`, `,"after":{`, `,"source":{`)
	opening, after := pieces[0], pieces[2]
	rename := func(text []byte, suffix string, times int) []byte {
		named := func(table *fairfeedv1.Table) []byte {
			return append([]byte(`"name":`), marshal(d.nameOf(table)+suffix)...)
		}
		return bytes.Replace(text, named(from), named(to), times)
	}
	if d.schemas {
		key, opening = rename(key, ".Key", 1), rename(rename(opening, ".Value", 2), ".Envelope", 1)
	} else {
		key = bytes.Replace(key, []byte(keyTableMark+quoted(d.nameOf(from))), []byte(keyTableMark+quoted(d.nameOf(to))), 1)
	}
	value = fmt.Appendf(nil, `%s{"before":null,"after":{%s,"source":{%s`, opening, after, d.source(to.Database, to.Name))
	return key, d.appendEnd(value, 'c', true, commitTS, nowMillis), ok
}

func (d debezium) Watermark(ts uint64, nowMillis int64) (key, value []byte) {
	key = []byte(d.opening(connectSchema{Type: "struct", Name: d.cluster + ".watermark.Key", Fields: []connectSchema{}}) + "{}")
	value = []byte(d.opening(envelopeSchema(d.cluster+".watermark")) + `{"source":{` + d.source("", ""))
	return d.appendClosing(key), d.appendEnd(value, 'm', false, ts, nowMillis)
}

func (d debezium) Resembles(value []byte) bool {
	type envelope struct {
		Source map[string]json.RawMessage `json:"source"`
	}
	var message struct {
		envelope
		Payload envelope  `json:"payload"`
		Schema  *struct{} `json:"schema"`
	}
	if json.Unmarshal(value, &message) != nil {
		return false
	}
	if !d.wrapped {
		return message.Source != nil
	}
	return message.Payload.Source != nil && d.schemas == (message.Schema != nil)
}
