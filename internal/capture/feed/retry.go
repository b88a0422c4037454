package feed

import (
	"time"

	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// The first retry is immediate. After it, a shard is refused about fourteen times in five seconds at most.
var retryBackoff = wait.Backoff{First: 20 * time.Millisecond, Max: time.Second}

const (
	// sameRouteBackoff is the least wait before trying a route that just failed.
	sameRouteBackoff = 60 * time.Millisecond
	// goneBackoff is that wait when the shard has left its node. It is longer, because a
	// shard that is queued for its old node cannot take the new route when that arrives.
	goneBackoff = 400 * time.Millisecond
)

// failLocked ends s's registration, or its wait for one, and schedules the next.
func (f *Feed) failLocked(s *shard, cause string) {
	f.interruptLocked(s)
	a, now := s.attempt, time.Now()
	a.cause = cause
	a.failures++
	pause := f.backoff.Delay(a.failures - 1)
	if pause > 0 {
		pause = max(pause, f.nodes[s.stream()].retries.ReserveN(now, 1).DelayFrom(now))
	}
	a.retrySameAt = now.Add(max(sameRouteBackoff, 2*pause))
	f.backOffLocked(s, now.Add(pause))
}

// rejectedLocked follows the hint in the error that ended s's registration.
func (f *Feed) rejectedLocked(s *shard, failure *tikv.ShardError) {
	f.metrics.retries.WithLabelValues(string(failure.Reason)).Inc()
	old, wasPolled := s.route, s.attempt != nil && s.attempt.stopPoll != nil
	if failure.Reason == tikv.Busy && s.attempt != nil {
		s.attempt.ticket.Refused()
	}
	f.failLocked(s, string(failure.Reason))
	due := s.attempt.due

	switch {
	case failure.Reason == tikv.Busy:
		// The scheduler now holds pages back to make room, so a short wait is enough.
		s.attempt.hinted = true
		f.backOffLocked(s, time.Now().Add(min(time.Until(due), goneBackoff)))
	case failure.Reason == tikv.Congested:
		f.backOffLocked(s, due.Add(goneBackoff))
	case failure.Reason == tikv.EventTooLarge:
		// The next such event could end every catch-up before it is done. A poll ignores live events.
		s.attempt.hinted, s.attempt.pollUntil = true, due.Add(flapWindow)
	case failure.LeaderNode != 0:
		s.route.Node, s.route.Peer, s.attempt.hinted = failure.LeaderNode, failure.LeaderPeer, true
	case failure.Reason == tikv.ShardNotFound && old.Fragile() && !wasPolled:
		// A write to the shard's unfed keys may have ended it. If the shard has gone, the poll finds out.
		s.attempt.hinted, s.attempt.pollUntil = true, due.Add(flapWindow)
	case failure.Reason != tikv.NotLeader && s.attempt.failures == 1:
		// If the route proves unchanged, this was no change of topology, and the limit behind a lock still holds.
		s.attempt.retrySameAt = due.Add(max(goneBackoff, f.barredFor(s)))
	}
	// A split's children start on their parent's node, long before the placement server knows of them.
	for _, route := range pieces(failure.Current(old.Node)) {
		if route.Version <= old.Version || route.Range.Intersect(old.Range).Empty() {
			continue
		}
		if child := f.adoptLocked(route); child != nil {
			child.attempt.hinted = true
			f.backOffLocked(child, due)
		}
	}
}
