package feed

import (
	"context"
	"sync/atomic"
	"time"
)

const verifyRetryDelay = 100 * time.Millisecond

// historyChecks guards against the store's one silent loss: a catch-up from below
// the GC safepoint just lacks the collected versions. So a shard that has caught
// up advances only after a read of the safepoint that began later.
type historyChecks struct {
	started  atomic.Uint64
	finished atomic.Pointer[historyCheck]
}

// historyCheck is one read of the safepoint. They are numbered from 1.
type historyCheck struct{ number, safepoint uint64 }

// awaitVerification asks for a check, and returns its number.
func (f *Feed) awaitVerification() uint64 {
	defer f.wakeVerifier.raise()
	return f.history.started.Load() + 1
}

func (f *Feed) verifyHistory(ctx context.Context) {
	for f.wakeVerifier.wait(ctx) {
		number := f.history.started.Add(1)
		safepoint, err := f.store.Safepoint(ctx)
		if err != nil {
			sleep(ctx, verifyRetryDelay)
			f.wakeVerifier.raise()
			continue
		}
		f.history.finished.Store(&historyCheck{number, safepoint})
	}
}
