// Package row decodes the rows of TiDB's tables, in both of its formats.
// Whatever it does not recognise is an error, and never a guess.
package row

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// Error says why a row, or any row of a table, cannot be decoded.
type Error struct {
	Database, Table string
	// Column and Key are empty if the fault is not that of one.
	Column string
	Key    []byte
	Err    error
}

func (e *Error) Error() string {
	text := fmt.Sprintf("cannot decode table %q.%q", e.Database, e.Table)
	if e.Column != "" {
		text += fmt.Sprintf(", column %q", e.Column)
	}
	if len(e.Key) > 0 {
		text += fmt.Sprintf(", key hex:%.128x", e.Key)
	}
	return text + ": " + e.Err.Error()
}

// Buffer holds decoded rows. The zero value is empty.
type Buffer struct {
	values []Value
	text   []byte
	// stored marks the columns that a row of format 1 has had so far.
	stored []bool
	// last is what Tables.Decode found for the row before, since rows come sorted by table.
	last foundDecoder
}

// Reset lets later rows overwrite the earlier ones.
func (b *Buffer) Reset() { b.values, b.text = b.values[:0], b.text[:0] }

func (b *Buffer) newRow(columns int) []Value {
	start, end := len(b.values), len(b.values)+columns
	b.values = slices.Grow(b.values, columns)[:end]
	return b.values[start:end:end]
}

// keep returns what was appended to b.text to make longer.
func (b *Buffer) keep(longer []byte) []byte {
	added := slices.Clip(longer[len(b.text):])
	b.text = longer
	return added
}

func (b *Buffer) print(kind Kind, appendText func(dst, data []byte) ([]byte, error), data []byte) (Value, error) {
	longer, err := appendText(b.text, data)
	return Value{kind: kind, text: b.keep(longer)}, err
}

// Decoder reads the rows of one version of a table. It is safe for concurrent use.
type Decoder struct {
	table *fairfeedv1.Table
	// columns ascend by id, as those of format 2 do.
	columns []column
}

// NewDecoder fails with an *Error if the definition has something that it does not know.
func NewDecoder(table *fairfeedv1.Table) (*Decoder, error) {
	d := &Decoder{table: table}
	var primary []*fairfeedv1.Index_Part
	if table.Handle != fairfeedv1.Table_ROW_ID {
		if len(table.Indexes) == 0 || !table.Indexes[0].Primary {
			return nil, d.fail(nil, nil, errors.New("it is clustered, and has no primary key"))
		}
		primary = table.Indexes[0].Parts
	}
	for i, definition := range table.Columns {
		c, err := newColumn(i, definition)
		if err != nil {
			return nil, d.fail(&c, nil, err)
		}
		c.inHandle = slices.IndexFunc(primary, func(part *fairfeedv1.Index_Part) bool { return part.Column == definition.Name })
		if c.inHandle >= 0 {
			c.errAbsent = nil
			if prefix := primary[c.inHandle].PrefixLength; prefix != 0 && prefix != definition.GetLength() {
				c.errAbsent = errors.New("the row lacks it, and the key has only its prefix")
			}
		}
		d.columns = append(d.columns, c)
	}
	slices.SortFunc(d.columns, func(a, b column) int { return cmp.Compare(a.id, b.id) })
	for i := 1; i < len(d.columns); i++ {
		if d.columns[i].id == d.columns[i-1].id {
			return nil, d.fail(&d.columns[i], nil, errors.New("another column has its id"))
		}
	}
	return d, nil
}

// Decode returns a value for each of the table's columns, or an *Error. The values point into value and b.
// Columns that the table lacks are skipped: they have been dropped, or are being added.
func (d *Decoder) Decode(b *Buffer, key, value []byte) ([]Value, error) {
	_, handle, ok := SplitKey(key)
	if !ok || (len(handle) == 8) == (d.table.Handle == fairfeedv1.Table_COMMON) {
		return nil, d.fail(nil, key, errors.New("the key is not of the table's kind"))
	}
	r := reading{Decoder: d, buffer: b, handle: handle, values: b.newRow(len(d.columns))}
	var culprit *column
	var err error
	if len(value) > 0 && value[0] == format2 {
		culprit, err = r.readFormat2(value)
	} else {
		culprit, err = r.readFormat1(value)
	}
	if err != nil {
		return nil, d.fail(culprit, key, err)
	}
	return r.values, nil
}

func (d *Decoder) fail(c *column, key []byte, err error) error {
	failure := &Error{Database: d.table.Database, Table: d.table.Name, Key: slices.Clone(key), Err: err}
	if c != nil {
		failure.Column = c.definition.Name
	}
	return failure
}
