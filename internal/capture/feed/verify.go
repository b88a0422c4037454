package feed

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/fairfeed/fairfeed/internal/base/wait"
)

// historyChecks guards against the store's one silent loss: a catch-up from below
// the GC safepoint just lacks the collected versions. So a shard that has caught
// up advances only after a read of the safepoint that began later.
type historyChecks struct {
	started  atomic.Uint64
	finished atomic.Pointer[historyCheck]
}

// historyCheck is one read of the safepoint. They are numbered from 1.
type historyCheck struct{ number, safepoint uint64 }

// awaitedCheck is the number of the check that a shard waits for, and how far it may then advance, short of its oldest lock.
type awaitedCheck struct{ number, pendingTS uint64 }

// awaitVerificationLocked asks for a check of the catch-up that s has just ended.
func (n *node) awaitVerificationLocked(s *shard) {
	s.unverified = &awaitedCheck{number: n.feed.history.started.Load() + 1, pendingTS: s.attempt.nodeTS}
	n.unverified = append(n.unverified, s)
	n.feed.wakeVerifier.Raise()
}

// admitVerifiedLocked advances the shards whose checks are over, without waiting
// for the node to list them. The caller holds both mutexes.
//
// A timestamp that the node had resolved for any shard before s was registered
// holds for s too, short of its oldest lock. Whatever commits at or below it had
// been written by then, since the node lets no later write choose a timestamp so
// low. The catch-up was read later still, by a leader, so it has the change or its lock.
func (n *node) admitVerifiedLocked() {
	n.unverified = slices.DeleteFunc(n.unverified, func(s *shard) bool {
		if !n.shards.has(s) || s.unverified == nil || !s.initialized && !s.attempt.inDoubt {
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
			n.feed.showResolvedLocked(s)
		}
		return true
	})
}

// verifyLocked reports whether the check that s awaits is over, and gives up on what the store had collected.
func (n *node) verifyLocked(s *shard) bool {
	check := n.feed.history.finished.Load()
	if check.number < s.unverified.number {
		return false
	}
	s.unverified = nil
	n.noteSafepointLocked(s, check.safepoint)
	return true
}

func (n *node) noteSafepointLocked(s *shard, safepoint uint64) {
	if s.checkpoint() < safepoint {
		n.gapLocked(s, safepoint, "history_collected")
	}
}

func (f *Feed) verifyHistory(ctx context.Context) {
	for f.wakeVerifier.Wait(ctx) {
		number := f.history.started.Add(1)
		safepoint, err := f.store.Safepoint(ctx)
		if err != nil {
			wait.Sleep(ctx, tickInterval)
			f.wakeVerifier.Raise()
			continue
		}
		f.history.finished.Store(&historyCheck{number, safepoint})
	}
}
