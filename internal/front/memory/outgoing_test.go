package memory

import (
	"context"
	"log/slog"
	"net"
	"runtime"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/budget"
	"github.com/fairfeed/fairfeed/internal/base/peers"
	"github.com/fairfeed/fairfeed/internal/base/wait"
)

// queueingStream encodes what it is sent, as gRPC does, and leaves it to the test to free that.
type queueingStream struct {
	grpc.ServerStream
	ctx    context.Context
	queued mem.BufferSlice
}

func (s *queueingStream) Context() context.Context { return s.ctx }

func (s *queueingStream) SendMsg(message any) error {
	pieces, err := codec{}.Marshal(message)
	s.queued = append(s.queued, pieces...)
	return err
}

// slowConn takes a while over each write.
type slowConn struct {
	net.Conn
	delay time.Duration
}

func (c slowConn) Write(p []byte) (int, error) {
	time.Sleep(c.delay)
	return len(p), nil
}

func newQueueingStream(ctx context.Context, writeDelay time.Duration) (*Guard, *conn, *queueingStream) {
	guard := New(Config{HeapBytes: heapBytes, Logger: slog.New(slog.DiscardHandler)})
	pipe, _ := net.Pipe()
	c := guard.enrol(slowConn{pipe, writeDelay})
	return guard, c, &queueingStream{ctx: peer.NewContext(ctx, &peer.Peer{LocalAddr: c.LocalAddr()})}
}

func (s *queueingStream) serve(guard *Guard, handle func(grpc.ServerStream) error) error {
	return guard.rationStream(nil, s, new(grpc.StreamServerInfo), func(_ any, stream grpc.ServerStream) error { return handle(stream) })
}

func TestAStreamThatIsResetGivesBackWhatGRPCNeverFrees(t *testing.T) {
	for _, reset := range []bool{true, false} {
		ctx, cancel := context.WithCancel(t.Context())
		guard, c, stream := newQueueingStream(ctx, 0)
		err := stream.serve(guard, func(stream grpc.ServerStream) error {
			if reset {
				defer cancel()
			}
			return stream.SendMsg(large)
		})
		if err != nil || c.held == 0 != reset {
			t.Errorf("reset %t: once its handler has returned, it holds %d bytes: %v", reset, c.held, err)
		}
		// What comes back late must not be taken off another stream's account.
		other, err := c.take(t.Context(), 1000, 0)
		stream.queued.Free()
		if err != nil || c.held != other || len(c.holders) > 0 {
			t.Errorf("reset %t: in the end %d bytes are held, by %d calls: %v", reset, c.held, len(c.holders), err)
		}
		cancel()
	}
}

func TestOnlyAStreamThatStandsStillOnAFreeLinkHasStalled(t *testing.T) {
	for name, c := range map[string]struct {
		moves, fullLink, stalled bool
	}{"it moves slowly": {moves: true}, "the link is full": {fullLink: true}, "it stands still": {stalled: true}} {
		synctest.Test(t, func(t *testing.T) {
			guard, conn, stream := newQueueingStream(t.Context(), maxPatience/2)
			if err := stream.serve(guard, func(stream grpc.ServerStream) error { return stream.SendMsg(large) }); err != nil {
				t.Fatal(err)
			}
			for _, piece := range stream.queued[:10] {
				if c.fullLink {
					_, _ = conn.Write(make([]byte, writeStep))
				} else {
					time.Sleep(maxPatience / 2)
				}
				if c.moves {
					piece.Free()
				}
			}
			if held := conn.heldByStalledStreams(); held > 0 != c.stalled {
				t.Errorf("when %s, stalled streams hold %d bytes", name, held)
			}
		})
	}
}

func TestAHandlerCanTellThatItsSendWaitsForMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		guard, _, stream := newQueueingStream(t.Context(), 0)
		guard.transit.TryAcquire(guard.transitBytes)
		var during bool
		err := stream.serve(guard, func(stream grpc.ServerStream) error {
			waits := budget.WaitsOf(stream.Context())
			time.AfterFunc(time.Second, func() {
				during = waits.Any()
				guard.transit.Release(guard.transitBytes)
			})
			if err := stream.SendMsg(large); err != nil || !waits.Any() {
				return err
			}
			return status.Error(codes.Internal, "it is still said to wait")
		})
		if err != nil || !during {
			t.Errorf("it was said to wait: %t; %v", during, err)
		}
	})
}

// A relay's connection carries the legs of stalled consumers, beside a healthy one's, which keeps it moving.
func TestStalledStreamsOnABusyConnectionMakeWay(t *testing.T) {
	guard, dial := start(t, heapBytes)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	relay, chatter := dial(), &fairfeedv1.CreateSubscriptionRequest{Spec: &fairfeedv1.SubscriptionSpec{Prefixes: [][]byte{make([]byte, 8<<10)}}}
	go func() {
		for wait.Sleep(ctx, time.Millisecond) {
			_, _ = relay.CreateSubscription(ctx, chatter)
		}
	}()
	for range guard.transitBytes / messageBytes * 3 / 4 {
		if _, err := relay.Subscribe(t.Context(), new(fairfeedv1.SubscribeRequest)); err != nil {
			t.Fatal(err)
		}
	}
	for guard.wanted.Load() == 0 && wait.Sleep(ctx, time.Millisecond) {
	}
	if err := readAll(dial().Subscribe(ctx, new(fairfeedv1.SubscribeRequest))); err != nil {
		t.Errorf("a healthy stream on another connection got: %v", err)
	}
}

// Its consumer may still have rows in hand, and must keep its lease.
func TestAStreamOnAnEvictedConnectionHasNotHungUp(t *testing.T) {
	ctx, reset := context.WithCancel(t.Context())
	defer reset()
	guard, conn, stream := newQueueingStream(ctx, 0)
	_ = stream.serve(guard, func(stream grpc.ServerStream) error {
		guard.evict(conn, "stalled")
		reset() // as gRPC does
		if peers.HungUp(stream.Context()) {
			t.Error("it is taken to have hung up")
		}
		return nil
	})
}

func TestAClosedConnectionLetsGoOfTheMessagesThatGRPCStillHas(t *testing.T) {
	guard, conn, stream := newQueueingStream(t.Context(), 0)
	if err := stream.serve(guard, func(stream grpc.ServerStream) error { return stream.SendMsg(large) }); err != nil {
		t.Fatal(err)
	}
	encoded := weak.Make(&stream.queued[0].ReadOnlyData()[0])
	_ = conn.Close()
	runtime.GC()
	if encoded.Value() != nil {
		t.Error("its budget is free, and its message is still in memory")
	}
	stream.queued.Free()
	if !guard.transit.TryAcquire(guard.transitBytes) {
		t.Error("some of the budget is lost")
	}
}

// shortened encodes itself without its changes.
type shortened struct{ *pullerv1.ReadResponse }

func (m shortened) AppendBinary(dst []byte) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend(dst, &pullerv1.ReadResponse{Rows: uint32(len(m.Changes))})
}

func TestAMessageOfAnySizeMayEncodeItself(t *testing.T) {
	_, dial := startPort(t, heapBytes)
	client := pullerv1.NewPullerClient(dial())
	for _, bytes := range []uint64{10, smallBytes / 2, 10 * smallBytes} {
		stream, err := client.Read(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		_ = stream.Send(&pullerv1.ReadRequest{MinPageTs: bytes, Remembers: true}) // Recv has the reason for any failure
		if got, err := stream.Recv(); len(got.GetChanges()) > 0 || uint64(got.GetRows()) != bytes {
			t.Errorf("of %d bytes, %d came, as %d rows: %v", bytes, len(got.GetChanges()), got.GetRows(), err)
		}
	}
}
