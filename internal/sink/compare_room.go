package sink

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/internal/base/wait"
)

const (
	concurrentComparisons = 2
	// endingPatience is how long a comparison that was given up may take to free its memory.
	endingPatience = 10 * time.Second
)

var errNoRoomToCompare = status.Error(codes.ResourceExhausted,
	"a comparison needs the memory of one part of a sink, and no process has that to spare; pause a sink, raise --memory-limit, or add a process with --sinks=only")

// comparisons lends each the memory of a part that the process is not running.
type comparisons struct {
	mu sync.Mutex
	// room is how many more parts the process could run.
	room    int
	running []*comparison
}

// comparison keeps its memory until it returns, which a call to a file system may never do.
type comparison struct {
	cancel context.CancelCauseFunc
	// givenUp is when its context ended, if it has.
	givenUp time.Time
	// audit says that it begins only beside other audits, and gives way to a comparison that needs its memory.
	audit bool
}

// begin waits for other comparisons, but not for sinks, nor for hung ones. Its context ends if a sink needs the memory back.
func (c *comparisons) begin(ctx context.Context) (_ context.Context, end func(), _ error) {
	return c.enter(ctx, new(comparison))
}

func (c *comparisons) beginAudit(ctx context.Context) (_ context.Context, end func(), _ error) {
	return c.enter(ctx, &comparison{audit: true})
}

func (c *comparisons) enter(ctx context.Context, next *comparison) (_ context.Context, end func(), _ error) {
	ctx, next.cancel = context.WithCancelCause(ctx)
	for !c.admit(next) {
		if !wait.Sleep(ctx, reviewInterval) {
			return nil, nil, context.Cause(ctx)
		}
	}
	context.AfterFunc(ctx, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		next.givenUp = time.Now()
	})
	return ctx, func() {
		next.cancel(nil)
		c.mu.Lock()
		defer c.mu.Unlock()
		c.running = slices.DeleteFunc(c.running, func(other *comparison) bool { return other == next })
	}, nil
}

func (c *comparisons) admit(next *comparison) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	var verifying, hung int
	for _, other := range c.running {
		switch {
		case other.givenUp.IsZero() && !other.audit:
			verifying++
		case !other.givenUp.IsZero() && time.Since(other.givenUp) > endingPatience:
			hung++
		}
	}
	if c.room <= hung {
		next.cancel(errNoRoomToCompare)
	}
	fits := len(c.running) < c.room && verifying < concurrentComparisons && (!next.audit || verifying == 0)
	for _, other := range c.running {
		if other.audit && !next.audit && !fits {
			other.cancel(errors.New("it has given way to `verify`"))
		}
	}
	if fits {
		c.running = append(c.running, next)
	}
	return fits
}

func (c *comparisons) setRoom(parts int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.room = max(parts, 0)
	for _, late := range c.running[min(c.room, len(c.running)):] {
		late.cancel(errNoRoomToCompare)
	}
}
