package tikv

import (
	"context"
	"net"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tikv/pd/client/pkg/utils/grpcutil"
)

// attemptsInAMinute connects as the placement client does, and returns when each attempt began and how long it was given.
func attemptsInAMinute(t *testing.T, fail func(context.Context) (net.Conn, error)) (began []time.Time, limits []time.Duration) {
	var mu sync.Mutex
	redial := &redialer{dial: func(ctx context.Context, _ string) (net.Conn, error) {
		deadline, _ := ctx.Deadline()
		mu.Lock()
		began, limits = append(began, time.Now()), append(limits, time.Until(deadline))
		mu.Unlock()
		return fail(ctx)
	}}
	const url = "http://127.0.0.1:2379"
	conn, err := grpcutil.GetClientConn(t.Context(), url, nil, redial.option())
	if err != nil {
		t.Fatal(err)
	}
	var conns sync.Map
	conns.Store(url, conn)
	redial.conns.Store(&conns)
	time.Sleep(time.Minute)
	_ = conn.Close()
	time.Sleep(time.Minute)
	mu.Lock()
	defer mu.Unlock()
	return began, limits
}

func TestAPlacementServerThatIsDownIsDialledAtAnEvenPace(t *testing.T) {
	for name, fail := range map[string]func(context.Context) (net.Conn, error){
		"refused": func(context.Context) (net.Conn, error) { return nil, syscall.ECONNREFUSED },
		"closed by a proxy": func(context.Context) (net.Conn, error) {
			near, far := net.Pipe()
			return near, far.Close()
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				began, _ := attemptsInAMinute(t, fail)
				if want := int(time.Minute / redialAfter); len(began) < want || len(began) > want+1 {
					t.Errorf("%d attempts, want one every %v", len(began), redialAfter)
				}
			})
		})
	}
}

func TestASlowPlacementServerGetsLongerToConnect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, limits := attemptsInAMinute(t, func(ctx context.Context) (net.Conn, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		})
		if first, last := limits[0], limits[len(limits)-1]; last < 2*first {
			t.Errorf("the first attempt had %v, and the last %v", first, last)
		}
	})
}
