package unary

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
)

// raw is a request, a reply, and the server's codec.
type raw []byte

func (r raw) Size() int                        { return len(r) }
func (r raw) MarshalTo(to []byte) (int, error) { return copy(to, r), nil }
func (raw) Name() string                       { return "proto" }
func (raw) Marshal(v any) ([]byte, error)      { return v.([]byte), nil }
func (raw) Unmarshal(data []byte, v any) error { *v.(*[]byte) = bytes.Clone(data); return nil }

type gathered struct{ bytes.Buffer }

func (g *gathered) Begin(size int)   { g.Grow(size) }
func (g *gathered) Take(data []byte) { g.Write(data) }

func open(t *testing.T, dial func(context.Context) (net.Conn, error)) *Conn {
	conn := Open(Server{Authority: "node", Dial: dial, ConnectTimeout: time.Minute})
	t.Cleanup(conn.Close)
	return conn
}

// serve runs gRPC's own server.
func serve(t *testing.T, answer func(context.Context, []byte) ([]byte, error), options ...grpc.ServerOption) (*Conn, *grpc.Server) {
	listener := testtool.Listen(t)
	server := grpc.NewServer(append(options, grpc.ForceServerCodec(raw{}), grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		var message []byte
		err := stream.RecvMsg(&message)
		if err == nil {
			message, err = answer(stream.Context(), message)
		}
		if err != nil {
			return err
		}
		return stream.SendMsg(message)
	}))...)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return open(t, func(ctx context.Context) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", listener.Addr().String())
	}), server
}

func ask(ctx context.Context, conn *Conn, request []byte, maxBytes int) ([]byte, error) {
	var reply gathered
	err := conn.Do(ctx, Call{Method: "/a.B/C", Request: raw(request), Reply: &reply, MaxReplyBytes: maxBytes})
	return reply.Bytes(), err
}

// The refused and cancelled replies come to many windows, so any that kept its part would stall the rest.
func TestCallsOfEverySizeShareAConnectionWithRefusedAndCancelledOnes(t *testing.T) {
	conn, _ := serve(t, func(ctx context.Context, request []byte) ([]byte, error) {
		if len(request)%4 == 1 && len(request) > 100 {
			_ = grpc.SetSendCompressor(ctx, "gzip")
		}
		return bytes.Repeat(request, 8), nil
	}, grpc.MaxConcurrentStreams(3))
	var callers sync.WaitGroup
	for seed := range uint64(6) {
		callers.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for range 60 {
				request := make([]byte, random.IntN(1<<random.IntN(19)))
				for i := range request {
					request[i] = byte(i%251 + len(request))
				}
				size := 8 * len(request)
				if got, err := ask(t.Context(), conn, request, size); err != nil || !bytes.Equal(got, bytes.Repeat(request, 8)) {
					t.Errorf("got %d bytes for %d, and error %v", len(got), size, err)
				}
				if len(request) < 100 {
					continue
				}
				got, err := ask(t.Context(), conn, request, size-1)
				if large, _ := errors.AsType[*TooLargeError](err); large == nil || large.Bytes != size || len(got) > 0 {
					t.Errorf("got %d bytes of a refused %d, and error %v", len(got), size, err)
				}
				ctx, cancel := context.WithCancel(t.Context())
				var reply gathered
				_ = conn.Do(ctx, Call{Method: "/a.B/C", Request: raw(request), Reply: &reply, MaxReplyBytes: size, Answering: cancel})
				reply.Reset() // which races with any later Take
			}
		})
	}
	callers.Wait()
}

func TestACancelledCallEndsAtTheServer(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan struct{})
	conn, _ := serve(t, func(ctx context.Context, _ []byte) ([]byte, error) {
		defer close(ended)
		cancel()
		<-ctx.Done()
		return nil, nil
	})
	if _, err := ask(ctx, conn, nil, 0); status.Code(err) != codes.Canceled {
		t.Errorf("got %v", err)
	}
	<-ended
}

func TestTheServersStatusIsKept(t *testing.T) {
	want := status.Error(codes.InvalidArgument, "100% wrong: é")
	conn, _ := serve(t, func(context.Context, []byte) ([]byte, error) { return nil, want })
	if _, err := ask(t.Context(), conn, nil, 0); !errors.Is(err, want) || conn.Spent() {
		t.Errorf("got %v", err)
	}
}

func TestASpentConnectionFinishesItsCallsAndCloses(t *testing.T) {
	for _, outOfIDs := range []bool{false, true} {
		began, release, outcome := make(chan struct{}), make(chan struct{}), make(chan error)
		conn, server := serve(t, func(context.Context, []byte) ([]byte, error) { close(began); <-release; return nil, nil })
		if outOfIDs {
			conn.update(func() { conn.mu.nextID = lastStreamID + 1 })
		}
		go func() { _, err := ask(t.Context(), conn, nil, 0); outcome <- err }()
		if <-began; !outOfIDs {
			go server.GracefulStop()
		}
		for !conn.Spent() {
			time.Sleep(time.Millisecond)
		}
		close(release)
		if err := <-outcome; err != nil {
			t.Error(err)
		}
		<-conn.life.Done()
	}
}

// script answers the first call with the frames that reply writes, and is then silent.
func script(t *testing.T, reply func(f *http2.Framer, headers func(last bool, name, value string))) *Conn {
	listener := bufconn.Listen(4) // so that frames' headers come in pieces
	go func() {
		conn, _ := listener.Accept()
		f := http2.NewFramer(conn, nil)
		go func() { _, _ = io.Copy(io.Discard, conn); _ = conn.Close() }()
		_ = f.WriteSettings()
		time.Sleep(time.Millisecond)
		reply(f, func(last bool, name, value string) {
			var block bytes.Buffer
			_ = hpack.NewEncoder(&block).WriteField(hpack.HeaderField{Name: name, Value: value})
			_ = f.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: last})
		})
	}()
	return open(t, listener.DialContext)
}

func TestOnlyOneWholeMessageWithAGoodStatusIsAReply(t *testing.T) {
	const whole = "\x00\x00\x00\x00\x03abc"
	for name, c := range map[string]struct {
		frames []string
		ending string
		want   codes.Code
	}{
		"in pieces":        {[]string{whole[:2], whole[2:6], "", whole[6:]}, "0", codes.OK},
		"none":             {nil, "0", codes.Internal},
		"cut short":        {[]string{whole[:7]}, "0", codes.Internal},
		"two":              {[]string{whole, whole}, "0", codes.Internal},
		"then an error":    {[]string{whole}, "10", codes.Aborted},
		"then a reset":     {[]string{whole}, "reset", codes.Unavailable},
		"buffers are full": {nil, "calm", codes.ResourceExhausted},
		"then silence":     {[]string{whole}, "", codes.Unavailable},
	} {
		synctest.Test(t, func(t *testing.T) {
			conn := script(t, func(f *http2.Framer, headers func(bool, string, string)) {
				headers(false, ":status", "200")
				for i, data := range c.frames {
					_ = f.WriteDataPadded(1, false, []byte(data), [][]byte{nil, {0, 0}}[i%2])
				}
				if code, ok := map[string]http2.ErrCode{"reset": http2.ErrCodeNo, "calm": http2.ErrCodeEnhanceYourCalm}[c.ending]; ok {
					_ = f.WriteRSTStream(1, code)
				} else if c.ending != "" {
					headers(true, "grpc-status", c.ending)
				}
			})
			got, err := ask(t.Context(), conn, nil, 3)
			if status.Code(err) != c.want || err == nil && string(got) != "abc" || conn.Spent() != (c.ending == "") {
				t.Errorf("%s: got %q, and error %v", name, got, err)
			}
		})
	}
}
