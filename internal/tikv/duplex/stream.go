// Package duplex is the client of one bidirectional gRPC stream, on a connection of its own.
//
// It differs from gRPC's own client in two ways. The goroutine that wants a message reads the socket, once a
// tick, so a small message costs no wake-up. And it decides when the server may send, so that a Pacer can make
// many small messages travel in one packet. See journal/pacing.md.
package duplex

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/fairfeed/fairfeed/internal/base/bufpool"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/tikv/headers"
)

// HTTP/2's defaults, which hold until the other end says otherwise, and gRPC's prefix to a message.
const (
	initialWindowBytes, frameBytes, headerTableBytes = 65535, 16 << 10, 4096
	prefixBytes                                      = 5
	streamID                                         = 1
)

// windowBytes is the default for Call.WindowBytes.
const windowBytes = 1 << 20

// Call describes a stream.
type Call struct {
	// Method is a path, such as "/package.Service/Method".
	Authority, Method string
	Secure            bool
	Metadata          map[string]string
	// A message of over MaxMessageBytes is never held whole. Abridge reads it and returns what takes its place; without it the call fails.
	MaxMessageBytes int
	Abridge         func(message io.Reader, mostBytes int) ([]byte, error)
	// WindowBytes, if set, bounds what the stream has on the wire and unread. It is at least 64 KiB.
	WindowBytes uint32
	// Pacer, if set, is shared by the streams whose packets count together.
	Pacer *Pacer
	// Socket, if set, is beneath the stream's connection, and lets it wait for ticks.
	Socket *Socket
	// Room, if set, is shared by the streams whose large messages count together.
	Room *Room
}

// Stream lets one goroutine send while another receives. It hears the server only
// during Recv, so a Send that has used up the server's window waits for that.
type Stream struct {
	call Call
	// life ends with the reason why the stream did.
	life context.Context
	end  context.CancelCauseFunc
	conn net.Conn
	// begin starts the call, once.
	begin func() error
	// framer reads for Recv alone, and writes under out's mutex.
	framer     *http2.Framer
	in         inbound
	quietTicks atomic.Int32
	// sent is raised by each Send, and widened when the server's window opens.
	sent, widened wait.Signal

	out struct {
		sync.Mutex
		buffer *bufio.Writer
		// The server has room for the lesser of the connection's window and the stream's.
		connWindow, streamWindow, initialWindow int
		lastSend                                time.Time
	}
}

// Open greets the server on conn, and waits until that has answered. The stream and conn end with ctx.
// The call begins with the first Send, so a server that wakes from a pause finds none of the attempts that gave up on it.
func Open(ctx context.Context, conn net.Conn, call Call) (*Stream, error) {
	call.WindowBytes = cmp.Or(call.WindowBytes, windowBytes)
	s := &Stream{call: call, conn: conn, sent: wait.NewSignal(), widened: wait.NewSignal()}
	s.life, s.end = context.WithCancelCause(ctx)
	s.begin = sync.OnceValue(func() error { return s.write(s.beginLocked) })
	context.AfterFunc(s.life, func() { _ = conn.Close() })
	s.in.buffer.Conn, s.in.unacknowledged = keptAlive{s}, 1
	s.out.buffer = bufio.NewWriter(conn)
	s.out.connWindow, s.out.streamWindow, s.out.initialWindow = initialWindowBytes, initialWindowBytes, initialWindowBytes
	s.framer = http2.NewFramer(s.out.buffer, &s.in.buffer)
	s.framer.SetReuseFrames()
	s.framer.SetMaxReadFrameSize(frameBytes)
	s.framer.ReadMetaHeaders = hpack.NewDecoder(headerTableBytes, nil)

	err := errors.Join(conn.SetReadDeadline(time.Now().Add(keepaliveTick)), s.write(s.greetLocked))
	if err == nil {
		err = s.readFrame() // a server begins with its settings
	}
	if err != nil {
		return nil, s.fail(fmt.Errorf("opening a stream to %s: %w", call.Authority, err))
	}
	go s.beat()
	return s, nil
}

func (s *Stream) greetLocked() error {
	_, err := s.out.buffer.WriteString(http2.ClientPreface)
	return errors.Join(err,
		s.framer.WriteSettings(http2.Setting{ID: http2.SettingEnablePush}, http2.Setting{ID: http2.SettingInitialWindowSize, Val: s.call.WindowBytes}),
		s.framer.WriteWindowUpdate(0, s.call.WindowBytes-initialWindowBytes))
}

func (s *Stream) beginLocked() error {
	fields := headers.Request(s.call.Authority, s.call.Method, s.call.Secure)
	for name, value := range s.call.Metadata {
		fields = append(fields, hpack.HeaderField{Name: name, Value: value})
	}
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for _, field := range fields {
		_ = encoder.WriteField(field) // a bytes.Buffer cannot fail
	}
	return s.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: block.Bytes(), EndHeaders: true})
}

// Send sends encoded messages, in as few packets as it can.
func (s *Stream) Send(messages ...[]byte) error {
	if err := s.begin(); err != nil {
		return err
	}
	size := 0
	for _, message := range messages {
		size += prefixBytes + len(message)
	}
	rest := bufpool.Get(size)
	defer bufpool.Put(rest)
	for _, message := range messages {
		rest = append(binary.BigEndian.AppendUint32(append(rest, 0), uint32(len(message))), message...)
	}
	s.call.Pacer.excuse(len(messages))
	for len(rest) > 0 {
		err := s.write(func() error {
			o := &s.out
			size = min(len(rest), frameBytes, o.connWindow, o.streamWindow)
			if size <= 0 {
				return nil
			}
			o.connWindow, o.streamWindow, o.lastSend = o.connWindow-size, o.streamWindow-size, time.Now()
			return s.framer.WriteData(streamID, false, rest[:size])
		})
		s.sent.Raise()
		switch {
		case err != nil:
			return err
		case size > 0:
			rest = rest[size:]
		case !s.widened.Wait(s.life):
			return context.Cause(s.life)
		}
	}
	return nil
}

// CloseSend tells the server that no more messages will come. It must follow the last Send.
func (s *Stream) CloseSend() error {
	return s.write(func() error { return s.framer.WriteData(streamID, true, nil) })
}

// Hurry says whether messages are received as they arrive, as they are at first, or at the next tick.
func (s *Stream) Hurry(hurry bool) { s.call.Socket.hurry(forCaller, hurry) }

// write sends the frames that compose writes, together.
func (s *Stream) write(compose func() error) error {
	s.out.Lock()
	defer s.out.Unlock()
	err := errors.Join(s.conn.SetWriteDeadline(time.Now().Add(deadTicks*keepaliveTick)), compose(), s.out.buffer.Flush())
	if err != nil {
		return s.fail(err)
	}
	return nil
}

// fail ends the stream, and returns the first reason for that.
func (s *Stream) fail(err error) error {
	s.end(err)
	return context.Cause(s.life)
}
