package memory

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/budget"
	"github.com/fairfeed/fairfeed/internal/base/wait"
)

func TestASlowReaderThatComesBackIsGivenTimeForALargeRow(t *testing.T) {
	t.Parallel()
	guard, dial := start(t, heapBytes)
	guard.wanted.Add(1) // Memory is always short.
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for {
		stream, err := dial().Subscribe(ctx, &fairfeedv1.SubscribeRequest{Name: "slow"})
		if err == nil {
			_, err = stream.Recv()
			wait.Sleep(ctx, maxPatience*3/2)
		}
		if err = readAll(stream, err); err == nil {
			return
		} else if status.Code(err) != codes.Unavailable {
			t.Fatalf("it never got past its pause: %v", err)
		}
	}
}

// connect returns the stream of a new connection, whose consumer has earned so much patience.
func connect(ctx context.Context, guard *Guard, earned time.Duration) (*conn, *queueingStream) {
	pipe, _ := net.Pipe()
	c := guard.enrol(slowConn{Conn: pipe})
	guard.mu.Lock()
	guard.evicted[seat{name: "s"}] = eviction{time.Now(), earned}
	guard.mu.Unlock()
	c.recognize(&fairfeedv1.SubscribeRequest{Name: "s"})
	return c, &queueingStream{ctx: peer.NewContext(ctx, &peer.Peer{LocalAddr: c.LocalAddr()})}
}

// deliver claims so many bytes for each of count large messages, which are read after a pause.
func (s *queueingStream) deliver(guard *Guard, count, claimBytes int, pause time.Duration) error {
	return s.serve(guard, func(stream grpc.ServerStream) (err error) {
		claim := budget.NewClaim(stream.Context())
		defer claim.Release()
		for i := 0; i < count && err == nil; i++ {
			select {
			case <-claim.Ask(claimBytes):
			case <-stream.Context().Done():
			}
			if err = stream.Context().Err(); err == nil {
				err = stream.SendMsg(large)
			}
			wait.Sleep(stream.Context(), pause)
			s.queued.Free()
			s.queued = nil
		}
		return err
	})
}

func TestSlowReadersKeepNoLargeRowFromTheOthers(t *testing.T) {
	for name, c := range map[string]struct {
		slowClaim int
		spared    bool
	}{"no claims": {0, true}, "large claims": {4 * messageBytes, true}, "each claim is the whole room": {heapBytes, false}} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			guard, _, _ := newQueueingStream(ctx, 0)
			guard.heap.footprint = func() footprint { return footprint{} }
			go guard.Run(ctx)
			ended := make(chan error, 20)
			for range cap(ended) {
				_, slow := connect(ctx, guard, maxEarnedPatience)
				go func() { ended <- slow.deliver(guard, 100, c.slowClaim, 10*time.Second) }()
			}
			time.Sleep(5 * time.Second)
			soon, giveUp := context.WithTimeout(ctx, 20*time.Second)
			defer giveUp()
			_, healthy := connect(soon, guard, 0)
			if err := healthy.deliver(guard, 10, messageBytes, time.Millisecond); err != nil {
				t.Errorf("%s: the healthy reader got %v", name, err)
			}
			if c.spared && len(ended) > 0 {
				t.Errorf("%s: a slow reader got %v", name, <-ended)
			}
		})
	}
}

func TestAReaderThatCameBackGetsItsTurnAndIsSlowNoMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		guard, _, _ := newQueueingStream(ctx, 0)
		guard.heap.footprint = func() footprint { return footprint{} }
		go guard.Run(ctx)
		for i := range 4 { // The room is never near empty.
			_, busy := connect(ctx, guard, 0)
			go func() {
				_ = busy.serve(guard, func(stream grpc.ServerStream) error {
					claim := budget.NewClaim(stream.Context())
					defer claim.Release()
					for wait.Sleep(ctx, time.Duration(71+i)*time.Millisecond) {
						claim.Ask(2 * messageBytes)
					}
					return nil
				})
			}()
		}
		time.Sleep(time.Second)
		c, returned := connect(ctx, guard, 2*firstEarnedPatience)
		if err := returned.deliver(guard, probationMessages, heapBytes, 0); err != nil || c.slow() {
			t.Errorf("it got %v, and slow is %t", err, c.slow())
		}
	})
}

func TestReadersOnSlowLinksKeepNoLargeRowFromTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		guard, _, _ := newQueueingStream(ctx, 0)
		guard.heap.footprint = func() footprint { return footprint{} }
		for range 20 { // The guard does not run, so they are never taken to have stalled.
			_, slow := connect(ctx, guard, 0)
			go func() { _ = slow.deliver(guard, 100, 0, 10*time.Second) }()
		}
		time.Sleep(45 * time.Second)
		soon, giveUp := context.WithTimeout(ctx, time.Second)
		defer giveUp()
		_, healthy := connect(soon, guard, 0)
		if err := healthy.deliver(guard, 10, messageBytes, time.Millisecond); err != nil {
			t.Error(err)
		}
	})
}

func TestAGoConsumerEarnsPatienceOnlyForItsLink(t *testing.T) {
	for _, slowLink := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			guard, _, _ := newQueueingStream(t.Context(), 0)
			guard.wanted.Add(1) // Memory is always short.
			go guard.Run(t.Context())
			delivered := false
			for try := 0; try < 5 && !delivered; try++ {
				pipe, _ := net.Pipe()
				c := guard.enrol(slowConn{pipe, 3 * maxPatience})
				c.recognize(&pullerv1.ReadRequest{Leg: &pullerv1.Leg{Reader: &pullerv1.Reader{Name: "s", Session: 1}}})
				if _, err := c.take(t.Context(), messageBytes, heapBytes); err != nil {
					t.Fatal(err)
				}
				if slowLink {
					_, _ = c.Write(make([]byte, writeStep))
				} else {
					time.Sleep(3 * maxPatience)
				}
				delivered = c.open.Err() == nil
				_ = c.Close()
			}
			if delivered != slowLink {
				t.Errorf("slow link %t: delivered is %t", slowLink, delivered)
			}
		})
	}
}

func TestReadersOnSlowLinksGetMoreThanHalfWhileNobodyElseNeedsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		guard, _, _ := newQueueingStream(ctx, 0)
		guard.heap.footprint = func() footprint { return footprint{} }
		var slow []*conn
		for range 20 {
			c, stream := connect(ctx, guard, 0)
			slow = append(slow, c)
			go func() { _ = stream.deliver(guard, 100, 0, 10*time.Second) }()
		}
		wantOverHalf := func(want bool) {
			t.Helper()
			time.Sleep(45 * time.Second)
			synctest.Wait()
			var held int64
			for _, c := range slow {
				c.mu.Lock()
				held += c.held
				c.mu.Unlock()
			}
			if held > guard.transitBytes/2 != want {
				t.Errorf("they hold %d of %d bytes", held, guard.transitBytes)
			}
		}
		wantOverHalf(true)
		_, healthy := connect(ctx, guard, 0)
		if err := healthy.deliver(guard, 1, messageBytes, time.Millisecond); err != nil {
			t.Fatal(err)
		}
		wantOverHalf(false)
		wantOverHalf(true)
	})
}

func TestAReaderThatWasClosedOnceDoesNotWaitWithTheSlowOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		guard, _, _ := newQueueingStream(ctx, 0)
		guard.heap.footprint = func() footprint { return footprint{} }
		for range 20 {
			_, slow := connect(ctx, guard, maxEarnedPatience)
			go func() { _ = slow.deliver(guard, 100, 0, 10*time.Second) }()
		}
		time.Sleep(5 * time.Second)
		soon, giveUp := context.WithTimeout(ctx, time.Second)
		defer giveUp()
		_, returned := connect(soon, guard, firstEarnedPatience)
		if err := returned.deliver(guard, 10, messageBytes, time.Millisecond); err != nil {
			t.Error(err)
		}
	})
}
