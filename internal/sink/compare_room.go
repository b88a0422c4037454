package sink

import (
	"context"
	"slices"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/internal/base/wait"
)

const concurrentComparisons = 2

var errNoRoomToCompare = status.Error(codes.ResourceExhausted,
	"a comparison needs the memory of one part of a sink, and no process has that to spare; pause a sink, raise --memory-limit, or add a process with --sinks=only")

// comparisons lends each the memory of a part that the process is not running.
type comparisons struct {
	mu sync.Mutex
	// room is how many more parts the process could run.
	room    int
	running []*context.CancelCauseFunc
}

// begin waits for other comparisons, but not for sinks. Its context ends if a sink needs the memory back.
func (c *comparisons) begin(ctx context.Context) (_ context.Context, end func(), _ error) {
	ctx, cancel := context.WithCancelCause(ctx)
	for !c.admit(&cancel) {
		if !wait.Sleep(ctx, reviewInterval) {
			return nil, nil, context.Cause(ctx)
		}
	}
	return ctx, func() {
		cancel(nil)
		c.mu.Lock()
		defer c.mu.Unlock()
		c.running = slices.DeleteFunc(c.running, func(other *context.CancelCauseFunc) bool { return other == &cancel })
	}, nil
}

func (c *comparisons) admit(cancel *context.CancelCauseFunc) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.room == 0 {
		(*cancel)(errNoRoomToCompare)
	}
	fits := len(c.running) < min(c.room, concurrentComparisons)
	if fits {
		c.running = append(c.running, cancel)
	}
	return fits
}

func (c *comparisons) setRoom(parts int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.room = max(parts, 0)
	for _, cancel := range c.running[min(c.room, len(c.running)):] {
		(*cancel)(errNoRoomToCompare)
	}
}
