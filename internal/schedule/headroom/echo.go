package headroom

import (
	"cmp"
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/wait"
)

const (
	// Live work is asked to bear a queue of linkTarget and so many round trips, within a bound.
	linkTarget, tripsPerTarget, maxLinkTarget = 3 * time.Millisecond, 8, 25 * time.Millisecond
	// echoPatience is how long a node may take to answer before another is chosen.
	echoPatience = time.Second
	// The shortest round trip is forgotten by a millisecond a minute, in case the route has changed.
	forgetShortest = time.Minute / time.Millisecond
)

// Echo returns a call that only goes to some storage node and back, for use until ctx ends.
type Echo func(ctx context.Context) (call func(context.Context) error, _ error)

// echoes senses a queue on the puller's link, in either direction, by how much longer than their
// shortest the round trips to a few nodes take.
type echoes [3]atomic.Pointer[roundTrip]

type roundTrip struct{ shortest, delay time.Duration }

// least returns the trip with the least delay, which neither a slow node nor a passing burst can raise.
func (e *echoes) least() roundTrip {
	var least *roundTrip
	for i := range e {
		if trip := e[i].Load(); least == nil || trip != nil && trip.delay < least.delay {
			least = trip
		}
	}
	return *cmp.Or(least, new(roundTrip))
}

// target is the delay that live work can bear. TCP sizes a window by the shortest round trip, so on
// a quick network even a short queue starves the connections that need more than an even share.
func (t roundTrip) target() time.Duration {
	return min(linkTarget+tripsPerTarget*t.shortest, maxLinkTarget)
}

// timeEchoes keeps trip up to date until ctx ends. It is nil while no node is being timed.
func timeEchoes(ctx context.Context, echo Echo, trip *atomic.Pointer[roundTrip]) {
	for {
		timeOneNode(ctx, echo, trip)
		trip.Store(nil)
		if !wait.Sleep(ctx, echoPatience) {
			return
		}
	}
}

func timeOneNode(ctx context.Context, echo Echo, trip *atomic.Pointer[roundTrip]) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	call, err := echo(ctx)
	if err != nil {
		return
	}
	var before time.Duration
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
		// Only a queue that both met is standing. A burst of live work, or a late wake-up, delays one.
		trip.Store(&roundTrip{shortest: shortest, delay: max(min(took, before)-shortest, 0)})
		before = took
	}
}
