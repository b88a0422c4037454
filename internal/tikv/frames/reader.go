// Package frames reads HTTP/2's DATA frames where they lie in a socket's buffer. The library's framer would copy them.
package frames

import (
	"encoding/binary"
	"io"
	"math"

	"golang.org/x/net/http2"

	"github.com/fairfeed/fairfeed/internal/base/bufpool"
)

// HeaderBytes is the size of a frame's header.
const HeaderBytes = 9

// The buffer is large only in the midst of a message that is larger, since there is one for each node.
const smallBufferBytes, largeBufferBytes = 32 << 10, 256 << 10

// Reader buffers a connection. It belongs to one goroutine.
type Reader struct {
	// Conn returns some bytes or an error.
	Conn io.Reader
	// Expected is how many more bytes the caller knows to be on their way.
	Expected int

	// unread is the end of what has been read into buffer.
	buffer, unread []byte
}

// Buffered returns how many bytes can be had without a read of Conn.
func (r *Reader) Buffered() int { return len(r.unread) }

// BeginData passes the next frame's header if that is of a DATA frame with no flags. Any other is left for a framer.
func (r *Reader) BeginData() (stream uint32, size int, isData bool, _ error) {
	for len(r.unread) < HeaderBytes {
		if err := r.fill(); err != nil {
			return 0, 0, false, err
		}
	}
	h := r.unread
	if http2.FrameType(h[3]) != http2.FrameData || h[4] != 0 {
		return 0, 0, false, nil
	}
	r.unread = h[HeaderBytes:]
	return binary.BigEndian.Uint32(h[5:]) & math.MaxInt32, int(binary.BigEndian.Uint32(h) >> 8), true, nil
}

// Next returns at least one byte and at most so many, which are valid until the next call of r.
func (r *Reader) Next(most int) (data []byte, err error) {
	if len(r.unread) == 0 {
		err = r.fill()
	}
	n := min(most, len(r.unread))
	data, r.unread = r.unread[:n], r.unread[n:]
	return data, err
}

// Read is for the framer.
func (r *Reader) Read(p []byte) (int, error) {
	data, err := r.Next(len(p))
	return copy(p, data), err
}

// fill adds to unread, which is shorter than a frame's header.
func (r *Reader) fill() error {
	old, size := r.buffer, smallBufferBytes
	if r.Expected >= largeBufferBytes/2 || r.Expected > smallBufferBytes && len(old) == largeBufferBytes {
		size = largeBufferBytes
	}
	if len(old) != size {
		r.buffer = bufpool.Get(size)[:size]
	}
	kept := copy(r.buffer, r.unread)
	if len(old) != size {
		bufpool.Put(old)
	}
	n, err := r.Conn.Read(r.buffer[kept:])
	r.unread = r.buffer[:kept+n]
	return err
}
