package files

import (
	"encoding/binary"
	"errors"
	"io"
	"math"
	"slices"

	"github.com/parquet-go/jsonlite"
	"github.com/parquet-go/parquet-go"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/encoding"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// readRows is few, since each keeps its pages in memory.
const readRows = 32

// openParquet also returns the places of some columns, by their names.
func openParquet(file openFile, names ...string) (*parquet.File, []int, error) {
	opened, err := parquet.OpenFile(file, file.Size(), parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true), parquet.ReadBufferSize(64<<10))
	if err != nil {
		return nil, nil, err
	}
	var places []int
	for _, name := range names {
		column, found := opened.Schema().Lookup(name)
		if !found {
			return nil, nil, errNoRow
		}
		places = append(places, column.ColumnIndex)
	}
	return opened, places, nil
}

func eachRow(file *parquet.File, visit func(parquet.Row) (ok bool)) error {
	rows, width := make([]parquet.Row, readRows), len(file.Schema().Fields())
	reader := parquet.NewGenericReader[any](file)
	defer reader.Close()
	for {
		count, err := reader.ReadRows(rows)
		if slices.ContainsFunc(rows[:count], func(r parquet.Row) bool { return len(r) != width || !visit(r) }) {
			return errNoRow
		}
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

func recordOf(op, commitTS parquet.Value, content []byte) record {
	return record{rowVersion{commitTS: commitTS.Uint64()}, destination.Digest(content), string(op.ByteArray()) == "delete"}
}

type keyParquet struct{ encoding.Options }

func (keyParquet) digest(c *change.Change, _ *fairfeedv1.Table, _ []row.Value) uint64 {
	return destination.Digest(c.Value)
}

func (k keyParquet) read(file openFile, _ map[string]int64, _ func([]byte) *fairfeedv1.Table, visit func([]byte, record)) error {
	opened, at, err := openParquet(file, "op", "commit_ts", "key", "value")
	if err != nil {
		return err
	}
	return eachRow(opened, func(r parquet.Row) bool {
		key, isKey := k.Keys.ReadPlain(r[at[2]].ByteArray())
		value, isValue := k.Values.ReadPlain(r[at[3]].ByteArray())
		visit(key, recordOf(r[at[0]], r[at[1]], value))
		return isKey && isValue
	})
}

type tableParquet struct {
	columns        map[*fairfeedv1.Table][]readColumn
	content, space []byte
}

type readColumn struct {
	columnType
	source *fairfeedv1.Column
	// absent is its value in a file that lacks it.
	absent row.Value
}

func (t *tableParquet) columnsOf(table *fairfeedv1.Table) []readColumn {
	if t.columns[table] == nil {
		for _, c := range table.GetColumns() {
			kind, absent := row.Describe(c)
			t.columns[table] = append(t.columns[table], readColumn{typeOf(c, kind), c, absent})
		}
	}
	return t.columns[table]
}

func (t *tableParquet) digest(_ *change.Change, table *fairfeedv1.Table, values []row.Value) uint64 {
	t.content = t.content[:0]
	columns := t.columnsOf(table)
	for i := range columns {
		t.addValue(&columns[i], &values[i])
	}
	return destination.Digest(t.content)
}

func (t *tableParquet) addValue(c *readColumn, v *row.Value) {
	stored, exact := parquet.Value{}, true
	if t.space = t.space[:0]; !v.IsNull() {
		exact = c.convert(&stored, v, &t.space)
	}
	if t.addCell(c, stored); !exact {
		t.addExact(c, v.AppendJSON(nil))
	}
}

// addExact takes a column's member of _fairfeed_exact.
func (t *tableParquet) addExact(c *readColumn, text []byte) {
	text = trimTime(c.source, text)
	t.content = append(binary.LittleEndian.AppendUint64(append(t.content, 2), uint64(len(text))), text...)
}

// addCell gives a value the same bytes in every width, since a column can be widened with no rewrite.
func (t *tableParquet) addCell(c *readColumn, v parquet.Value) {
	var number uint64
	var text []byte
	switch v.Kind() {
	case parquet.Int32:
		number = uint64(v.Int32())
	case parquet.Int64:
		number = v.Uint64()
	case parquet.Float:
		number = math.Float64bits(float64(v.Float()))
	case parquet.Double:
		number = math.Float64bits(v.Double())
	case parquet.ByteArray, parquet.FixedLenByteArray:
		text = trimTime(c.source, v.ByteArray())
		for v.Kind() == parquet.FixedLenByteArray && len(text) > 1 && int8(text[0]) == int8(text[1])>>7 {
			text = text[1:]
		}
		number = uint64(len(text))
	default:
		t.content = append(t.content, 0)
		return
	}
	t.content = append(binary.LittleEndian.AppendUint64(append(t.content, 1), number), text...)
}

func (t *tableParquet) read(file openFile, columnIDs map[string]int64, tableOf func([]byte) *fairfeedv1.Table, visit func([]byte, record)) error {
	opened, at, err := openParquet(file, "_fairfeed_op", "_fairfeed_commit_ts", "_fairfeed_key", "_fairfeed_exact")
	if err != nil {
		return err
	}
	places, exact := map[int64]int{}, map[int64]string{}
	for place, column := range opened.Root().Columns() {
		places[int64(column.ID())] = place
	}
	return eachRow(opened, func(r parquet.Row) bool {
		if clear(exact); !r[at[3]].IsNull() && !readMembers(string(r[at[3]].ByteArray()), columnIDs, exact) {
			return false
		}
		key := r[at[2]].ByteArray()
		t.content = t.content[:0]
		columns := t.columnsOf(tableOf(key))
		for i := range columns {
			if place, has := places[columns[i].source.Id]; has {
				t.addCell(&columns[i], r[place])
			} else {
				t.addValue(&columns[i], &columns[i].absent)
			}
			if text, has := exact[columns[i].source.Id]; has {
				t.addExact(&columns[i], []byte(text))
			}
		}
		visit(key, recordOf(r[at[0]], r[at[1]], t.content))
		return true
	})
}

// readMembers adds those of a JSON object, by the ids of the columns that they name.
func readMembers(text string, columnIDs map[string]int64, into map[int64]string) bool {
	object, err := jsonlite.Parse(text)
	if err != nil || object.Kind() != jsonlite.Object {
		return false
	}
	for name, value := range object.Object {
		into[columnIDs[storedName(name)]] = value.JSON()
	}
	return true
}
