package backfill

import (
	"context"
	"sync"
	"time"
)

const (
	// While crowdOfRegistrations wait, only yieldingReads of history run at once.
	crowdOfRegistrations = 512
	yieldingReads        = 8
)

// yield keeps history from taking the processors that a large recovery needs. The
// scheduler shares out only each node's slots: reads on all the other nodes would fill
// the puller, and each registration on the one that restarted take ten times as long.
// The zero value is ready.
type yield struct {
	mu      sync.Mutex
	counted time.Time
	crowded bool
	running chan struct{}
}

// enter waits until a read may run. The caller must then call leave.
func (y *yield) enter(ctx context.Context, registrations func() int) (leave func(), _ error) {
	if !y.isCrowded(registrations) {
		return func() {}, nil
	}
	select {
	case y.running <- struct{}{}:
		return func() { <-y.running }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (y *yield) isCrowded(registrations func() int) bool {
	y.mu.Lock()
	defer y.mu.Unlock()
	if y.running == nil {
		y.running = make(chan struct{}, yieldingReads)
	}
	if time.Since(y.counted) > retryPoll {
		y.counted, y.crowded = time.Now(), registrations() >= crowdOfRegistrations
	}
	return y.crowded
}
