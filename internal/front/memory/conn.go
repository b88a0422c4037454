package memory

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	// smallBytes of a message are not counted: flow control bounds how many a stream has of those.
	smallBytes = 16 << 10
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
	c := &conn{Conn: accepted, guard: g, id: g.lastID, holders: make(map[*call]struct{}), streams: make(map[*call]struct{})}
	c.queued = make(map[*outgoing]struct{})
	c.open, c.markClosed = context.WithCancel(context.Background())
	c.usedAt.set()
	g.conns[c.id] = c
	return c
}

// conn is a connection with an account of what it holds of the transit budget.
type conn struct {
	net.Conn
	guard      *Guard
	id         uint64
	open       context.Context
	markClosed context.CancelFunc

	// movedAt is its last sizeable write, or when it began to hold anything. sentAt is when a send last began or ended.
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

	// probation is how many more large messages it counts as slow for.
	probation atomic.Int64
	// largeAt is when it began on its oldest large message.
	largeAt moment

	mu sync.Mutex
	// large is the part of held that is for large messages. share, which is of the guard's slowShare, is at most that, and overdraft at most the rest.
	held, large, share, overdraft int64
	// holders is the calls whose messages have some of held.
	holders map[*call]struct{}
	// seat is that of its last consumer, and earned how long that may take over a large row.
	seat   seat
	earned time.Duration
	// queued is the messages that gRPC has yet to write to it.
	queued map[*outgoing]struct{}
	// streams is all its streaming calls.
	streams map[*call]struct{}
	// relayed is held for messages that the JSON API has taken from gRPC, and has yet to write out.
	relayed int64
	// jsonCalls counts the requests that the JSON API is answering.
	jsonCalls int
}

// localAddr carries a conn through TLS, gRPC and net/http to the calls that arrive on it.
type localAddr struct {
	net.Addr
	conn *conn
}

func (c *conn) LocalAddr() net.Addr { return localAddr{c.Conn.LocalAddr(), c} }

// take waits for bytes of the budget, and returns how many to give back. One message may have it all.
func (c *conn) take(ctx context.Context, bytes, queueBytes int64) (int64, error) {
	g := c.guard
	bytes = min(bytes, g.transitBytes)
	var share, overdraft int64
	slow := c.slow()
	if slow && bytes > ordinaryBytes {
		c.probation.Add(-1)
		if share = min(g.reserve.charge(bytes), g.transitBytes/2); !g.slowShare.TryAcquire(share) {
			if err := g.queue(bytes, queueBytes, slow, func() error { return g.slowShare.Acquire(ctx, share) }); err != nil {
				return 0, err
			}
		}
	}
	switch {
	case g.transit.TryAcquire(bytes):
	case g.transit.overdraw(bytes):
		overdraft = bytes
	default:
		if err := g.queue(bytes, queueBytes, slow, func() error { return g.transit.await(ctx, bytes) }); err != nil {
			g.slowShare.Release(share)
			return 0, err
		}
	}
	// Encoding makes more garbage. The bytes are not the connection's yet, so this wait is no stall of its own.
	if bytes >= largeClaimBytes {
		g.heap.awaitSweep(ctx, bytes)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.open.Err() != nil {
		g.transit.giveBack(bytes, overdraft)
		g.slowShare.Release(share)
		return 0, errClosed
	}
	if c.held == 0 {
		c.movedAt.set()
	}
	c.held, c.share, c.overdraft = c.held+bytes, c.share+share, c.overdraft+overdraft
	if bytes > ordinaryBytes {
		if c.large == 0 {
			c.largeAt.set()
		}
		c.large += bytes
	}
	return bytes, nil
}

// queue counts a message while it waits. That is in memory already, so it fails if others already wait for over queueBytes.
func (g *Guard) queue(bytes, queueBytes int64, slow bool, await func() error) error {
	defer g.grant()
	defer g.wanted.Add(-bytes)
	if g.wanted.Add(bytes)-bytes > queueBytes {
		g.refusals.WithLabelValues(endedStream).Inc()
		return errCrowded
	}
	if !slow {
		g.promptWaits.begin()
		defer g.promptWaits.end()
	}
	return status.FromContextError(await()).Err()
}

// giveBackLocked does nothing once a closed connection has given back everything.
func (c *conn) giveBackLocked(bytes int64) {
	bytes = min(bytes, c.held)
	if bytes == 0 {
		return
	}
	if bytes > ordinaryBytes {
		c.large = max(c.large-bytes, 0)
		c.timeLargeLocked()
	}
	c.held -= bytes
	c.large = min(c.large, c.held)
	// The overdraft is repaid last. A reader that always has a message under way would otherwise give nothing to those in line.
	repaid, spare := max(c.overdraft-(c.held-c.large), 0), max(c.share-c.guard.reserve.charge(c.large), 0)
	c.overdraft, c.share = c.overdraft-repaid, c.share-spare
	c.guard.transit.giveBack(bytes, repaid)
	c.guard.slowShare.Release(spare)
}

// send notes that a send is under way, until sent is called.
func (c *conn) send() { c.sentAt.set(); c.sending.Add(1) }
func (c *conn) sent() { c.sentAt.set(); c.sending.Add(-1) }

// stalledFor returns how long the connection has held memory without progress.
func (c *conn) stalledFor() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.held > 0:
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

// heldByStalledStreams returns what is held by those that have not moved for maxPatience, though others on the connection may have.
func (c *conn) heldByStalledStreams() (bytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := c.clock()
	for call := range c.holders {
		if now-call.movedAt > c.patienceLocked(maxPatience) {
			bytes += call.held
		}
	}
	return bytes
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

func (c *conn) Close() error {
	c.guard.mu.Lock()
	delete(c.guard.conns, c.id)
	c.guard.mu.Unlock()
	err := c.Conn.Close() // first, so that nothing is written in the place of an abandoned message
	c.mu.Lock()
	defer c.mu.Unlock()
	c.markClosed()
	for m := range c.queued {
		m.encoded.Store(nil)
	}
	clear(c.queued)
	c.settleIfClosedLocked()
	return err
}

// settleIfClosedLocked gives back all that a closed connection held, once the JSON API has stopped making copies for it.
func (c *conn) settleIfClosedLocked() {
	if c.open.Err() != nil && c.jsonCalls == 0 {
		c.giveBackLocked(c.held)
	}
}
