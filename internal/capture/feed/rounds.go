package feed

import (
	"slices"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/tso"
)

const (
	// A shard is registered again if that gains catchUpsPerGain times what its catch-up took.
	catchUpsPerGain = 4

	missedARound = "it missed a round of resolved timestamps"
)

// unlistedShard has recovered from an error, and is yet to be listed by its node.
type unlistedShard struct {
	shard *shard
	// worthTS is how far a new registration must resolve it to be worth its catch-up.
	worthTS uint64
}

// awaitListingLocked follows the catch-up of a shard that somebody has been waiting for.
func (n *node) awaitListingLocked(s *shard) {
	if a := s.attempt; a.recovers() && !n.feed.onStandby(s) {
		took := time.Since(a.registeredAt)
		worthTS := tso.Add(max(a.nodeTS, s.resolved), catchUpsPerGain*took)
		// A stream that is behind brings rounds from well before the registration, and none of those has missed it.
		crossedTS := tso.Add(n.feed.Now(), -took-tickInterval)
		n.unlisted = append(n.unlisted, unlistedShard{s, max(worthTS, crossedTS)})
	}
}

// recoverRoundsLocked registers again the shards that a round has just passed by: it came during their
// catch-up, or the node had drawn up its list before they arrived. Such a round says nothing of them, and the next is
// a whole interval away. But it holds for a registration that is made after it. The caller holds both mutexes.
func (n *node) recoverRoundsLocked() {
	if len(n.unlisted) == 0 || time.Since(n.pulse.heardAt) < PublishInterval { // a round is several messages
		return
	}
	n.unlisted = slices.DeleteFunc(n.unlisted, func(u unlistedShard) bool {
		s := u.shard
		if !n.shards.has(s) || s.State() != live || n.shards.find(s.route.Name()).resolved != 0 {
			return true
		}
		// It must have used its last registration, and be able to use the next, or it might never be listed.
		if s.unverified != nil || s.rows.Shedding() || min(n.pulse.highTS, s.rows.OldestLock()) <= u.worthTS {
			return false
		}
		n.feed.metrics.retries.WithLabelValues("missed_round").Inc()
		n.feed.interruptLocked(s)
		s.attempt.cause = missedARound
		n.feed.enqueueLocked(s)
		return true
	})
}
