package feed

import (
	"context"
	"slices"

	"github.com/fairfeed/fairfeed/internal/capture/safepoint"
)

// awaitedCheck is what a shard that has caught up waits for, and how far it may then advance, short of its oldest lock.
type awaitedCheck struct {
	check     safepoint.Check
	pendingTS uint64
}

// awaitVerificationLocked asks whether the store had collected any of the catch-up that s has just ended.
func (n *node) awaitVerificationLocked(s *shard) {
	s.unverified = &awaitedCheck{check: n.feed.safepoints.Ask(), pendingTS: s.attempt.nodeTS}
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
	collectedTS, done := n.feed.safepoints.Result(s.unverified.check)
	if done {
		s.unverified = nil
		n.noteSafepointLocked(s, collectedTS)
	}
	return done
}

func (n *node) noteSafepointLocked(s *shard, collectedTS uint64) {
	if s.checkpoint() < collectedTS {
		n.gapLocked(s, collectedTS, "history_collected")
	}
}

func (f *Feed) checkSafepoints(ctx context.Context) {
	f.safepoints.Run(ctx, tickInterval, f.store.Safepoint)
}
