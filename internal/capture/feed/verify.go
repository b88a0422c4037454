package feed

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/fairfeed/fairfeed/internal/base/wait"
)

// safepointCheck is one read of the GC safepoint, which is nil until that has succeeded.
//
// It guards against the store's one silent loss: a catch-up from below the safepoint just lacks the collected
// versions. So a catch-up is trusted only after a read that began later. The many that end together share one.
type safepointCheck struct{ safepoint atomic.Pointer[uint64] }

// awaitedCheck is the check that a shard waits for after its catch-up. The shard then advances to pendingTS, or to its oldest lock if that is lower.
type awaitedCheck struct {
	*safepointCheck
	pendingTS uint64
}

// awaitVerificationLocked asks whether the store had collected any of the catch-up that s has just ended.
func (n *node) awaitVerificationLocked(s *shard) {
	s.unverified = &awaitedCheck{n.feed.nextCheck.Load(), s.attempt.nodeTS}
	n.feed.wakeChecker.Raise()
	n.unverified = append(n.unverified, s)
}

// admitVerifiedLocked advances the shards whose checks are over, without waiting
// for the node to list them. The caller holds both mutexes.
//
// A timestamp that the node had resolved for any shard before s was registered
// holds for s too, short of its oldest lock. Whatever commits at or below it had
// been written by then, since the node lets no later write choose a timestamp so
// low. The catch-up was read later still, by a leader, so it has the change or its lock.
func (n *node) admitVerifiedLocked() {
	if len(n.unverified) > 0 { // They are in the order of their checks.
		if first := n.unverified[0]; n.shards.has(first) && first.unverified != nil && first.unverified.safepoint.Load() == nil {
			return
		}
	}
	n.unverified = slices.DeleteFunc(n.unverified, func(s *shard) bool {
		if !n.shards.has(s) || s.unverified == nil || !s.initialized && !s.attempt.awaitsSafepoint {
			return true
		}
		pendingTS := s.unverified.pendingTS
		if !n.verifyLocked(s) {
			return false
		}
		if !s.initialized {
			n.initializeLocked(s)
		}
		if !s.rows.Shedding() { // a shard that is shedding has forgotten its locks
			n.raiseLocked(s, min(pendingTS, s.rows.OldestLock()))
			n.showAloneLocked(s)
		}
		return true
	})
}

// verifyLocked reports whether the check that s awaits is over, and declares a gap for what the store had collected.
func (n *node) verifyLocked(s *shard) bool {
	collectedTS := s.unverified.safepoint.Load()
	if collectedTS != nil {
		s.unverified = nil
		n.noteSafepointLocked(s, *collectedTS)
	}
	return collectedTS != nil
}

func (n *node) noteSafepointLocked(s *shard, collectedTS uint64) {
	if s.checkpoint() < collectedTS {
		s.rows.Miss(collectedTS)
		n.gapLocked(s, collectedTS, "history_collected")
	}
}

// checkSafepoints makes the next check whenever a shard awaits it, and tries until the placement server answers.
func (f *Feed) checkSafepoints(ctx context.Context) {
	for f.wakeChecker.Wait(ctx) {
		check := f.nextCheck.Swap(new(safepointCheck))
		for ; ctx.Err() == nil; wait.Sleep(ctx, tickInterval) {
			if safepoint, err := f.store.Safepoint(ctx); err == nil {
				check.safepoint.Store(&safepoint)
				break
			}
		}
	}
}
