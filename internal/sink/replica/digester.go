package replica

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"strconv"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/jsontext"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// digester sums up the rows of one table, as the server gives them or as it should. It belongs to one goroutine.
type digester struct {
	conn   Conn
	source *fairfeedv1.Table
	table  *Table
	// columns are the source's, and then those of the sink's own that the table has. key has places in it.
	columns []*fairfeedv1.Column
	key     []int
	// decimals is by place, for the floats that the server rounds.
	decimals map[int]int

	cells               [][]byte
	text, content, name []byte
}

func newDigester(conn Conn, source *fairfeedv1.Table, t *Table) *digester {
	d := &digester{conn: conn, source: source, table: t, columns: slices.Clip(source.Columns), decimals: map[int]int{}, text: []byte{}, name: []byte{}}
	for _, id := range []int64{rowIDColumnID, partitionColumnID} {
		if t.has(id) {
			d.columns = append(d.columns, ownColumn(source, id, 0))
		}
	}
	for place, c := range d.columns {
		if decimals, rounds := conn.Decimals(t.Column(c.Id)); rounds {
			d.decimals[place] = decimals
		}
	}
	for _, c := range t.KeyColumns() {
		if place := slices.IndexFunc(d.columns, func(from *fairfeedv1.Column) bool { return from.Id == c.ID }); place >= 0 {
			d.key = append(d.key, place)
		}
	}
	return d
}

func (d *digester) selected(c *fairfeedv1.Column) string {
	return d.conn.Select(c, d.conn.Quote(d.table.Column(c.Id).Name))
}

func (d *digester) query() string {
	return "SELECT " + Join(d.columns, d.selected) + " FROM " + d.table.SQL(d.conn)
}

// scan visits the rows that a WHERE clause picks, if there is one.
func (d *digester) scan(session Scanner, where string, visit func(*destination.Entry)) error {
	var entry destination.Entry
	return session.Scan(d.query()+where, func(cells [][]byte) {
		entry = d.ofCells(cells)
		visit(&entry)
	})
}

func (d *digester) ofValues(key []byte, values []row.Value) destination.Entry {
	d.cells, d.text = d.cells[:0], d.text[:0]
	physicalID, handle, _ := row.SplitKey(key)
	for i, c := range d.columns {
		var v row.Value
		switch c.Id {
		case rowIDColumnID:
			v = row.IntValue(row.IntHandle(handle))
		case partitionColumnID:
			v = row.IntValue(physicalID)
		default:
			v = values[i]
		}
		var cell []byte
		if start := len(d.text); !v.IsNull() {
			if slices.Contains(d.key, i) && d.conn.CheckKey(c, v) != nil { // No row of the server's is provably this one.
				d.text = append(v.AppendSQL(d.text), " (unfit for a key)"...)
			} else {
				d.text = d.conn.AppendSelected(d.text, v)
			}
			cell = d.text[start:]
		}
		d.cells = append(d.cells, cell)
	}
	entry := d.ofCells(d.cells)
	entry.Key = key
	return entry
}

func (d *digester) ofCells(cells [][]byte) destination.Entry {
	d.content, d.name = d.content[:0], d.name[:0]
	for i := range d.columns {
		if cells[i] == nil {
			d.content = binary.LittleEndian.AppendUint32(d.content, math.MaxUint32)
			continue
		}
		start := len(d.content)
		d.content = d.appendCanonical(d.content, i, cells[i])
		d.content = binary.LittleEndian.AppendUint32(d.content, uint32(len(d.content)-start))
	}
	digest := destination.Digest(d.content)
	for i, place := range d.key {
		if i > 0 {
			d.name = append(d.name, ", "...)
		}
		d.name, d.content = append(append(d.name, d.columns[place].Name...), '='), d.appendCanonical(d.content[:0], place, cells[place])
		if len(d.content) > 0 && len(bytes.TrimLeft(d.content, "-.0123456789")) == 0 {
			d.name = append(d.name, d.content...)
		} else {
			d.name = strconv.AppendQuote(d.name, string(d.content))
		}
	}
	return destination.Entry{Table: d.source, Row: d.name, Digest: digest}
}

// appendCanonical gives one spelling to a value that the servers and TiDB print in several ways.
func (d *digester) appendCanonical(dst []byte, place int, text []byte) []byte {
	switch d.columns[place].Type {
	case fairfeedv1.Column_FLOAT:
		return appendFloat(dst, d.round(place, text, 32), 32)
	case fairfeedv1.Column_DOUBLE:
		return appendFloat(dst, d.round(place, text, 64), 64)
	case fairfeedv1.Column_JSON:
		return jsontext.AppendCanonical(dst, text)
	case fairfeedv1.Column_VECTOR:
		for element := range bytes.SplitSeq(bytes.Trim(text, "[]{}"), []byte(",")) {
			dst = append(appendFloat(dst, bytes.TrimSpace(element), 32), ',')
		}
		return dst
	case fairfeedv1.Column_DECIMAL, fairfeedv1.Column_DATETIME, fairfeedv1.Column_TIMESTAMP, fairfeedv1.Column_TIME:
		if bytes.IndexByte(text, '.') >= 0 {
			text = bytes.TrimSuffix(bytes.TrimRight(text, "0"), []byte("."))
		}
		if string(text) == "-0" {
			text = text[1:]
		}
	default:
	}
	return append(dst, text...)
}

// round drops the digits that no reader sees. MySQL's own rounding leaves other bits there than TiDB's.
func (d *digester) round(place int, text []byte, bits int) []byte {
	if decimals, rounds := d.decimals[place]; rounds {
		if f, err := strconv.ParseFloat(string(text), bits); err == nil {
			return strconv.AppendFloat(nil, f, 'f', decimals, 64)
		}
	}
	return text
}

func appendFloat(dst, text []byte, bits int) []byte {
	f, err := strconv.ParseFloat(string(text), bits)
	if err != nil {
		return append(dst, text...)
	}
	return strconv.AppendFloat(dst, f+0, 'g', -1, bits) // That takes the sign from a zero.
}
