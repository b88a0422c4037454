package replica

import (
	"fmt"
	"slices"
	"strings"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// encoder writes the rows of one version of a table in a server's SQL. It never changes.
type encoder struct {
	*Table
	dialect Dialect
	decoder *row.Decoder
	// columns are the source's, and then the sink's own. The lists of numbers below are places in it.
	columns        []*fairfeedv1.Column
	written, key   []int
	writtenColumns []*fairfeedv1.Column
	// spelled has the columns whose spellings the table keeps, and identity those of the key and then these spellings.
	spelled, identity []int
	// contested has the columns whose old value another row may need, so that a change to one must delete the row first.
	contested []int
	// constrained says that rows with different keys in the store can collide at the server.
	constrained bool
	// byRowID says that its key is the sink's own.
	byRowID bool
}

func newEncoder(d Dialect, source *fairfeedv1.Table, t *Table) (*encoder, error) {
	decoder, err := row.NewDecoder(source)
	e := &encoder{Table: t, dialect: d, decoder: decoder, byRowID: t.KeyIndex().isOwn()}
	e.columns = t.withOwnColumns(source)
	for place, c := range d.Widen(source, t.Widened).Columns {
		if t.Widened[c.Id]&Unrounded != 0 {
			e.columns[place] = c
		}
	}
	e.written, e.key = e.places(t.Written()), e.places(t.KeyColumns())
	e.identity = slices.Concat(e.key, e.places(t.Spellings()))
	for place, c := range source.Columns {
		if t.has(spellingID(c.Id)) {
			e.spelled = append(e.spelled, place)
		}
	}
	for _, place := range e.written {
		e.writtenColumns = append(e.writtenColumns, e.columns[place])
	}
	for _, index := range t.Indexes {
		if !index.Unique || index.isOwn() || index.Primary && source.Handle == fairfeedv1.Table_INTEGER {
			continue
		}
		// A clustered key can change too, to one that its collation finds equal.
		e.constrained = e.constrained || !index.Primary || source.Handle == fairfeedv1.Table_ROW_ID
		for _, part := range index.Parts {
			e.contested = append(e.contested, e.inputs(part)...)
		}
	}
	return e, err
}

// inputs returns at least the places of the columns from which the server derives a part of an index.
func (e *encoder) inputs(part IndexPart) []int {
	c := e.Column(part.Column)
	if part.Expression == "" && c.Generated == "" {
		return e.places([]Column{c})
	}
	computed := strings.ToLower(part.Expression + c.Generated)
	var read []Column
	for found := -1; found < len(read); { // A generated column may read others.
		found = len(read)
		for _, other := range e.Columns {
			if !slices.Contains(read, other) && strings.Contains(computed, strings.ToLower(e.dialect.Quote(other.Name))) {
				read, computed = append(read, other), computed+strings.ToLower(other.Generated)
			}
		}
	}
	return slices.DeleteFunc(e.places(read), func(place int) bool { return place < 0 })
}

// places has -1 for a column that rows lack.
func (e *encoder) places(columns []Column) (places []int) {
	for _, c := range columns {
		places = append(places, slices.IndexFunc(e.columns, func(from *fairfeedv1.Column) bool { return from.Id == c.ID }))
	}
	return places
}

// isPlain reports whether a row has the very values that an index holds.
func (e *encoder) isPlain(index Index) bool {
	return !slices.Contains(e.places(e.columnsOf(index)), -1) && !slices.ContainsFunc(index.Parts, func(part IndexPart) bool { return part.Prefix != 0 })
}

// decoded is a row, with a value for each of an encoder's columns.
type decoded struct {
	values, picked []row.Value
	buffer         row.Buffer
}

func (e *encoder) decode(d *decoded, key, value []byte) error {
	d.buffer.Reset()
	values, err := e.decoder.Decode(&d.buffer, key, value)
	if err != nil {
		return err
	}
	var rowID int64
	if e.byRowID {
		rowID = row.ID(key)
	}
	physicalID, _, _ := row.SplitKey(key)
	d.values = append(append(d.values[:0], values...), row.IntValue(rowID), row.IntValue(physicalID))
	for _, place := range e.spelled {
		d.values = append(d.values, spellingOf(values[place].Bytes()))
	}
	return nil
}

func (e *encoder) appendRow(dst []byte, d *decoded) ([]byte, error) {
	if err := e.checkKey(d); err != nil {
		return nil, err
	}
	d.picked = d.picked[:0]
	for _, place := range e.written {
		d.picked = append(d.picked, d.values[place])
	}
	return e.dialect.AppendRow(dst, e.writtenColumns, d.picked)
}

// checkKey fails if the server could not tell a row's key from another's. Such a row is never written.
func (e *encoder) checkKey(d *decoded) error {
	for _, place := range e.key {
		if err := e.dialect.CheckKey(e.columns[place], d.values[place]); err != nil {
			return fmt.Errorf("column %q: %w", e.columns[place].Name, err)
		}
	}
	return nil
}

// appendTuple adds some of a row's values to a list.
func (e *encoder) appendTuple(list [][]string, d *decoded, places []int) [][]string {
	tuple := make([]string, len(places))
	for i, place := range places {
		tuple[i] = string(e.dialect.AppendMatch(make([]byte, 0, 32), e.columns[place], d.values[place]))
	}
	return append(list, tuple)
}

// tuples returns the values that puts have in an index.
func (e *encoder) tuples(index Index, puts []put) (list [][]string) {
	places := e.places(e.columnsOf(index))
	var d decoded
	for _, p := range puts {
		if e.decode(&d, p.Key, p.Value) == nil { // It has been decoded before.
			list = e.appendTuple(list, &d, places)
		}
	}
	return list
}

// matching returns the condition that a row's values in an index match those of one of puts.
func (e *encoder) matching(index Index, puts []put, how Likeness) string {
	return e.dialect.In(e.columnsOf(index), e.tuples(index, puts), how)
}
