package memory

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

const (
	// A message of over ordinaryBytes is a large row, or a large block of the log.
	ordinaryBytes = 512 << 10
	// Ordinary messages may overdraw a budget by one part in overdraftDivisor, so that they need not wait behind large rows for slow readers.
	overdraftDivisor = 8
)

// transit is the budget for messages that connections have yet to take.
type transit struct {
	*semaphore.Weighted
	maxOverdraft int64

	mu                         sync.Mutex
	overdraft, ordinaryWaiting int64
}

func newTransit(bytes int64) *transit {
	return &transit{Weighted: semaphore.NewWeighted(bytes), maxOverdraft: bytes / overdraftDivisor}
}

// overdraw lets nobody pass while ordinary messages wait too. There are then enough of them to keep all that is given back from the line.
func (t *transit) overdraw(bytes int64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if bytes > ordinaryBytes || t.ordinaryWaiting > 0 || t.overdraft+bytes > t.maxOverdraft {
		return false
	}
	t.overdraft += bytes
	return true
}

func (t *transit) await(ctx context.Context, bytes int64) error {
	if bytes <= ordinaryBytes {
		t.countWaiting(1)
		defer t.countWaiting(-1)
	}
	return t.Acquire(ctx, bytes)
}

func (t *transit) countWaiting(change int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.ordinaryWaiting += change
}

// giveBack takes bytes of which repaid were overdrawn.
func (t *transit) giveBack(bytes, repaid int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.overdraft -= repaid
	t.Release(bytes - repaid)
}
