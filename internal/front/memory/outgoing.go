package memory

import (
	"context"
	"encoding"
	"maps"
	"sync/atomic"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/fairfeed/fairfeed/internal/base/bufpool"
)

// pieceBytes is the least that gRPC is given of a message in one buffer. Each that it frees shows that the stream moves.
const pieceBytes = 64 << 10

// outgoing is a message that holds some of the transit budget, until gRPC is done with all of its pieces.
type outgoing struct {
	message proto.Message
	size    int
	call    *call
	held    int64

	// encoded is nil once it has been sent or abandoned.
	encoded atomic.Pointer[[]byte]
	unsent  atomic.Int32
}

func (m *outgoing) encode() (mem.BufferSlice, error) {
	encoded, err := m.marshal()
	if err != nil {
		return nil, err
	}
	return m.cut(encoded), nil
}

func (m *outgoing) marshal() ([]byte, error) {
	encoded, err := appendMessage(bufpool.Get(m.size), m.message)
	m.message = nil
	if err != nil {
		m.call.moved(m.held)
	}
	return encoded, err
}

// appendMessage lets a message encode itself, if it has a shorter form. Its size must just have been taken.
func appendMessage(dst []byte, message proto.Message) ([]byte, error) {
	if own, ok := message.(encoding.BinaryAppender); ok {
		return own.AppendBinary(dst)
	}
	return proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(dst, message)
}

// encodeSmall is for a message that needs none of the transit budget.
func encodeSmall(message proto.Message) (mem.BufferSlice, error) {
	size := proto.Size(message)
	if mem.IsBelowBufferPoolingThreshold(size) {
		encoded, err := appendMessage(make([]byte, 0, size), message)
		return mem.BufferSlice{mem.SliceBuffer(encoded)}, err
	}
	encoded, err := appendMessage(bufpool.Get(size), message)
	return mem.BufferSlice{mem.NewBuffer(&encoded, bufpool.Pool{})}, err
}

// cut takes over encoded, which is from bufpool.
func (m *outgoing) cut(encoded []byte) (pieces mem.BufferSlice) {
	m.encoded.Store(&encoded)
	for from, to := 0, 0; to < len(encoded); from = to {
		if to += pieceBytes; len(encoded)-to < pieceBytes {
			to = len(encoded)
		}
		p := &piece{of: m, from: from, to: to}
		p.refs.Store(1)
		pieces = append(pieces, p)
	}
	m.unsent.Store(int32(len(pieces)))
	m.call.queue(m)
	return pieces
}

func (m *outgoing) pieceSent() {
	if m.unsent.Add(-1) > 0 {
		m.call.moved(0)
		return
	}
	if encoded := m.encoded.Swap(nil); encoded != nil {
		bufpool.Put(*encoded)
	}
	m.call.unqueue(m)
	m.call.moved(m.held)
}

// piece is a buffer whose memory can be taken away. gRPC never frees what a closed connection had queued,
// and the context of any of its calls keeps that alive, in a timer or a read that is winding down.
type piece struct {
	// Buffer is nil. Its other methods are for buffers that are received.
	mem.Buffer
	of       *outgoing
	from, to int
	refs     atomic.Int32
}

// abandoned stands in for what can no longer be written anywhere.
var abandoned [2 * pieceBytes]byte

func (p *piece) ReadOnlyData() []byte {
	if encoded := p.of.encoded.Load(); encoded != nil {
		return (*encoded)[p.from:p.to]
	}
	return abandoned[:p.Len()]
}

func (p *piece) Len() int { return p.to - p.from }
func (p *piece) Ref()     { p.refs.Add(1) }

func (p *piece) Free() {
	if p.refs.Add(-1) == 0 {
		p.of.pieceSent()
	}
}

// queue notes a message that only its connection's Close may be left to free. The JSON API's go through a pipe, which stays open.
func (c *call) queue(m *outgoing) {
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	switch {
	case c.relayed:
	case c.conn.open.Err() != nil:
		m.encoded.Store(nil)
	default:
		c.conn.queued[m] = struct{}{}
	}
}

func (c *call) unqueue(m *outgoing) {
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	delete(c.conn.queued, m)
}

// hold notes bytes that the call has taken through its connection.
func (c *call) hold(bytes int64) {
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	if c.held == 0 {
		c.movedAt, c.conn.holders[c] = c.conn.clock(), struct{}{}
	}
	c.held += bytes
}

// moved notes that gRPC has finished with a piece, and with messages that held so many bytes.
func (c *call) moved(bytes int64) {
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	c.movedAt = c.conn.clock()
	c.progressedAt.set()
	if bytes = c.dropLocked(bytes); c.relayed {
		c.conn.relayed += bytes
	} else {
		c.conn.giveBackLocked(bytes)
	}
}

// releaseIfReset follows a stream's handler. gRPC never frees a message that it is given just as the stream
// is reset. Those of a stream that has not been reset are still queued, and are freed whatever happens next.
func (c *call) releaseIfReset(stream context.Context) {
	if stream.Err() == nil {
		return
	}
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	c.conn.giveBackLocked(c.dropLocked(c.held))
	maps.DeleteFunc(c.conn.queued, func(m *outgoing, _ struct{}) bool { return m.call == c })
}

// dropLocked takes up to so many bytes off the call's account, and returns how many.
func (c *call) dropLocked(bytes int64) int64 {
	bytes = min(bytes, c.held)
	c.held -= bytes
	if c.held == 0 {
		delete(c.conn.holders, c)
	}
	return bytes
}
