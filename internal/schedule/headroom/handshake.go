package headroom

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/wait"
)

// Echoes are believed for confirmedFor after a handshake has met their queue. One that has not is made again after handshakeRest.
const confirmedFor, handshakeRest = 3 * time.Second, 2 * step

// confirmQueues puts slow echoes to the test until ctx ends. An echo also waits for the programs at both of its ends,
// which may be short of CPU. A TCP handshake is answered and timed by the kernels alone.
func (g *Governor) confirmQueues(ctx context.Context, handshake func(context.Context) time.Duration) {
	for rest := step / 4; wait.Sleep(ctx, rest); {
		switch trip := g.echoes.least(); {
		case trip.delay <= trip.target():
			rest = step / 4
		case 2*handshake(ctx) > trip.target():
			g.confirmed.Store(new(time.Now()))
			rest = confirmedFor / 3
		default:
			rest = handshakeRest
		}
	}
}

// linkQueue returns the delay of trip, unless no handshake has lately met a queue.
func (g *Governor) linkQueue(trip roundTrip) time.Duration {
	if at := g.confirmed.Load(); at == nil || time.Since(*at) > confirmedFor {
		return 0
	}
	return trip.delay
}

// handshake connects again to another machine that the puller has dialled, and returns how much longer than the
// shortest round trip that took. A puller that has dialled no other machine has no link, and so no queue.
func (s *Sockets) handshake(ctx context.Context) time.Duration {
	s.mu.Lock()
	remote := slices.DeleteFunc(slices.Clone(s.open), func(socket *socket) bool { return socket.dialled == "" || socket.remote.IP.IsLoopback() })
	s.mu.Unlock()
	if len(remote) == 0 {
		return 0
	}
	known, began := remote[rand.N(len(remote))], time.Now()
	conn, err := (&net.Dialer{Timeout: handshakeRest}).DialContext(ctx, "tcp", known.remote.String())
	if err != nil { // a full queue drops packets
		return time.Since(began)
	}
	defer conn.Close()
	var state socketState
	if raw, err := conn.(*net.TCPConn).SyscallConn(); err == nil { //nolint:forcetypeassert // It was dialled as one.
		state, _ = readSocketState(raw)
	}
	return state.roundTrip - s.RoundTrip(known.dialled)
}
