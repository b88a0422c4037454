package duplex

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"
)

const testLimit = 4 << 20

type rawCodec struct{}

func (rawCodec) Name() string                  { return "proto" }
func (rawCodec) Marshal(v any) ([]byte, error) { return v.([]byte), nil }

func (rawCodec) Unmarshal(data []byte, v any) error {
	*v.(*[]byte) = bytes.Clone(data)
	return nil
}

// wire counts the reads that bring something, and can lose all that is written.
type wire struct {
	net.Conn
	reads atomic.Int64
	cut   atomic.Bool
}

func (w *wire) Read(p []byte) (int, error) {
	n, err := w.Conn.Read(p)
	w.reads.Add(int64(min(n, 1)))
	return n, err
}

func (w *wire) Write(p []byte) (int, error) {
	if w.cut.Load() {
		return len(p), nil
	}
	return w.Conn.Write(p)
}

// lateAcks holds an acknowledgement of settings until there is something else to write, as TiKV's gRPC does.
type lateAcks struct {
	net.Conn
	held []byte
}

func (c *lateAcks) Write(p []byte) (int, error) {
	const settingsAck = "\x00\x00\x00\x04\x01\x00\x00\x00\x00"
	if c.held = append(c.held, p...); string(p) == settingsAck {
		return len(p), nil
	}
	_, err := c.Conn.Write(c.held)
	c.held = nil
	return len(p), err
}

type lateListener struct{ net.Listener }

func (l lateListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return &lateAcks{Conn: conn}, err
}

// open calls a real gRPC server, in memory. The caller is on a fake clock.
func open(t *testing.T, pacer *Pacer, handle func(grpc.ServerStream) error, options ...grpc.ServerOption) (*Stream, *wire) {
	s, w := greet(t, pacer, handle, options...)
	if err := s.Send(); err != nil {
		t.Fatal(err)
	}
	return s, w
}

// greet is open, but begins no call.
func greet(t *testing.T, pacer *Pacer, handle func(grpc.ServerStream) error, options ...grpc.ServerOption) (*Stream, *wire) {
	listener := bufconn.Listen(4 * windowBytes)
	var accepts net.Listener = listener
	if pacer.Rest() == 0 { // Go's server, unlike TiKV's, writes nothing when a closed window stops a message.
		accepts = lateListener{listener}
	}
	server := grpc.NewServer(append(options,
		grpc.ForceServerCodec(rawCodec{}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Nanosecond, PermitWithoutStream: true}), // as TiKV
		grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error { return handle(stream) }))...)
	go func() { _ = server.Serve(accepts) }()
	t.Cleanup(func() {
		server.Stop()
		time.Sleep(time.Minute) // for the handler to notice
	})
	conn, err := listener.Dial()
	if err != nil {
		t.Fatal(err)
	}
	w := &wire{Conn: conn}
	s, err := Open(t.Context(), w, Call{Authority: "node", Method: "/test/Feed", Metadata: map[string]string{"features": "all"}, MaxMessageBytes: testLimit, Pacer: pacer})
	if err != nil {
		t.Fatal(err)
	}
	return s, w
}

// restingPacer never adjusts itself.
func restingPacer(rest time.Duration) *Pacer {
	p := &Pacer{adjusted: time.Now().Add(time.Hour)}
	p.rest.Store(int64(rest))
	return p
}

func echo(stream grpc.ServerStream) error {
	for {
		var message []byte
		err := stream.RecvMsg(&message)
		if err == nil {
			err = stream.SendMsg(message)
		}
		if err != nil {
			return err
		}
	}
}

func TestMessagesOfEverySizeComeBackWhole(t *testing.T) {
	for _, rest := range []time.Duration{0, maxRest} {
		synctest.Test(t, func(t *testing.T) {
			s, _ := open(t, restingPacer(rest), echo)
			dice := rand.NewChaCha8([32]byte{})
			messages := [][]byte{{}, make([]byte, frameBytes-prefixBytes), make([]byte, frameBytes-prefixBytes-2), make([]byte, 3*windowBytes)}
			for range 200 {
				messages = append(messages, make([]byte, dice.Uint64()%(1<<(dice.Uint64()%18))))
			}
			for _, message := range messages {
				_, _ = dice.Read(message)
			}
			go func() {
				for _, message := range messages {
					_ = s.Send(message) // Recv has the reason
				}
			}()
			for i, want := range messages {
				got, err := s.Recv()
				if err != nil || !bytes.Equal(got, want) {
					t.Fatalf("message %d of %d bytes came back with %d, error %v", i, len(want), len(got), err)
				}
			}
		})
	}
}

func TestCompressedMessagesAreUnderstood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, _ := open(t, new(Pacer), func(stream grpc.ServerStream) error {
			return errors.Join(grpc.SetSendCompressor(stream.Context(), "gzip"), echo(stream))
		})
		noise := make([]byte, 3*frameBytes)
		_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
		for _, want := range [][]byte{[]byte("row"), noise, bytes.Repeat([]byte("row"), 10_000), noise[:100]} {
			sendErr := s.Send(want)
			got, err := s.Recv()
			if sendErr != nil || err != nil || !bytes.Equal(got, want) {
				t.Fatalf("%d bytes came back as %d, errors %v and %v", len(want), len(got), sendErr, err)
			}
		}
	})
}

func TestTheCallsEndIsReported(t *testing.T) {
	for name, test := range map[string]struct {
		handle func(grpc.ServerStream) error
		want   error
	}{
		"well":      {func(grpc.ServerStream) error { return nil }, io.EOF},
		"refused":   {func(grpc.ServerStream) error { return status.Error(codes.Aborted, "100% ün") }, status.Error(codes.Aborted, "100% ün")},
		"too large": {func(s grpc.ServerStream) error { return s.SendMsg(make([]byte, testLimit+1)) }, status.Error(codes.ResourceExhausted, "a message is over the limit of 4194304 bytes")},
		"too large once decompressed": {func(s grpc.ServerStream) error {
			return errors.Join(grpc.SetSendCompressor(s.Context(), "gzip"), s.SendMsg(make([]byte, testLimit+1)))
		}, status.Error(codes.ResourceExhausted, "a message is over the limit of 4194304 bytes")},
		"with its method and metadata": {func(s grpc.ServerStream) error {
			method, _ := grpc.MethodFromServerStream(s)
			return status.Error(codes.NotFound, method+metadata.ValueFromIncomingContext(s.Context(), "features")[0])
		}, status.Error(codes.NotFound, "/test/Feedall")},
	} {
		synctest.Test(t, func(t *testing.T) {
			s, _ := open(t, new(Pacer), test.handle)
			_, err := s.Recv()
			if !errors.Is(err, test.want) {
				t.Errorf("%s: got error %v", name, err)
			}
		})
	}
}

func TestAQuietServerIsKeptUntilItStopsAnsweringPings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, w := open(t, new(Pacer), echo)
		began := time.Now()
		time.AfterFunc(time.Minute, func() { w.cut.Store(true) })
		_, err := s.Recv()
		if !errors.Is(err, errUnanswered) || time.Since(began) < time.Minute {
			t.Fatalf("got error %v after %v", err, time.Since(began))
		}
	})
}

func TestAnIdleServerIsToldFromOneThatIsCutOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, w := open(t, new(Pacer), echo)
		go func() { _, _ = s.Recv() }()
		for range 100 {
			if time.Sleep(70 * time.Millisecond); s.Unanswered() > 0 {
				t.Fatal("an idle server seems not to answer")
			}
		}
		w.cut.Store(true)
		if time.Sleep(650 * time.Millisecond); s.Unanswered() < 300*time.Millisecond {
			t.Fatalf("a ping has waited for only %v", s.Unanswered())
		}
	})
}

func TestTheServersPingsAreAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, _ := open(t, new(Pacer), func(stream grpc.ServerStream) error {
			time.Sleep(30 * time.Second)
			return stream.SendMsg([]byte("late"))
		}, grpc.KeepaliveParams(keepalive.ServerParameters{Time: 2 * time.Second, Timeout: time.Second}))
		_, err := s.Recv()
		if err != nil {
			t.Fatal(err)
		}
	})
}

func TestAStreamThatIsNotReadForAWhileOutlastsTiKVsKeepalive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, _ := open(t, new(Pacer), func(stream grpc.ServerStream) error {
			time.Sleep(30 * time.Second)
			return stream.SendMsg([]byte("late"))
		}, grpc.KeepaliveParams(keepalive.ServerParameters{Time: 10 * time.Second, Timeout: 3 * time.Second}))
		time.Sleep(20 * time.Second)
		if _, err := s.Recv(); err != nil {
			t.Fatal(err)
		}
	})
}

func TestTheServerGetsNoCallUntilThereIsSomethingToSend(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var calls atomic.Int32
		s, _ := greet(t, new(Pacer), func(stream grpc.ServerStream) error {
			calls.Add(1)
			return echo(stream)
		})
		time.AfterFunc(time.Minute, func() {
			if calls.Load() > 0 {
				t.Error("the server has a call that may never be used")
			}
			_ = s.Send([]byte("first")) // Recv has the reason
		})
		if got, err := s.Recv(); err != nil || string(got) != "first" {
			t.Fatalf("got %q, error %v", got, err)
		}
	})
}

func TestOpenEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, other := net.Pipe()
		go func() { _, _ = io.Copy(io.Discard, other) }()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second/2)
		defer cancel()
		_, err := Open(ctx, conn, Call{Pacer: new(Pacer)})
		if !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("got error %v", err)
		}
	})
}

// trickle sends a message of that size every 8 ms.
func trickle(size int) func(grpc.ServerStream) error {
	return func(stream grpc.ServerStream) (err error) {
		for next := time.Now(); err == nil; next = next.Add(8 * time.Millisecond) {
			time.Sleep(time.Until(next))
			message, _ := next.AppendBinary(make([]byte, 0, size))
			err = stream.SendMsg(message[:size])
		}
		return err
	}
}

func TestPacingTradesABoundedDelayForPackets(t *testing.T) {
	for size, mostReads := range map[int]int64{1000: 400, 4000: 1500, 200_000: 1 << 20} {
		synctest.Test(t, func(t *testing.T) {
			const count = 1000
			s, w := open(t, restingPacer(maxRest), trickle(size))
			var delays []time.Duration
			for range count {
				message, err := s.Recv()
				var due time.Time
				if err != nil || due.UnmarshalBinary(message[:15]) != nil {
					t.Fatalf("got %d bytes, error %v", len(message), err)
				}
				delays = append(delays, time.Since(due))
			}
			if slices.Max(delays) > maxRest || w.reads.Load() > mostReads {
				t.Errorf("%d messages of %d bytes took %d reads, and up to %v", count, size, w.reads.Load(), slices.Max(delays))
			}
		})
	}
}

func TestAnAnswerIsNotHeldBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, _ := open(t, restingPacer(maxRest), func(stream grpc.ServerStream) error {
			go func() { _ = stream.RecvMsg(new([]byte)) }()
			return trickle(1000)(stream)
		})
		var latest atomic.Int64
		go func() {
			for _, err := s.Recv(); err == nil; _, err = s.Recv() {
				latest.Store(time.Now().UnixNano())
			}
		}()
		for time.Sleep(time.Second); time.Since(time.Unix(0, latest.Load())) < maxRest/2; time.Sleep(time.Millisecond) {
			synctest.Wait()
		}
		err := s.Send(nil)
		synctest.Wait()
		if err != nil || latest.Load() != time.Now().UnixNano() {
			t.Fatalf("the stream went on resting, error %v", err)
		}
	})
}

func TestTheRestFollowsThePackets(t *testing.T) {
	var p Pacer
	now := time.Now()
	settle := func(streams float64) time.Duration {
		for range 40 {
			// A stream has a packet every 8 ms, or four in each cycle.
			perSecond := streams / max(p.Rest()/4, 8*time.Millisecond).Seconds()
			now = now.Add(time.Second)
			p.packets.Store(int64(perSecond))
			p.adjust(now)
		}
		return p.Rest().Round(time.Millisecond)
	}
	got := []time.Duration{settle(60), settle(300), settle(5000), settle(100)}
	if want := []time.Duration{0, 80 * time.Millisecond, maxRest, 0}; !slices.Equal(got, want) {
		t.Fatalf("the rests are %v, want %v", got, want)
	}
}
