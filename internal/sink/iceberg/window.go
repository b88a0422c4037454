package iceberg

import (
	"bytes"
	"context"

	"github.com/parquet-go/parquet-go"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/jsontext"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/pipeline/sorter"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/files"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// windowBytes of one table's changes are sorted together.
const windowBytes = 16 << 20

// window is some of a table's changes. It becomes a file of each key's last row, and one of the keys whose earlier rows go.
type window struct {
	folder
	definition *fairfeedv1.Table
	layout     layout
	columns    []files.Column
	sequence   int64
	// highestKey is the greatest that the table had before. Those above need no delete, so rows that are only appended get none.
	highestKey []byte
}

func (w window) write(ctx context.Context, changes *sorter.ByKey) ([]*file, error) {
	decoder, err := row.NewDecoder(w.definition)
	if err != nil {
		return nil, destination.Permanentf("%w", err)
	}
	rows, deletes := w.newCutter(ctx, w.columns, contentData, w.sequence), w.newCutter(ctx, []files.Column{keyColumn}, contentKeys, w.sequence)
	converter := newRowConverter(w.definition, w.layout)
	var buffer row.Buffer
	err = deletes.end(rows.end(changes.Read(func(c *change.Change, isLast bool) (err error) {
		if isLast && bytes.Compare(c.Key, w.highestKey) <= 0 {
			err = deletes.write(parquet.ByteArrayValue(c.Key))
		}
		if err != nil || !isLast || c.Op == fairfeedv1.Change_DELETE {
			return err
		}
		buffer.Reset()
		values, err := decoder.Decode(&buffer, c.Key, c.Value)
		if err != nil {
			return destination.Permanentf("%w", err)
		}
		return rows.write(converter.convert(c.Key, values)...)
	})))
	return append(rows.written, deletes.written...), err
}

// rowConverter makes the rows of a data file.
type rowConverter struct {
	definition   *fairfeedv1.Table
	converters   []files.Converter
	row          []parquet.Value
	space, exact []byte
}

func newRowConverter(definition *fairfeedv1.Table, l layout) *rowConverter {
	r := &rowConverter{definition: definition}
	for i, c := range definition.Columns {
		_, convert := l.Fields[i].stored(c)
		r.converters = append(r.converters, convert)
	}
	return r
}

// convert returns values that last until the next call.
func (r *rowConverter) convert(key []byte, values []row.Value) []parquet.Value {
	r.row, r.space, r.exact = r.row[:0], r.space[:0], r.exact[:0]
	for i := range values {
		r.row = append(r.row, parquet.Value{})
		if !values[i].IsNull() && !r.converters[i](&r.row[i], &values[i], &r.space) {
			r.exact = values[i].AppendJSON(append(jsontext.AppendString(append(r.exact, ','), []byte(r.definition.Columns[i].Name)), ':'))
		}
	}
	var exact parquet.Value
	if len(r.exact) > 0 {
		r.exact = append(r.exact, '}')
		r.exact[0] = '{'
		exact = parquet.ByteArrayValue(r.exact)
	}
	r.row = append(r.row, exact, parquet.ByteArrayValue(key))
	return r.row
}
