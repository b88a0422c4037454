package files

import (
	"io"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink/encoding"
)

// The formats, which are also the files' extensions.
const (
	ndjsonFormat  = "ndjson"
	parquetFormat = "parquet"
)

const writeBytes = 256 << 10

// rowWriter writes one file after another.
type rowWriter interface {
	begin(io.Writer)
	setTime(time.Time)
	// write can go on after a misfitError, which leaves the file as it was.
	write(*change.Change) error
	// size is an estimate until the file's end, and then exact.
	size() int64
	end() error
	// settle lets go of the bytes of the changes so far.
	settle() error
}

// misfitError says that a row cannot be encoded.
type misfitError struct{ error }

// lineWriter writes a JSON object on each line.
type lineWriter struct {
	encoder encoding.JSONEncoder
	out     io.Writer
	buffer  []byte
	written int64
}

func (w *lineWriter) begin(out io.Writer)   { w.out, w.written = out, 0 }
func (w *lineWriter) setTime(now time.Time) { w.encoder.SetTime(now) }
func (w *lineWriter) size() int64           { return w.written + int64(len(w.buffer)) }
func (w *lineWriter) settle() error         { return nil }
func (w *lineWriter) end() error            { return w.flush() }

func (w *lineWriter) write(c *change.Change) error {
	line, err := w.encoder.AppendJSON(w.buffer, c)
	if err != nil {
		return misfitError{err}
	}
	w.buffer = append(line, '\n')
	if len(w.buffer) < writeBytes {
		return nil
	}
	return w.flush()
}

func (w *lineWriter) flush() error {
	n, err := w.out.Write(w.buffer)
	w.buffer, w.written = w.buffer[:0], w.written+int64(n)
	return err
}
