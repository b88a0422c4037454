package memory

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/budget"
	"github.com/fairfeed/fairfeed/internal/base/wait"
)

// withGuard runs one in a bubble. Its rooms are those of a puller of 256 MiB.
func withGuard(t *testing.T, test func(context.Context, *testing.T, *Guard)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		guard := New(Config{HeapBytes: heapBytes, Logger: slog.New(slog.DiscardHandler)})
		guard.heap.footprint, guard.heap.measured = func() footprint { return footprint{} }, 24<<20
		go func() {
			for guard.reviewRooms(); wait.Sleep(ctx, reviewInterval); {
				guard.reviewRooms()
			}
		}()
		synctest.Wait()
		test(ctx, t, guard)
	})
}

func connect(ctx context.Context, guard *Guard) (*conn, *queueingStream) {
	pipe, _ := net.Pipe()
	c := guard.enrol(slowConn{Conn: pipe})
	return c, &queueingStream{ctx: peer.NewContext(ctx, &peer.Peer{LocalAddr: c.LocalAddr()})}
}

func (r *room) used() int64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.inTurn + r.reserved
}

func (r *room) wanted() int64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	_, bytes := r.demandLocked()
	return bytes
}

// awaitEmpty waits for ever if any of the room is lost.
func (r *room) awaitEmpty() {
	for r.used() != 0 {
		time.Sleep(time.Millisecond)
	}
}

// reader is a plain consumer of equal rows. It pauses before each, and then takes it steadily.
type reader struct {
	name               string
	rowBytes           int
	pause, takes, each time.Duration
	// unclaimed has its rows come without a claim, as a transaction's do.
	unclaimed bool
}

// read opens one stream, and returns the most by which any of so many rows was late.
func (r reader) read(ctx context.Context, guard *Guard, rows int) (lag time.Duration, _ error) {
	conn, stream := connect(ctx, guard)
	err := stream.serve(guard, func(stream grpc.ServerStream) error {
		ctx, call, began := stream.Context(), stream.(rationedStream).call, time.Now()
		call.recognize(&fairfeedv1.SubscribeRequest{Name: r.name})
		for i := 0; i < rows && wait.Sleep(ctx, time.Duration(i)*r.each-time.Since(began)); i++ {
			claim := budget.NewClaim(ctx)
			if !r.unclaimed {
				select {
				case <-claim.Ask(r.rowBytes):
				case <-ctx.Done():
				}
			}
			copied, err := call.claimCopy(r.rowBytes)
			if claim.Release(); err != nil {
				return err
			}
			wait.Sleep(ctx, r.pause)
			for left := r.takes; left > 0 && wait.Sleep(ctx, min(left, minPatience/2)); left -= minPatience / 2 {
				conn.movedAt.set()
				call.moved()
			}
			copied.giveBack()
			lag = max(lag, time.Since(began)-time.Duration(i)*r.each)
		}
		return ctx.Err()
	})
	return lag, err
}

// crowd counts the streams that are ended.
func (r reader) crowd(ctx context.Context, guard *Guard, count int) (ended *atomic.Int32) {
	ended = new(atomic.Int32)
	for range count {
		go func() {
			for ctx.Err() == nil {
				if _, err := r.read(ctx, guard, 1<<30); errors.Is(err, errCrowded) {
					ended.Add(1)
					wait.Sleep(ctx, time.Second)
				}
			}
		}()
	}
	return ended
}

func TestSlowReadersHoldUpNoQuickOne(t *testing.T) {
	for name, c := range map[string]struct {
		slow  reader
		count int
	}{
		"large rows on narrow links":  {reader{rowBytes: 5e6, takes: 2500 * time.Millisecond}, 12},
		"large rows on middling ones": {reader{rowBytes: 5e6, takes: 420 * time.Millisecond}, 12},
		"many with smaller rows":      {reader{rowBytes: 400e3, takes: 2 * time.Second}, 200},
		"rows without claims":         {reader{rowBytes: 2e6, takes: 10 * time.Second, unclaimed: true}, 20},
		"rows that fill the room":     {reader{rowBytes: heapBytes, takes: 10 * time.Second}, 3},
	} {
		for _, rowBytes := range []int{600e3, 2e6} {
			withGuard(t, func(ctx context.Context, t *testing.T, guard *Guard) {
				ended := c.slow.crowd(ctx, guard, c.count)
				time.Sleep(21 * time.Second)
				quick := reader{rowBytes: rowBytes, takes: 5 * time.Millisecond, each: time.Second / 2}
				if lag, err := quick.read(ctx, guard, 60); err != nil || lag > time.Second+quick.takes || ended.Load() > 0 {
					t.Errorf("beside %s, a reader of %d bytes lagged by %v, and %d were ended: %v", name, rowBytes, lag, ended.Load(), err)
				}
			})
		}
	}
}

func TestCurrentReadersOnSlowLinksKeepUpBesideAQuickOne(t *testing.T) {
	withGuard(t, func(ctx context.Context, t *testing.T, guard *Guard) {
		reader{rowBytes: 1e6, takes: time.Millisecond, each: time.Second}.crowd(ctx, guard, 1)
		current := reader{rowBytes: 5e6, takes: 1250 * time.Millisecond, each: 4 * time.Second}
		current.crowd(ctx, guard, 11)
		if lag, err := current.read(ctx, guard, 30); err != nil || lag > 5*time.Second {
			t.Errorf("one lagged by %v: %v", lag, err)
		}
	})
}

func TestAnOrdinaryMessageDoesNotWaitBehindACrowdThatHasJustCome(t *testing.T) {
	withGuard(t, func(ctx context.Context, t *testing.T, guard *Guard) {
		reader{rowBytes: 2e6, takes: time.Minute}.crowd(ctx, guard, 50)
		synctest.Wait()
		if lag, err := (reader{rowBytes: 256 << 10}).read(ctx, guard, 100); err != nil || lag > 0 {
			t.Errorf("it waited for %v: %v", lag, err)
		}
	})
}

func TestQuickReadersDoNotPassALargeRowForEver(t *testing.T) {
	for _, unclaimed := range []bool{true, false} {
		withGuard(t, func(ctx context.Context, t *testing.T, guard *Guard) {
			for i := range 8 { // The room is never near empty.
				reader{rowBytes: 4e6 >> i, takes: time.Duration(71+i) * time.Millisecond}.crowd(ctx, guard, 4)
			}
			time.Sleep(time.Second)
			if lag, err := (reader{rowBytes: heapBytes, takes: time.Second, unclaimed: unclaimed}).read(ctx, guard, 3); err != nil || lag > time.Minute {
				t.Errorf("it took %v: %v", lag, err)
			}
		})
	}
}

// Each has a claim for a small message, which brings a checkpoint, and that a large transaction.
func TestCallsThatFillTheRoomAndWaitToSendAllGetThrough(t *testing.T) {
	withGuard(t, func(ctx context.Context, t *testing.T, guard *Guard) {
		outcomes := make(chan error, 4)
		for range cap(outcomes) {
			_, stream := connect(ctx, guard)
			go func() {
				outcomes <- stream.serve(guard, func(stream grpc.ServerStream) error {
					claim := budget.NewClaim(stream.Context())
					defer claim.Release()
					<-claim.Ask(3 << 20)
					time.Sleep(time.Millisecond)
					copied, err := stream.(rationedStream).call.claimCopy(10 << 20)
					if err == nil {
						copied.giveBack()
					}
					return err
				})
			}()
		}
		for range cap(outcomes) {
			if err := <-outcomes; err != nil {
				t.Error(err)
			}
		}
	})
}

func TestAHandlerCanTellThatItsSendWaitsForMemory(t *testing.T) {
	withGuard(t, func(ctx context.Context, t *testing.T, guard *Guard) {
		reader{rowBytes: heapBytes, takes: 2 * time.Second}.crowd(ctx, guard, 1)
		synctest.Wait()
		_, stream := connect(ctx, guard)
		_ = stream.serve(guard, func(stream grpc.ServerStream) error {
			var during atomic.Bool
			waits := budget.WaitsOf(stream.Context())
			time.AfterFunc(time.Second, func() { during.Store(waits.Any()) })
			if err := stream.SendMsg(&fairfeedv1.Heartbeat{WaitingFor: strings.Repeat("x", 10<<20)}); err != nil || !during.Load() || waits.Any() {
				t.Errorf("it was said to wait: %t, and still is: %t; %v", during.Load(), waits.Any(), err)
			}
			return nil
		})
	})
}
