package files

import (
	"io"
	"reflect"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/fairfeed/fairfeed/internal/base/version"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/sink/encoding"
)

const (
	// Rows go to the library in runs, which end at runRows or writeBytes.
	runRows = 512
	// rowGroupBytes bounds the writer's memory, since a row group is held until it is whole.
	rowGroupBytes = 16 << 20
	// rowOverheadBytes stands for the columns of fixed size.
	rowOverheadBytes = 16
)

// parquetRow is the schema, but for the types that follow the formats. With a schema that
// is not a struct's own, the library falls back on reflection and takes three times as long.
type parquetRow struct {
	Op         string `parquet:"op,dict"`
	Key        []byte
	Value      []byte
	Previous   []byte
	CommitTS   int64 `parquet:"commit_ts"`
	CommitTime int64 `parquet:"commit_time,timestamp(millisecond)"`
}

type parquetWriter struct {
	encoder *encoding.Encoder
	writer  *parquet.GenericWriter[parquetRow]
	out     countingWriter

	run []parquetRow
	// These count the rows' bytes before compression.
	runBytes, groupBytes int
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
	w := &parquetWriter{encoder: encoder}
	w.writer = parquet.NewGenericWriter[parquetRow](&w.out,
		column("Key", "key", encoder.Keys), column("Value", "value,optional", encoder.Values), column("Previous", "previous_value,optional", encoder.Values),
		parquet.Compression(&parquet.Snappy), parquet.CreatedBy("fairfeed", version.String(), ""), parquet.WriteBufferSize(writeBytes),
		// The bounds of values help no query, and would put two whole values in the footer for each row group.
		parquet.SkipPageBounds("value"), parquet.SkipPageBounds("previous_value"),
		parquet.SkipPageStatistics("value"), parquet.SkipPageStatistics("previous_value"))
	return w
}

// column tags one of parquetRow's fields.
func column(field, tag string, format encoding.Format) parquet.WriterOption {
	logicalType := map[encoding.Format]string{encoding.Text: ",string", encoding.Base64: ",string", encoding.JSON: ",json"}[format]
	return parquet.StructTag(reflect.StructTag(`parquet:"`+tag+logicalType+`"`), field)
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
		return err
	}
	w.run = append(w.run, parquetRow{
		CommitTime: tso.Time(c.CommitTS).UnixMilli(), CommitTS: int64(c.CommitTS), Op: encoding.OpName(c.Op),
		Key: fields.Key, Value: fields.Value, Previous: fields.Previous,
	})
	w.runBytes += len(fields.Key) + len(fields.Value) + len(fields.Previous) + rowOverheadBytes
	if len(w.run) < runRows && w.runBytes < writeBytes {
		return nil
	}
	if err := w.endRun(); err != nil || w.groupBytes < rowGroupBytes {
		return err
	}
	w.groupBytes = 0
	return w.writer.Flush()
}

func (w *parquetWriter) endRun() error {
	_, err := w.writer.Write(w.run)
	clear(w.run)
	w.run, w.groupBytes, w.runBytes = w.run[:0], w.groupBytes+w.runBytes, 0
	return err
}

func (w *parquetWriter) end() error {
	if err := w.endRun(); err != nil {
		return err
	}
	w.groupBytes = 0
	return w.writer.Close()
}
