package printer

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf16"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/internal/base/jsontext"
	"github.com/fairfeed/fairfeed/internal/cli/notation"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

var rowKinds = [...]string{
	fairfeedv1.Row_INSERT: "insert", fairfeedv1.Row_UPDATE: "update", fairfeedv1.Row_DELETE: "delete", fairfeedv1.Row_SNAPSHOT: "snapshot",
}

// Row prints a table's row. Its columns are a JSON object in either format.
func (p *Printer) Row(r *client.Row) {
	p.begin(rowKinds[r.Op], r.CommitTS)
	if p.format.JSON {
		p.startTS(r.StartTS)
		p.buffer = jsontext.AppendString(append(p.buffer, `,"database":`...), []byte(r.Table.Database))
		p.buffer = jsontext.AppendString(append(p.buffer, `,"table":`...), []byte(r.Table.Name))
		p.buffer = strconv.AppendInt(append(p.buffer, `,"table_id":"`...), r.Table.Id, 10)
		if r.PartitionID != 0 {
			p.buffer = strconv.AppendInt(append(p.buffer, `","partition_id":"`...), r.PartitionID, 10)
		}
		p.buffer = append(p.buffer, '"')
		p.field(`,"key":"`, r.Key)
	} else {
		p.text(fullName(r.Table))
	}
	p.columns(`,"row":`, r.Table, r.Values)
	if r.PreviousValues != nil {
		p.columns(`,"previous_row":`, r.Table, r.PreviousValues)
	}
	p.end()
}

func (p *Printer) columns(opening string, table *fairfeedv1.Table, values []client.Value) {
	if !p.format.JSON {
		opening = "\t"
	}
	start := len(p.buffer) + len(opening)
	if p.buffer = row.AppendObject(append(p.buffer, opening...), table, values); !p.format.JSON {
		p.buffer = escapeUnprintable(p.buffer, start)
	}
}

// escapeUnprintable makes the JSON from start on safe on a terminal.
func escapeUnprintable(b []byte, start int) []byte {
	first := bytes.IndexFunc(b[start:], func(r rune) bool { return !unicode.IsPrint(r) })
	if first < 0 {
		return b
	}
	b, rest := b[:start+first], string(b[start+first:])
	for _, r := range rest {
		if unicode.IsPrint(r) {
			b = append(b, string(r)...)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, r) {
			b = fmt.Appendf(b, `\u%04x`, unit)
		}
	}
	return b
}

// Tables prints the tables with which a stream begins: as one line of JSON, or as a line of text for each.
func (p *Printer) Tables(tables []*fairfeedv1.Table, ts uint64) {
	if p.format.JSON {
		p.message("tables", ts, &fairfeedv1.Tables{Tables: tables}, "tables")
		return
	}
	for _, table := range tables {
		p.begin("table", ts)
		p.text(fullName(table), columnList(table))
		p.end()
	}
}

// SchemaChange prints one line of JSON, or a line of text for each table and one for the partitions that it empties.
func (p *Printer) SchemaChange(changes []*fairfeedv1.TableChange, ts uint64) {
	if p.format.JSON {
		p.message("schema_change", ts, &fairfeedv1.SchemaChange{Tables: changes}, "tables")
		return
	}
	for _, c := range changes {
		p.begin("schema_change", ts)
		switch {
		case c.After == nil:
			p.text(fullName(c.Before), "dropped")
		case c.Before == nil:
			p.text(fullName(c.After), "created", columnList(c.After))
		case fullName(c.Before) != fullName(c.After):
			p.text(fullName(c.After), "renamed from "+fullName(c.Before), columnList(c.After))
		case c.Emptied:
			p.text(fullName(c.After), "emptied", columnList(c.After))
		default:
			p.text(fullName(c.After), "altered", columnList(c.After))
		}
		p.end()
		p.ClearedIDs(c.EmptiedPartitions, ts)
	}
}

// ClearedIDs prints the tables and partitions that a clear covers, if there are any.
func (p *Printer) ClearedIDs(ids []int64, ts uint64) {
	switch {
	case len(ids) == 0:
	case p.format.JSON:
		p.message("clear_ids", ts, &fairfeedv1.PartKeys{Ids: ids}, "ids")
	default:
		p.begin("clear_ids", ts)
		p.text(strings.Trim(fmt.Sprint(ids), "[]"))
		p.end()
	}
}

// message prints a line with one field of m.
func (p *Printer) message(kind string, ts uint64, m proto.Message, field string) {
	// None of these can fail on a message that has been received.
	whole, _ := protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(m)
	var fields map[string]json.RawMessage
	_ = json.Unmarshal(whole, &fields)
	p.begin(kind, ts)
	line := bytes.NewBuffer(fmt.Appendf(p.buffer, ",%q:", field))
	_ = json.Compact(line, fields[field])
	p.buffer = line.Bytes()
	p.end()
}

func (p *Printer) text(fields ...string) {
	for _, field := range fields {
		p.buffer = notation.AppendText(append(p.buffer, '\t'), []byte(field))
	}
}

func fullName(table *fairfeedv1.Table) string { return table.Database + "." + table.Name }

func columnList(table *fairfeedv1.Table) string {
	columns := make([]string, len(table.Columns))
	for i, column := range table.Columns {
		columns[i] = column.Name + " " + column.Type.String()
	}
	return strings.Join(columns, ", ")
}
