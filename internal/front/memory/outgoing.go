package memory

import (
	"context"
	"sync/atomic"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/fairfeed/fairfeed/internal/base/bufpool"
)

// pieceBytes is the least that gRPC is given of a message in one buffer. Each that it frees shows that the stream moves.
const pieceBytes = 64 << 10

// outgoing is a message that holds some of a room, until gRPC is done with all of its pieces.
type outgoing struct {
	message proto.Message
	size    int
	call    *call
	claim   *claim
	// taken, which is under conn.mu, says that the JSON API has it from gRPC, and has yet to write it out.
	taken bool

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
	encoded, err := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(bufpool.Get(m.size), m.message)
	m.message = nil
	if err != nil {
		m.sent()
	}
	return encoded, err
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
	if !m.call.relayed && m.call.conn.open.Err() != nil { // The JSON API's messages go through a pipe, which stays open.
		m.encoded.Store(nil)
	}
	return pieces
}

func (m *outgoing) pieceSent() {
	m.call.moved()
	if m.unsent.Add(-1) > 0 {
		return
	}
	if encoded := m.encoded.Swap(nil); encoded != nil {
		bufpool.Put(*encoded)
	}
	m.sent()
}

func (m *outgoing) sent() {
	c := m.call.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	if m.taken = m.call.relayed; !m.taken {
		delete(c.queued, m)
		m.claim.giveBack()
	}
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

// queue notes a message that only its connection's Close may be left to free.
func (c *conn) queue(m *outgoing) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.open.Err() != nil {
		m.claim.giveBack()
		return errClosed
	}
	if len(c.queued) == 0 {
		c.movedAt.set()
	}
	c.queued[m] = struct{}{}
	return nil
}

// releaseIfReset follows a stream's handler. gRPC never frees a message that it is given just as the stream
// is reset. Those of a stream that has not been reset are still queued, and are freed whatever happens next.
func (c *call) releaseIfReset(stream context.Context) {
	if stream.Err() == nil {
		return
	}
	c.conn.mu.Lock()
	defer c.conn.mu.Unlock()
	c.conn.settleLocked(func(m *outgoing) bool { return m.call == c && !m.taken })
}
