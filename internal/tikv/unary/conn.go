// Package unary is the client of many unary gRPC calls on one connection.
//
// It differs from gRPC's own client in two ways. A reply is decoded from the socket's buffer as it
// arrives, and is never held whole. And the caller writes its own request, which costs no hand-off. See journal/page-copies.md.
package unary

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"math"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/internal/tikv/headers"
)

// HTTP/2's defaults, which hold until the other end says otherwise, and gRPC's prefix to a message.
const (
	initialWindowBytes, frameBytes, headerTableBytes = 65535, 16 << 10, 4096
	frameHeaderBytes, prefixBytes                    = 9, 5
)

const (
	// windowBytes bounds what all the replies have on the wire. They would otherwise fill the network's queues.
	windowBytes = 1 << 20
	// lastStreamID leaves room for the calls that are waiting when it is reached.
	lastStreamID = 1 << 30
	// redialAfter is how long calls fail at once after a connection could not be made.
	redialAfter = 50 * time.Millisecond
)

// Server says how to reach one.
type Server struct {
	Authority string
	Secure    bool
	// Dial, and then the server's greeting, may take ConnectTimeout together.
	Dial           func(context.Context) (net.Conn, error)
	ConnectTimeout time.Duration
}

// Conn is safe for concurrent use. It does not connect again: see Spent.
type Conn struct {
	server Server
	// life ends with the reason why the connection did.
	life  context.Context
	end   context.CancelCauseFunc
	spent atomic.Bool

	mu struct {
		sync.Mutex
		// conn is nil until the server has greeted, so one that wakes from a pause finds none of the calls that gave up on it.
		conn    net.Conn
		buffer  *bufio.Writer
		framer  *http2.Framer
		encoder *hpack.Encoder
		// block is the last headers. If they only refer to the table, they serve every call of blockMethod.
		block       bytes.Buffer
		blockMethod string
		// unsent has the calls whose requests are not yet whole, in order. open has those that have begun, by their streams' ids.
		unsent []*call
		open   map[uint32]*call
		nextID uint32
		// These are what the server allows.
		window, initialWindow, maxOpen int
		// err, once set, fails every new call.
		err error
	}
}

// Open begins to connect. Calls wait for that.
func Open(server Server) *Conn {
	c := &Conn{server: server}
	c.life, c.end = context.WithCancelCause(context.Background())
	c.mu.buffer, c.mu.encoder = bufio.NewWriter(nil), hpack.NewEncoder(&c.mu.block)
	c.mu.framer, c.mu.open, c.mu.nextID = http2.NewFramer(c.mu.buffer, nil), make(map[uint32]*call), 1
	c.mu.window, c.mu.initialWindow, c.mu.maxOpen = initialWindowBytes, initialWindowBytes, math.MaxInt
	go func() { c.failCalls(c.run()) }()
	return c
}

// Close fails the calls that are under way.
func (c *Conn) Close() { c.end(status.Error(codes.Canceled, "the connection was closed")) }

// Spent reports whether new calls need another connection. A spent one closes itself after its last call.
func (c *Conn) Spent() bool { return c.spent.Load() }

func (c *Conn) run() error {
	connecting, connected := context.WithTimeout(c.life, c.server.ConnectTimeout)
	defer connected()
	conn, err := c.server.Dial(connecting)
	if err != nil {
		return err
	}
	context.AfterFunc(c.life, func() { _ = conn.Close() })
	inTime := context.AfterFunc(connecting, func() { c.fail(errors.New("it does not answer")) })
	defer inTime()

	greeting := bytes.NewBufferString(http2.ClientPreface)
	framer := http2.NewFramer(greeting, nil)
	_ = framer.WriteSettings(http2.Setting{ID: http2.SettingEnablePush}, // a bytes.Buffer cannot fail
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 30}, http2.Setting{ID: http2.SettingMaxFrameSize, Val: windowBytes})
	_ = framer.WriteWindowUpdate(0, windowBytes-initialWindowBytes)
	r := newReceiver(c, conn)
	if _, err = greeting.WriteTo(conn); err == nil {
		err = r.awaitGreeting()
	}
	inTime()
	for err == nil {
		err = r.readFrame()
	}
	return err
}

// fail ends the connection, unless it has ended.
func (c *Conn) fail(err error) {
	c.end(status.Errorf(codes.Unavailable, "the connection to %s: %v", c.server.Authority, err))
}

func (c *Conn) failCalls(err error) {
	c.fail(err)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.mu.err = context.Cause(c.life); c.mu.conn == nil {
		time.AfterFunc(redialAfter, func() { c.spent.Store(true) })
	} else {
		c.spent.Store(true)
	}
	c.refuseLocked(0, c.mu.err)
}

// refuseLocked ends the calls that have not begun, and those that began after the stream with that id.
func (c *Conn) refuseLocked(afterID uint32, err error) {
	for id, k := range c.mu.open {
		if id > afterID {
			c.finishLocked(k, err)
		}
	}
	for _, k := range slices.Clone(c.mu.unsent) {
		if k.id == 0 {
			c.finishLocked(k, err)
		}
	}
}

// finishLocked reports whether k had a stream, and had not finished before.
func (c *Conn) finishLocked(k *call, err error) (wasOpen bool) {
	if k.finished {
		return false
	}
	k.finished, c.mu.unsent = true, slices.DeleteFunc(c.mu.unsent, func(other *call) bool { return other == k })
	delete(c.mu.open, k.id)
	k.outcome <- err
	return k.id != 0
}

// cancel ends k, and tells the server.
func (c *Conn) cancel(k *call, err error) {
	c.update(func() {
		if c.finishLocked(k, err) {
			_ = c.mu.framer.WriteRSTStream(k.id, http2.ErrCodeCancel)
		}
	})
}

// update runs change under the mutex. It then sends the frames that this wrote, with all the requests that can go.
// The buffer keeps its first error for Flush, so those who write frames need not look.
func (c *Conn) update(change func()) {
	m := &c.mu
	m.Lock()
	defer m.Unlock()
	if change(); m.conn == nil {
		return
	}
	for len(m.unsent) > 0 && c.sendLocked(m.unsent[0]) {
		m.unsent = slices.Delete(m.unsent, 0, 1)
	}
	if err := m.buffer.Flush(); err != nil {
		c.fail(err)
	} else if c.Spent() && len(m.open)+len(m.unsent) == 0 {
		c.fail(errGoingAway)
	}
}

// sendLocked writes as much of k's request as the server allows, and reports whether that was all.
func (c *Conn) sendLocked(k *call) bool {
	m := &c.mu
	if k.id == 0 {
		if len(m.open) >= m.maxOpen {
			return false
		}
		k.id, m.nextID = m.nextID, m.nextID+2
		if m.open[k.id] = k; k.id > lastStreamID {
			c.spent.Store(true)
		}
		_ = m.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: k.id, BlockFragment: c.headersLocked(k.Method), EndHeaders: true})
	}
	for len(k.unsent) > 0 {
		size := min(len(k.unsent), frameBytes, m.window, m.initialWindow+k.window)
		if size <= 0 {
			return false
		}
		_ = m.framer.WriteData(k.id, size == len(k.unsent), k.unsent[:size])
		k.unsent, k.window, m.window = k.unsent[size:], k.window-size, m.window-size
	}
	return true
}

func (c *Conn) headersLocked(method string) []byte {
	m := &c.mu
	if m.blockMethod != method {
		m.block.Reset()
		fields := headers.Request(c.server.Authority, method, c.server.Secure)
		for _, field := range fields {
			_ = m.encoder.WriteField(field)
		}
		if m.blockMethod = ""; m.block.Len() == len(fields) {
			m.blockMethod = method
		}
	}
	return m.block.Bytes()
}

// timedWriter gives up on a server that takes nothing.
type timedWriter struct{ net.Conn }

func (w timedWriter) Write(p []byte) (int, error) {
	_ = w.SetWriteDeadline(time.Now().Add(deadTicks * keepaliveTick)) // Write fails too if this does
	return w.Conn.Write(p)
}
