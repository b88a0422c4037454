package memory

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/internal/base/budget"
)

const (
	smallBytes = budget.SmallBytes
	// A write of under chatterBytes may be a mere ping, and is no progress.
	chatterBytes = 1 << 10
	// writeStep cuts a long write, so that its progress shows.
	writeStep = 128 << 10
	// A stream is given linkPatience times as long while its connection waits for the network, which its streams share.
	linkPatience = 16
)

var (
	errClosed  = status.Error(codes.Unavailable, "the connection is closed")
	errCrowded = status.Error(codes.Unavailable, "more is waiting to be read from this puller than its --memory-limit allows; try again, or at another puller")
	started    = time.Now()
)

// moment is a time that may be shared between goroutines.
type moment struct{ sinceStart atomic.Int64 }

func (m *moment) set()               { m.sinceStart.Store(int64(time.Since(started))) }
func (m *moment) age() time.Duration { return time.Since(started) - time.Duration(m.sinceStart.Load()) }

// Listener returns one whose connections g accounts for. Those past what the heap can hold are closed at once.
func (g *Guard) Listener(inner net.Listener) net.Listener { return listener{inner, g} }

type listener struct {
	net.Listener
	guard *Guard
}

func (l listener) Accept() (net.Conn, error) {
	for {
		accepted, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if c := l.guard.enrol(accepted); c != nil {
			return c, nil
		}
		l.guard.refusals.WithLabelValues(refusedConnection).Inc()
		l.guard.config.Logger.Warn("refused a connection, since --memory-limit allows no more", "remote", accepted.RemoteAddr().String())
		_ = accepted.Close() // It was never used.
	}
}

func (g *Guard) enrol(accepted net.Conn) *conn {
	g.mu.Lock()
	defer g.mu.Unlock()
	if int64(len(g.conns))*connectionBytes > int64(crowdedShare*float64(g.config.HeapBytes)) {
		return nil
	}
	g.lastID++
	c := &conn{Conn: accepted, guard: g, id: g.lastID, streams: make(map[*call]struct{})}
	c.queued = make(map[*outgoing]struct{})
	c.open, c.markClosed = context.WithCancel(context.Background())
	c.usedAt.set()
	g.conns[c.id] = c
	return c
}

// conn is a connection that knows its large messages, and whether it moves.
type conn struct {
	net.Conn
	guard      *Guard
	id         uint64
	open       context.Context
	markClosed context.CancelFunc

	// movedAt is its last sizeable write, or when it began to have large messages. sentAt is when a send last began or ended.
	movedAt, sentAt moment
	sending         atomic.Int64
	// calls, which is under Guard.mu, counts those under way. usedAt is when the last ended.
	calls  int
	usedAt moment
	// writeTime is how long its finished writes have taken.
	writeTime atomic.Int64
	writing   atomic.Bool
	// work is what its present JSON request has been promised.
	work promises

	mu sync.Mutex
	// queued is the large messages that have yet to be written to it.
	queued map[*outgoing]struct{}
	// streams is all its streaming calls.
	streams map[*call]struct{}
	// jsonCalls counts the requests that the JSON API is answering.
	jsonCalls int
}

// localAddr carries a conn through TLS, gRPC and net/http to the calls that arrive on it.
type localAddr struct {
	net.Addr
	conn *conn
}

func (c *conn) LocalAddr() net.Addr { return localAddr{c.Conn.LocalAddr(), c} }

// send notes that a send is under way, until sent is called.
func (c *conn) send() { c.sentAt.set(); c.sending.Add(1) }
func (c *conn) sent() { c.sentAt.set(); c.sending.Add(-1) }

// stalledFor returns how long the connection has held memory without progress.
func (c *conn) stalledFor() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case len(c.queued) > 0:
		return c.movedAt.age()
	case c.sending.Load() > 0:
		return min(c.sentAt.age(), c.movedAt.age())
	}
	return 0
}

// clock is the time by which its streams are judged.
func (c *conn) clock() time.Duration {
	return time.Since(started) - time.Duration(c.writeTime.Load())/linkPatience*(linkPatience-1)
}

func (c *conn) Write(p []byte) (written int, err error) {
	c.writing.Store(true)
	defer c.writing.Store(false)
	for written < len(p) && err == nil {
		var n int
		began := time.Now()
		n, err = c.Conn.Write(p[written:min(written+writeStep, len(p))])
		c.writeTime.Add(int64(time.Since(began)))
		written += n
		if n >= chatterBytes {
			c.movedAt.set()
		}
	}
	return written, err
}

func (c *conn) addStream(stream *call) (remove func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.streams[stream] = struct{}{}
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.streams, stream)
	}
}

// endStreams comes before a Close that is no doing of their consumers, so that none is taken to have hung up.
func (c *conn) endStreams(cause error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for stream := range c.streams {
		stream.cancel(cause)
	}
}

type connKey struct{}

// Reset ends the connection of the call that ctx belongs to, and its streams with cause. What it has yet to send is dropped.
func Reset(ctx context.Context, cause error) {
	c, ok := ctx.Value(connKey{}).(*conn)
	if !ok {
		return
	}
	c.endStreams(cause)
	if tcp, ok := c.Conn.(interface{ SetLinger(int) error }); ok {
		_ = tcp.SetLinger(0) // It fails only once the connection is closed.
	}
	_ = c.Close()
}

func (c *conn) Close() error {
	c.guard.mu.Lock()
	delete(c.guard.conns, c.id)
	c.guard.mu.Unlock()
	err := c.Conn.Close() // first, so that nothing is written in the place of an abandoned message
	c.mu.Lock()
	defer c.mu.Unlock()
	c.markClosed()
	// The JSON API may still be making copies of its messages.
	c.settleLocked(func(m *outgoing) bool {
		if !m.call.relayed {
			m.encoded.Store(nil)
		}
		return c.jsonCalls == 0
	})
	return err
}

// settleLocked gives back the memory of the messages that are done with.
func (c *conn) settleLocked(done func(*outgoing) bool) {
	for m := range c.queued {
		if done(m) {
			delete(c.queued, m)
			m.claim.giveBack()
		}
	}
}
