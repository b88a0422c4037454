package feed

import (
	"context"
	"time"
)

const verifyRetryDelay = 100 * time.Millisecond

// historyCheck guards against the store's one silent loss: a catch-up from below
// the GC safepoint just lacks the collected versions. So a shard that has caught
// up advances only after a read of the safepoint that began later.
type historyCheck struct {
	// Reads are numbered from 1.
	started, finished uint32
	safepoint         uint64
}

func (f *Feed) awaitVerificationLocked(s *shard) {
	s.verifiedBy = f.history.started + 1
	f.wakeVerifier.raise()
}

func (f *Feed) verifiedLocked(s *shard) bool {
	if f.history.finished < s.verifiedBy {
		return false
	}
	s.verifiedBy = 0
	if s.resolved() < f.history.safepoint {
		f.gapLocked(s, f.history.safepoint, "history_collected")
	}
	return true
}

func (f *Feed) verifyHistory(ctx context.Context) {
	for f.wakeVerifier.wait(ctx) {
		f.mu.Lock()
		f.history.started++
		f.mu.Unlock()

		safepoint, err := f.store.Safepoint(ctx)
		if err != nil {
			sleep(ctx, verifyRetryDelay)
			f.wakeVerifier.raise()
			continue
		}
		f.mu.Lock()
		f.history.finished, f.history.safepoint = f.history.started, safepoint
		f.mu.Unlock()
	}
}
