package files

import (
	"io"
	"time"

	"github.com/parquet-go/parquet-go"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/version"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/sink/encoding"
)

// The columns, in the order of their names, which is how parquet.Group stores them.
const (
	commitTimeColumn = iota
	commitTSColumn
	keyColumn
	opColumn
	previousColumn
	valueColumn
	columnCount
)

const (
	// Rows go to the columns in runs, which end at runRows or writeBytes.
	runRows = 512
	// A row group is held until it is whole, so it should be small. But its least and greatest values are held
	// until the file ends, so large rows need few groups. Within these sizes, it is groupRows times its largest row.
	minGroupBytes, maxGroupBytes = 4 << 20, 16 << 20
	groupRows                    = 512
	// rowOverheadBytes stands for the columns of fixed size.
	rowOverheadBytes = 16
)

// parquetWriter fills the columns itself. Given structs, parquet-go v0.32 is faster, but writes some nil slices as empty values.
type parquetWriter struct {
	encoder *encoding.Encoder
	writer  *parquet.GenericWriter[any]
	out     countingWriter
	ops     map[fairfeedv1.Change_Op]parquet.Value

	run [columnCount][]parquet.Value
	// These count the rows' bytes before compression.
	runBytes, groupBytes, largestRowBytes int
}

type countingWriter struct {
	io.Writer
	written int64
}

func (w *countingWriter) Write(data []byte) (int, error) {
	n, err := w.Writer.Write(data)
	w.written += int64(n)
	return n, err
}

func newParquetWriter(encoder *encoding.Encoder) *parquetWriter {
	w := &parquetWriter{encoder: encoder.WithWholeCharacters(), ops: map[fairfeedv1.Change_Op]parquet.Value{}}
	for op := range fairfeedv1.Change_Op_name {
		w.ops[fairfeedv1.Change_Op(op)] = parquet.ValueOf(encoding.OpName(fairfeedv1.Change_Op(op))).Level(0, 0, opColumn)
	}
	schema := parquet.NewSchema("change", parquet.Group{
		"commit_time":    parquet.Timestamp(parquet.Millisecond),
		"commit_ts":      parquet.Int(64),
		"key":            leaf(encoder.Keys),
		"op":             parquet.Encoded(parquet.String(), &parquet.RLEDictionary),
		"previous_value": parquet.Optional(leaf(encoder.Values)),
		"value":          parquet.Optional(leaf(encoder.Values)),
	})
	w.writer = parquet.NewGenericWriter[any](&w.out, schema,
		parquet.Compression(&parquet.Snappy), parquet.CreatedBy("fairfeed", version.String(), ""), parquet.WriteBufferSize(writeBytes),
		// Spark 3 cannot read the library's default encoding for bytes.
		parquet.DefaultEncodingFor(parquet.ByteArray, &parquet.Plain),
		// Page bounds must stay. SkipPageBounds still writes an index, with empty bounds, and Spark then skips every page.
		parquet.SkipPageStatistics("value"), parquet.SkipPageStatistics("previous_value"))
	return w
}

func leaf(format encoding.Format) parquet.Node {
	switch format {
	case encoding.Bytes:
		return parquet.Leaf(parquet.ByteArrayType)
	case encoding.JSON:
		return parquet.JSON()
	default:
		return parquet.String()
	}
}

func (w *parquetWriter) begin(out io.Writer) {
	w.out = countingWriter{Writer: out}
	w.writer.Reset(&w.out)
}

func (w *parquetWriter) setTime(time.Time) {}
func (w *parquetWriter) size() int64       { return w.out.written + int64(w.groupBytes+w.runBytes) }

func (w *parquetWriter) write(c *change.Change) error {
	fields, err := w.encoder.Fields(c)
	if err != nil {
		return misfitError{err}
	}
	row := [columnCount]parquet.Value{
		commitTimeColumn: parquet.Int64Value(tso.Time(c.CommitTS).UnixMilli()).Level(0, 0, commitTimeColumn),
		commitTSColumn:   parquet.Int64Value(int64(c.CommitTS)).Level(0, 0, commitTSColumn),
		keyColumn:        parquet.ByteArrayValue(fields.Key).Level(0, 0, keyColumn),
		opColumn:         w.ops[c.Op],
		previousColumn:   optional(fields.Previous, previousColumn),
		valueColumn:      optional(fields.Value, valueColumn),
	}
	for column := range row {
		w.run[column] = append(w.run[column], row[column])
	}
	rowBytes := len(fields.Key) + len(fields.Value) + len(fields.Previous) + rowOverheadBytes
	w.runBytes, w.largestRowBytes = w.runBytes+rowBytes, max(w.largestRowBytes, rowBytes)
	if len(w.run[keyColumn]) < runRows && w.runBytes < writeBytes {
		return nil
	}
	if err := w.endRun(); err != nil || w.groupBytes < min(max(groupRows*w.largestRowBytes, minGroupBytes), maxGroupBytes) {
		return err
	}
	w.groupBytes, w.largestRowBytes = 0, 0
	return w.writer.Flush()
}

func optional(data []byte, column int) parquet.Value {
	if data == nil {
		return parquet.NullValue().Level(0, 0, column)
	}
	return parquet.ByteArrayValue(data).Level(0, 1, column)
}

func (w *parquetWriter) endRun() error {
	if len(w.run[keyColumn]) == 0 {
		return nil
	}
	for column, writer := range w.writer.ColumnWriters() {
		if _, err := writer.WriteRowValues(w.run[column]); err != nil {
			return err
		}
		clear(w.run[column])
		w.run[column] = w.run[column][:0]
	}
	w.groupBytes, w.runBytes = w.groupBytes+w.runBytes, 0
	return nil
}

func (w *parquetWriter) end() error {
	if err := w.endRun(); err != nil {
		return err
	}
	w.groupBytes, w.largestRowBytes = 0, 0
	return w.writer.Close()
}
