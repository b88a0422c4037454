package headroom

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/wait"
)

const (
	// echoPatience is how long a node may take to answer before another is chosen.
	echoPatience = time.Second
	// The shortest round trip is forgotten by a millisecond a minute, in case the route has changed.
	forgetShortest = time.Minute / time.Millisecond
)

// Echo returns a call that only goes to some storage node and back, for use until ctx ends.
type Echo func(ctx context.Context) (call func(context.Context) error, _ error)

// echoes senses a queue on the puller's link, in either direction, by how much longer than their
// shortest the round trips to a few nodes take. It is 0 for a node that is not being timed.
type echoes [3]atomic.Int64

// delay returns the least, which neither a slow node nor a passing burst can raise.
func (e *echoes) delay() time.Duration {
	var least time.Duration
	for i := range e {
		if delay := time.Duration(e[i].Load()); least == 0 || delay != 0 && delay < least {
			least = delay
		}
	}
	return least
}

// timeEchoes keeps delay up to date until ctx ends.
func timeEchoes(ctx context.Context, echo Echo, delay *atomic.Int64) {
	for {
		timeOneNode(ctx, echo, delay)
		delay.Store(0)
		if !wait.Sleep(ctx, echoPatience) {
			return
		}
	}
}

func timeOneNode(ctx context.Context, echo Echo, delay *atomic.Int64) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	call, err := echo(ctx)
	if err != nil {
		return
	}
	for shortest := time.Duration(math.MaxInt64 / 2); wait.Sleep(ctx, step/2); {
		limited, cancel := context.WithTimeout(ctx, echoPatience)
		began := time.Now()
		err := call(limited)
		took := time.Since(began)
		cancel()
		if err != nil {
			return
		}
		shortest = min(shortest+step/2/forgetShortest, took)
		delay.Store(int64(took-shortest) + 1)
	}
}
