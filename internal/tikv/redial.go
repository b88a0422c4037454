package tikv

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
)

// redialAfter is the pause between attempts to reach a placement server that turns them down.
const redialAfter = 200 * time.Millisecond

// redialer connects to the placement servers again as soon as they are back. Their client
// overrides Reconnect with a back-off of up to three seconds, and nothing can be read meanwhile.
type redialer struct {
	dial func(ctx context.Context, address string) (net.Conn, error)
	// conns is the client's own map, whose values are connections. It is nil while the client is being made.
	conns atomic.Pointer[sync.Map]
}

func (r *redialer) option() grpc.DialOption {
	return grpc.WithContextDialer(func(attempt context.Context, address string) (net.Conn, error) {
		context.AfterFunc(attempt, func() {
			// The back-off is also the next attempt's time limit, so it must grow after one that ran out of time.
			if deadline, _ := attempt.Deadline(); time.Until(deadline) > redialAfter {
				time.AfterFunc(redialAfter, func() { r.endBackoff(address) })
			}
		})
		return r.dial(attempt, address)
	})
}

func (r *redialer) endBackoff(address string) {
	conns := r.conns.Load()
	if conns == nil {
		return
	}
	for _, value := range conns.Range {
		if conn, ok := value.(*grpc.ClientConn); ok && conn.Target() == address {
			conn.ResetConnectBackoff()
		}
	}
}
