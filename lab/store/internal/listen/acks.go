package listen

import (
	"bytes"
	"encoding/binary"
	"net"
	"sync/atomic"

	"golang.org/x/net/http2"
)

// ackFrame is a whole HTTP/2 frame.
var ackFrame = []byte{0, 0, 0, 4, 1, 0, 0, 0, 0}

// heldAcks keeps acknowledgements of empty settings until there is something else to write. It has one reader and one writer.
//
// The C core keeps those of other settings too. But a message that meets a closed window flushes them, which cannot be seen from here.
type heldAcks struct {
	net.Conn
	held []byte
	// header is as much of the client's next frame header as has come, after skip more bytes.
	header []byte
	skip   int
	// changed says that settings with a value await their acknowledgement.
	changed atomic.Bool
}

func holdAcks(c net.Conn) *heldAcks { return &heldAcks{Conn: c, skip: len(http2.ClientPreface)} }

func (c *heldAcks) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	rest := p[:n]
	for len(rest) > c.skip {
		rest, c.skip = rest[c.skip:], 0
		taken := min(len(ackFrame)-len(c.header), len(rest))
		if c.header, rest = append(c.header, rest[:taken]...), rest[taken:]; len(c.header) == len(ackFrame) {
			c.skip = int(binary.BigEndian.Uint32(c.header) >> 8)
			if http2.FrameType(c.header[3]) == http2.FrameSettings && c.skip > 0 {
				c.changed.Store(true)
			}
			c.header = c.header[:0]
		}
	}
	c.skip -= len(rest)
	return n, err
}

func (c *heldAcks) Write(p []byte) (int, error) {
	rest := p
	for bytes.HasPrefix(rest, ackFrame) {
		rest = rest[len(ackFrame):]
	}
	if len(rest) == 0 && !c.changed.Load() {
		c.held = append(c.held, p...)
		return len(p), nil
	}
	if c.changed.Load() && bytes.Contains(p, ackFrame) {
		c.changed.Store(false)
	}
	if len(c.held) > 0 {
		if _, err := c.Conn.Write(c.held); err != nil {
			return 0, err
		}
		c.held = nil
	}
	return c.Conn.Write(p)
}

// DelaySettingsAcks makes the first ports' connections behave as those of gRPC's C core before 1.46. Call it before Serve.
func (e *Endpoints) DelaySettingsAcks() {
	for _, ports := range e.ports {
		ports[0].lateAcks = true
	}
}
