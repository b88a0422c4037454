package merge

import (
	"context"
	"sync/atomic"
	"time"
)

// stepPatience is how long pieces keep in step with a stream that stands still.
const stepPatience = 3 * time.Second

// front tells the pieces how far the slowest of them has come.
type front struct{ current atomic.Pointer[frontier] }

type frontier struct {
	ts     uint64
	since  time.Time
	passed chan struct{}
}

// advance is for the merger's goroutine.
func (f *front) advance(ts uint64) {
	old := f.current.Load()
	if old != nil && ts <= old.ts {
		return
	}
	f.current.Store(&frontier{ts: ts, since: time.Now(), passed: make(chan struct{})})
	if old != nil {
		close(old.passed)
	}
}

// await returns once the front is at ts, or ctx ends. Unless patience is 0, so it does once the front has stood still for that long.
func (f *front) await(ctx context.Context, ts uint64, patience time.Duration) {
	for at := f.current.Load(); at.ts < ts; at = f.current.Load() {
		var stuck <-chan time.Time
		if patience != 0 {
			stuck = time.After(patience - time.Since(at.since))
		}
		select {
		case <-at.passed:
		case <-stuck:
			return
		case <-ctx.Done():
			return
		}
	}
}
