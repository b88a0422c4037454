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
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/peer"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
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
		guard, _, stream := newQueueingStream(ctx, 0)
		err := stream.serve(guard, func(stream grpc.ServerStream) error {
			if reset {
				defer cancel()
			}
			return stream.SendMsg(large)
		})
		if err != nil || guard.others.used() == 0 != reset {
			t.Errorf("reset %t: once its handler has returned, it holds %d bytes: %v", reset, guard.others.used(), err)
		}
		// What comes back late must not be taken off another stream's account.
		if stream.queued.Free(); guard.others.used() != 0 || len(guard.others.holders) > 0 {
			t.Errorf("reset %t: in the end %d bytes are held, by %d calls", reset, guard.others.used(), len(guard.others.holders))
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
			conn.movedAt.set() // Another stream moves.
			if stalled := stream.queued[0].(*piece).of.call.stalledLocked(maxPatience, new(call)); stalled != c.stalled {
				t.Errorf("when %s, stalled is %t", name, stalled)
			}
		})
	}
}

// A connection carries stalled streams beside a healthy one, which keeps it moving.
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
	for range guard.others.limit.Load() / messageBytes * 3 / 4 {
		if _, err := relay.Subscribe(t.Context(), new(fairfeedv1.SubscribeRequest)); err != nil {
			t.Fatal(err)
		}
	}
	for guard.others.wanted() == 0 && wait.Sleep(ctx, time.Millisecond) {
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
	if guard.others.used() != 0 {
		t.Error("some of the budget is lost")
	}
}
