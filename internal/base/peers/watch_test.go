package peers

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"

	"github.com/fairfeed/fairfeed/internal/base/wait"
)

func TestAWatchdogJudgesACallByWhatArrives(t *testing.T) {
	const patience, transfer = time.Second, time.Minute
	for name, test := range map[string]struct {
		streams     int32
		least, most time.Duration
	}{
		"alone on its connection": {1, transfer, transfer + 2*patience},
		"among other streams":     {2, sharedPatience * patience, (sharedPatience + 1) * patience},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, watchdog, cancel := NewWatchdog(t.Context(), patience)
			defer cancel()
			c := new(conn)
			c.streams.Store(test.streams)
			watch(ctx, c)
			time.Sleep(transfer) // The caller's own work does not count.
			began := time.Now()
			watchdog.Await(func() {
				for going := true; going; going = wait.Sleep(ctx, patience/10) {
					if time.Since(began) < transfer {
						c.arrived.Store(new(time.Now()))
					}
				}
			})
			if took := time.Since(began); took < test.least || took > test.most || !errors.Is(context.Cause(ctx), ErrSilent) {
				t.Errorf("%s, it ended after %s with %v", name, took, context.Cause(ctx))
			}
		})
	}
}

// backlog is a connection on which data never stops coming, so that a puller's ping would never be reached.
type backlog struct{ net.Conn }

func (backlog) Read(p []byte) (int, error) {
	time.Sleep(time.Second)
	return len(p), nil
}

func (backlog) Write(p []byte) (int, error) { return len(p), nil }

func TestAConnectionSpeaksWhileItWorksOffABacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		calls := make(chan time.Time, 100)
		pool := New(grpc.WithUnaryInterceptor(func(context.Context, string, any, any, *grpc.ClientConn, grpc.UnaryInvoker, ...grpc.CallOption) error {
			calls <- time.Now()
			return nil
		}))
		defer pool.Close()
		c, err := pool.take(group{addr: "127.0.0.1:1"})
		if err != nil {
			t.Fatal(err)
		}
		socket, spoke := listenedSocket{backlog{}, c}, time.Now()
		_, _ = socket.Write(nil)
		for range 60 {
			_, _ = socket.Read(make([]byte, transferBytes))
			synctest.Wait()
			if len(calls) > 0 {
				spoke = <-calls
			}
			if time.Since(spoke) >= 10*time.Second {
				t.Fatal("the puller would have dropped it")
			}
		}
	})
}

func TestAUnaryCallWaitsLongerForAPullerThatAnswersPings(t *testing.T) {
	const patience = 3 * time.Second
	for answers, want := range map[bool][2]time.Duration{false: {patience, patience}, true: {3 * patience, sharedPatience * patience}} {
		synctest.Test(t, func(t *testing.T) {
			pool := New(grpc.WithUnaryInterceptor(func(ctx context.Context, method string, _, _ any, _ *grpc.ClientConn, _ grpc.UnaryInvoker, _ ...grpc.CallOption) error {
				if method == "slow" || !answers {
					<-ctx.Done()
				}
				return ctx.Err()
			}))
			defer pool.Close()
			ctx, watchdog, cancel := NewWatchdog(t.Context(), patience)
			defer cancel()
			var err error
			began := time.Now()
			watchdog.AwaitReply(func() { err = pool.Conn("127.0.0.1:1").Invoke(ctx, "slow", nil, nil) })
			if took := time.Since(began); took < want[0] || took > want[1] || !errors.Is(err, ErrSilent) {
				t.Errorf("with answers %t, the call ended after %s with %v", answers, took, err)
			}
		})
	}
}
