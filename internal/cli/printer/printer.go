// Package printer writes a stream's events one to a line, as text or JSON,
// with no allocation or reflection per row.
package printer

import (
	"io"
	"strconv"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/internal/cli/notation"
	"github.com/fairfeed/fairfeed/internal/tso"
)

// flushBytes is the size of a pipe's buffer.
const flushBytes = 64 << 10

// Format says how lines look.
type Format struct {
	JSON           bool
	Encoding       Encoding
	PreviousValues bool
}

// Printer buffers lines. Flush reports the first failure to write.
type Printer struct {
	out    io.Writer
	format Format
	buffer []byte
	err    error

	// The last timestamp's text: a snapshot's rows share one, and busy streams share its millisecond.
	ts            uint64
	raw, readable []byte
}

// New returns a Printer that writes to out.
func New(out io.Writer, format Format) *Printer {
	if format.JSON && format.Encoding.inJSON != nil {
		format.Encoding.append = format.Encoding.inJSON
	}
	return &Printer{out: out, format: format}
}

// Change prints a row.
func (p *Printer) Change(c *client.Change) {
	kind := "put"
	switch c.Op {
	case client.Delete:
		kind = "delete"
	case client.Snapshot:
		kind = "snapshot"
	}
	p.begin(kind, c.CommitTS)
	p.field(`,"key":"`, c.Key)
	if c.Op != client.Delete || !p.format.JSON {
		p.field(`,"value":"`, c.Value)
	}
	if p.format.PreviousValues {
		p.field(`,"previous_value":"`, c.PreviousValue)
	}
	p.end()
}

// Marker prints an event that has only a timestamp.
func (p *Printer) Marker(kind string, ts uint64) {
	p.begin(kind, ts)
	p.end()
}

// Rewind prints a line for each range whose changes above ts come again.
func (p *Printer) Rewind(ranges []*fairfeedv1.KeyRange, ts uint64) {
	for _, r := range ranges {
		p.begin("rewind", ts)
		p.field(`,"start":"`, r.GetStart())
		p.field(`,"end":"`, r.GetEnd())
		p.end()
	}
}

// Flush writes the buffered lines. If it returns nil, every line so far has been written.
func (p *Printer) Flush() error {
	if p.err == nil && len(p.buffer) > 0 {
		_, p.err = p.out.Write(p.buffer)
	}
	p.buffer = p.buffer[:0]
	return p.err
}

func (p *Printer) begin(kind string, ts uint64) {
	if ts != p.ts || p.raw == nil {
		if tso.Sub(ts, p.ts) != 0 || p.raw == nil {
			p.readable = tso.Time(ts).UTC().AppendFormat(p.readable[:0], notation.TimeLayout)
		}
		p.ts, p.raw = ts, strconv.AppendUint(p.raw[:0], ts, 10)
	}
	b := p.buffer
	if p.format.JSON {
		b = append(append(b, `{"type":"`...), kind...)
		b = append(append(b, `","ts":"`...), p.raw...)
		b = append(append(b, `","time":"`...), p.readable...)
		p.buffer = append(b, '"')
		return
	}
	b = append(append(b, p.readable...), '\t')
	b = append(append(b, p.raw...), '\t')
	p.buffer = append(b, kind...)
}

func (p *Printer) field(jsonOpening string, raw []byte) {
	if p.format.JSON {
		p.buffer = append(p.format.Encoding.append(append(p.buffer, jsonOpening...), raw), '"')
	} else {
		p.buffer = p.format.Encoding.append(append(p.buffer, '\t'), raw)
	}
}

func (p *Printer) end() {
	if p.format.JSON {
		p.buffer = append(p.buffer, '}')
	}
	p.buffer = append(p.buffer, '\n')
	if len(p.buffer) >= flushBytes {
		_ = p.Flush() // The caller's Flush reports it.
	}
}
