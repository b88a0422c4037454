package duplex_test

// The ccore files test this package and unary against gRPC's C core 1.44, which TiKV links.
// They need grpc-core-python on PATH: a Python that has grpcio 1.44.0. .ci/run installs one.

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/tikv/duplex"
	"github.com/fairfeed/fairfeed/internal/tikv/unary"
)

const maxMessageBytes = 64 << 20

type server struct {
	t       *testing.T
	address string
	// received counts the bytes from the server, and rests the times that its window was closed.
	received, rests atomic.Int64
}

// serve runs testdata/ccore_server.py. Each test mostly waits, so all run at once.
func serve(t *testing.T, args ...string) *server {
	t.Parallel()
	python := exec.CommandContext(t.Context(), testtool.Find(t, "grpc-core-python"), append([]string{"testdata/ccore_server.py"}, args...)...)
	python.Stderr = os.Stderr
	must(python.StdinPipe()) // The server ends with this process.
	out := must(python.StdoutPipe())
	if err := python.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = python.Wait() })
	var port, version string
	if _, err := fmt.Fscan(out, &port, &version); err != nil || version != "1.44.0" {
		t.Fatalf("the server has gRPC %q, not 1.44.0; error %v", version, err)
	}
	return &server{t: t, address: net.JoinHostPort("127.0.0.1", port)}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

type countedConn struct {
	net.Conn
	from *server
}

func (c countedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.from.received.Add(int64(n))
	return n, err
}

func (c countedConn) Write(p []byte) (int, error) {
	const closeWindow = "\x00\x00\x06\x04\x00\x00\x00\x00\x00\x00\x04\x00\x00\x00\x00"
	if string(p) == closeWindow {
		c.from.rests.Add(1)
	}
	return c.Conn.Write(p)
}

// stream calls a method as a puller calls a node's feed.
func (s *server) stream(ctx context.Context, method string, pacer *duplex.Pacer) *duplex.Stream {
	ticker := new(duplex.Ticker)
	socket := ticker.Join(must(net.Dial("tcp", s.address)))
	return must(duplex.Open(ctx, countedConn{socket, s}, duplex.Call{
		Authority: s.address, Method: "/test/" + method, MaxMessageBytes: maxMessageBytes, Pacer: pacer, Socket: socket,
	}))
}

// feed asks for count messages of that size, each after a gap.
func (s *server) feed(pacer *duplex.Pacer, count, size int, gap time.Duration) *duplex.Stream {
	stream := s.stream(s.t.Context(), "Feed", pacer)
	if err := stream.Send(fmt.Appendf(nil, "%d %d %d", count, size, gap.Milliseconds())); err != nil {
		s.t.Fatal(err)
	}
	return stream
}

// receive fails unless the next messages of a feed are those from first up to end.
func receive(stream *duplex.Stream, first, end, size int) error {
	for i := first; i < end; i++ {
		if got, err := stream.Recv(); err != nil || !bytes.Equal(got, pattern(i, size)) {
			return fmt.Errorf("message %d came with %d bytes of %d: %w", i, len(got), size, err)
		}
	}
	return nil
}

// pattern is the server's function of that name.
func pattern(first, size int) []byte {
	const period = 251
	data := make([]byte, size)
	for i := range data {
		data[i] = byte((first + i) % period)
	}
	return data
}

func (s *server) conn() *unary.Conn {
	conn := unary.Open(unary.Server{Authority: s.address, ConnectTimeout: time.Minute, Dial: func(ctx context.Context) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", s.address)
		return countedConn{conn, s}, err
	}})
	s.t.Cleanup(conn.Close)
	return conn
}

type request []byte

func (r request) Size() int                        { return len(r) }
func (r request) MarshalTo(to []byte) (int, error) { return copy(to, r), nil }

type reply struct{ bytes.Buffer }

func (r *reply) Begin(size int)   { r.Grow(size) }
func (r *reply) Take(data []byte) { r.Write(data) }

// readPage fails unless a page of that size comes whole. Its request is padded with so many bytes.
func readPage(ctx context.Context, conn *unary.Conn, size int, delay time.Duration, padding, maxBytes int) error {
	asked := append(fmt.Appendf(nil, "%d %d ", size, delay.Milliseconds()), bytes.Repeat([]byte("x"), padding)...)
	var got reply
	err := conn.Do(ctx, unary.Call{Method: "/test/Page", Request: request(asked), Reply: &got, MaxReplyBytes: maxBytes})
	if err == nil && !bytes.Equal(got.Bytes(), pattern(len(asked), size)) {
		err = fmt.Errorf("a page of %d bytes came with %d, or with others", size, got.Len())
	}
	return err
}

// awaitCancel returns once the server has seen one more hung call end.
func (s *server) awaitCancel() {
	ctx, cancel := context.WithTimeout(s.t.Context(), time.Minute)
	defer cancel()
	if err := s.conn().Do(ctx, unary.Call{Method: "/test/AwaitCancel", Request: request{}}); err != nil {
		s.t.Errorf("the server saw no cancel: %v", err)
	}
}
