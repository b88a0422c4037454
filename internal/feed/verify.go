package feed

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/fairfeed/fairfeed/internal/wait"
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
	defer f.wakeVerifier.Raise()
	return f.history.started.Load() + 1
}

// verifyLocked reports whether the check that s awaits is over, and gives up on what the store had collected.
func (n *node) verifyLocked(s *shard) bool {
	check := n.feed.history.finished.Load()
	if check.number < s.oddity.verifiedBy {
		return false
	}
	if s.oddity.verifiedBy = 0; s.resolved < check.safepoint {
		n.gapLocked(s, check.safepoint, "history_collected")
	}
	return true
}

func (f *Feed) verifyHistory(ctx context.Context) {
	for f.wakeVerifier.Wait(ctx) {
		number := f.history.started.Add(1)
		safepoint, err := f.store.Safepoint(ctx)
		if err != nil {
			wait.Sleep(ctx, verifyRetryDelay)
			f.wakeVerifier.Raise()
			continue
		}
		f.history.finished.Store(&historyCheck{number, safepoint})
	}
}
