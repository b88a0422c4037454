// Package printer writes a stream's events one to a line, as text or JSON,
// with no allocation or reflection per row.
package printer

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/internal/base/ordered"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// sendBytes bounds a buffer, but for its last row.
const sendBytes = 1 << 20

// stuckAfter is how long a write has to finish, once the program is told to stop.
const stuckAfter = 2 * time.Second

const jsonOpening = `{"type":"`

// Format says how lines look.
type Format struct {
	JSON           bool
	Encoding       Encoding
	PreviousValues bool
	KeysOnly       bool
}

// Printer formats into one buffer while the other is being written. End with Flush.
type Printer struct {
	out    io.Writer
	format Format
	buffer []byte
	time   timeText
	blocks *ordered.Blocks[block]

	// These belong to the write in progress, if there is one.
	writing chan error
	sent    []byte
	err     error
	// stopped ends the wait for a write.
	stopped <-chan struct{}
}

// New returns a Printer that writes to out.
func New(out io.Writer, format Format) *Printer {
	if format.JSON && format.Encoding.inJSON != nil {
		format.Encoding.append = format.Encoding.inJSON
	}
	return &Printer{out: byKind(out), format: format}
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
	p.startTS(c.StartTS)
	p.field(`,"key":"`, c.Key)
	if !p.format.KeysOnly && (c.Op != client.Delete || !p.format.JSON) {
		p.field(`,"value":"`, c.Value)
	}
	if p.format.PreviousValues {
		p.field(`,"previous_value":"`, c.PreviousValue)
	}
	p.end()
}

func (p *Printer) startTS(ts uint64) {
	if p.format.JSON && ts != 0 {
		p.buffer = append(strconv.AppendUint(append(p.buffer, `,"start_ts":"`...), ts, 10), '"')
	}
}

// Marker prints an event that has only a timestamp.
func (p *Printer) Marker(kind string, ts uint64) {
	p.begin(kind, ts)
	p.end()
}

// Transaction prints the begin or the commit of one.
func (p *Printer) Transaction(kind string, startTS, commitTS uint64) {
	p.begin(kind, commitTS)
	if p.startTS(startTS); !p.format.JSON {
		p.buffer = strconv.AppendUint(append(p.buffer, '\t'), startTS, 10)
	}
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

// Keys prints a line for each range of keys. One of a hashed range ends with the part and the number of parts.
// No keys at all are printed as a range that ends where it starts.
func (p *Printer) Keys(kind string, share *client.Keys, ts uint64) {
	if len(share.Bounds()) == 0 {
		share = &client.Keys{Ranges: keys.Set{{Start: "0", End: "0"}}}
	}
	for i, r := range slices.Concat(share.Ranges, share.HashedRanges).Proto() {
		p.begin(kind, ts)
		p.field(`,"start":"`, r.GetStart())
		p.field(`,"end":"`, r.GetEnd())
		switch {
		case i < len(share.Ranges):
		case p.format.JSON:
			p.buffer = fmt.Appendf(p.buffer, `,"part":%d,"parts":%d`, share.Part, share.Parts)
		default:
			p.buffer = fmt.Appendf(p.buffer, "\t%d/%d", share.Part, share.Parts)
		}
		p.end()
	}
}

// Send starts to write the buffered lines, and returns any earlier failure to write.
func (p *Printer) Send() error {
	if p.awaitWrite() != nil || len(p.buffer) == 0 {
		p.buffer = p.buffer[:0]
		return p.err
	}
	p.buffer, p.sent = p.sent[:0], p.buffer
	lines, done := p.sent, make(chan error, 1)
	p.writing = done
	go func() {
		_, err := p.out.Write(lines)
		done <- err
	}()
	return nil
}

// StopWith has a write fail with context.Canceled if it is stuck once ctx has ended.
func (p *Printer) StopWith(ctx context.Context) { p.stopped = ctx.Done() }

func (p *Printer) awaitWrite() error {
	if p.writing == nil {
		return p.err
	}
	select {
	case p.err = <-p.writing:
	case <-p.stopped:
		select {
		case p.err = <-p.writing:
		case <-time.After(stuckAfter):
			p.err = context.Canceled
		}
	}
	p.writing = nil
	return p.err
}

// Flush returns nil once every line so far has been written.
func (p *Printer) Flush() error {
	_ = p.Send()
	return p.awaitWrite()
}

// Sync is Flush, and also waits until the disk has a file's lines, or the next program has read a pipe's.
func (p *Printer) Sync(ctx context.Context) error {
	if err := p.Flush(); err != nil {
		return err
	}
	switch out := p.out.(type) {
	case lineFile:
		return out.Sync()
	case pipe:
		return out.awaitDrained(ctx)
	}
	return nil
}

// file is what is used of an os.File.
type file interface {
	io.WriteSeeker
	Stat() (fs.FileInfo, error)
	Sync() error
	Fd() uintptr
}

// pipe may be a pair of sockets, which is what Node and some shells give a child.
type pipe struct {
	file
	socket bool
}

// byKind returns out as a lineFile or a pipe, if it is one.
func byKind(out io.Writer) io.Writer {
	f, ok := out.(file)
	if !ok {
		return out
	}
	switch info, err := f.Stat(); {
	case err != nil || info.Mode().IsRegular():
		return lineFile{f}
	case info.Mode()&(fs.ModeNamedPipe|fs.ModeSocket) != 0:
		return pipe{f, info.Mode().Type() == fs.ModeSocket}
	}
	return out
}

func (p *Printer) begin(kind string, ts uint64) {
	p.time.set(ts)
	b := p.buffer
	if p.format.JSON {
		b = append(append(b, jsonOpening...), kind...)
		b = append(append(b, `","ts":"`...), p.time.raw...)
		b = append(append(b, `","time":"`...), p.time.readable...)
		p.buffer = append(b, '"')
		return
	}
	b = append(append(b, p.time.readable...), '\t')
	b = append(append(b, p.time.raw...), '\t')
	p.buffer = append(b, kind...)
}

func (p *Printer) field(opening string, raw []byte) {
	if p.format.JSON {
		p.buffer = append(p.format.Encoding.append(append(p.buffer, opening...), raw), '"')
	} else {
		p.buffer = p.format.Encoding.append(append(p.buffer, '\t'), raw)
	}
}

func (p *Printer) end() {
	if p.format.JSON {
		p.buffer = append(p.buffer, '}')
	}
	p.buffer = append(p.buffer, '\n')
	p.sendIfFull()
}

// sendIfFull leaves a block's lines, which have no writer of their own.
func (p *Printer) sendIfFull() {
	if len(p.buffer) >= sendBytes && p.out != nil {
		_ = p.Send() // A failure is kept for the caller.
	}
}
