package memory

import (
	"context"
	"sync/atomic"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"
)

// pieceBytes is the least that gRPC is given of a message in one buffer. Each that it frees shows that the stream moves.
const pieceBytes = 64 << 10

// outgoing is a message that holds some of the transit budget. It is
// the pool of its own pieces, which tell it when gRPC is done with them.
type outgoing struct {
	message proto.Message
	size    int
	call    *call
	held    int64

	buffer *[]byte
	unsent atomic.Int32
}

func (m *outgoing) encode() (mem.BufferSlice, error) {
	encoded, err := m.marshal()
	if err != nil {
		return nil, err
	}
	return m.cut(encoded), nil
}

func (m *outgoing) marshal() ([]byte, error) {
	m.buffer = m.Get(m.size)
	encoded, err := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend((*m.buffer)[:0], m.message)
	m.message = nil
	if err != nil {
		m.call.moved(m.held)
	}
	return encoded, err
}

func (m *outgoing) cut(encoded []byte) (pieces mem.BufferSlice) {
	for ; len(encoded) >= 2*pieceBytes; encoded = encoded[pieceBytes:] {
		pieces = append(pieces, mem.NewBuffer(new(encoded[:pieceBytes]), m))
	}
	pieces = append(pieces, mem.NewBuffer(&encoded, m))
	m.unsent.Store(int32(len(pieces)))
	return pieces
}

func (m *outgoing) Get(length int) *[]byte { return mem.DefaultBufferPool().Get(length) }

func (m *outgoing) Put(*[]byte) {
	if m.unsent.Add(-1) > 0 {
		m.call.moved(0)
		return
	}
	mem.DefaultBufferPool().Put(m.buffer)
	m.call.moved(m.held)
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
