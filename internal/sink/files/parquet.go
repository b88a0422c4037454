package files

import (
	"io"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress"

	"github.com/fairfeed/fairfeed/internal/base/version"
	"github.com/fairfeed/fairfeed/internal/model/change"
)

const (
	// Rows go to the columns in runs, which end at runRows or writeBytes.
	runRows = 512
	// A row group is held until it is whole.
	maxGroupBytes = 4 << 20
	// The columns share allPagesBytes for the pages that they are filling.
	leastPageBytes, allPagesBytes = 1 << 10, 1536 << 10
)

// layout turns changes into the rows of a file.
type layout interface {
	columns() parquet.Node
	// isLong reports whether a column's values may be too long for bounds. The library holds
	// each page's least and greatest value until the file ends, and cannot cut them short.
	isLong(column int) bool
	// add appends a value to each column of run, unless it fails. They are valid until release, and may point into c.
	add(run [][]parquet.Value, c *change.Change) (rowBytes int, _ error)
	release()
}

// parquetWriter fills the columns itself. Given structs, parquet-go v0.32 is faster, but writes some nil slices as empty values.
type parquetWriter struct {
	layout layout
	writer *parquet.GenericWriter[any]
	out    countingWriter

	run [][]parquet.Value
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

// newLayoutWriter sizes its buffers for files of about so many bytes, since a table may have very few rows, or very many columns.
func newLayoutWriter(l layout, codec compress.Codec, expectedBytes int) *parquetWriter {
	schema := parquet.NewSchema("change", l.columns())
	columns := schema.Columns()
	w := &parquetWriter{layout: l, run: make([][]parquet.Value, len(columns))}
	options := []parquet.WriterOption{
		schema, parquet.Compression(codec), parquet.CreatedBy("fairfeed", version.String(), ""),
		parquet.WriteBufferSize(min(max(expectedBytes, leastPageBytes), writeBytes)),
		parquet.PageBufferSize(max(min(expectedBytes, allPagesBytes)/len(columns), leastPageBytes)),
		// Spark 3 cannot read the library's default encoding for bytes.
		parquet.DefaultEncodingFor(parquet.ByteArray, &parquet.Plain),
	}
	for i, column := range columns {
		if options = append(options, parquet.SkipPageStatistics(column...)); l.isLong(i) {
			options = append(options, parquet.SkipPageBounds(column...))
		}
	}
	w.writer = parquet.NewGenericWriter[any](&w.out, options...)
	return w
}

func (w *parquetWriter) begin(out io.Writer) {
	w.out = countingWriter{Writer: out}
	w.writer.Reset(&w.out)
}

func (w *parquetWriter) setTime(time.Time) {}
func (w *parquetWriter) size() int64       { return w.out.written + int64(w.groupBytes+w.runBytes) }

func (w *parquetWriter) write(c *change.Change) error {
	rowBytes, err := w.layout.add(w.run, c)
	if err != nil {
		return misfitError{err}
	}
	if w.runBytes += rowBytes; len(w.run[0]) < runRows && w.runBytes < writeBytes {
		return nil
	}
	return w.settle()
}

func (w *parquetWriter) settle() error {
	if err := w.endRun(); err != nil || w.groupBytes < maxGroupBytes {
		return err
	}
	w.groupBytes = 0
	return w.writer.Flush()
}

// next adds a null to a column, to be set in place.
func next(column *[]parquet.Value) *parquet.Value {
	*column = append(*column, parquet.Value{})
	return &(*column)[len(*column)-1]
}

func setOptional(value *parquet.Value, data []byte) {
	if data != nil {
		*value = parquet.ByteArrayValue(data)
		value.SetDefinitionLevel(1)
	}
}

func (w *parquetWriter) endRun() error {
	if len(w.run[0]) == 0 {
		return nil
	}
	for column, writer := range w.writer.ColumnWriters() {
		if _, err := writer.WriteRowValues(w.run[column]); err != nil {
			return err
		}
		clear(w.run[column])
		w.run[column] = w.run[column][:0]
	}
	w.layout.release()
	w.groupBytes, w.runBytes = w.groupBytes+w.runBytes, 0
	return nil
}

func (w *parquetWriter) end() error {
	if err := w.endRun(); err != nil {
		return err
	}
	w.groupBytes = 0
	return w.writer.Close()
}
