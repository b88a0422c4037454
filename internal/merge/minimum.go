package merge

import (
	"context"
	"sync"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/budget"
)

const (
	// stepPatience is how long pieces keep in step with a stream that stands still.
	stepPatience = 3 * time.Second
	// memoryPoll is well short of the time for which a call may sit on memory that is wanted.
	memoryPoll = 200 * time.Millisecond
)

// minimum tells the pieces how far the slowest of them has come.
type minimum struct {
	mu    sync.Mutex
	ts    uint64
	since time.Time
	// passed is closed when ts rises. It is nil while no piece waits.
	passed chan struct{}
}

func (m *minimum) advance(ts uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if ts <= m.ts && !m.since.IsZero() {
		return
	}
	if m.passed != nil {
		close(m.passed)
	}
	m.ts, m.since, m.passed = ts, time.Now(), nil
}

// below returns nil once the minimum has reached ts.
func (m *minimum) below(ts uint64) (passed <-chan struct{}, since time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.ts >= ts {
		return nil, m.since
	}
	if m.passed == nil {
		m.passed = make(chan struct{})
	}
	return m.passed, m.since
}

// await returns when the minimum reaches ts, when it has stood still for stepPatience, or when ctx ends.
// It also returns soon if ctx's call waits for memory, since the slowest piece may need what the caller's message holds.
func (m *minimum) await(ctx context.Context, ts uint64) {
	for passed, since := m.below(ts); passed != nil; passed, since = m.below(ts) {
		left := stepPatience - time.Since(since)
		select {
		case <-passed:
		case <-time.After(min(left, memoryPoll)):
			if left <= memoryPoll || budget.WaitsOf(ctx).Any() {
				return
			}
		case <-ctx.Done():
			return
		}
	}
}
