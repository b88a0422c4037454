package feed

import "time"

// jam keeps an ordinary stream's catch-ups from taking all of a node's slots, which high shards need too. Behind a burst each can
// last for minutes. So a stream that has had a queue makes one at a time, for as long as they are slow.
type jam struct {
	// queuedAt is when the node last had a queue for this stream, or for the one before. quickAt is when a catch-up last ended quickly.
	queuedAt, quickAt time.Time
	// shards is the most that the stream has had with a queue. The jam ends once it is prompt with most of them.
	shards int
	// withheld lists the shards that wait, oldest first; some may have moved on.
	withheld []*shard
}

func (n *node) jammedLocked() bool {
	return n.stream == n.id && n.state == nodeUp && time.Since(n.jam.queuedAt) < quietCatchUp && time.Since(n.jam.quickAt) > drainJump
}

// withholdLocked gives back the slot of s if it must wait its turn.
func (n *node) withholdLocked(s *shard) bool {
	if n.catchUps == 0 || !n.jammedLocked() {
		return false
	}
	n.lockFeed()
	defer n.feed.mu.Unlock()
	if len(n.feed.placement.high) == 0 {
		return false
	}
	n.feed.interruptLocked(s)
	s.SetState(backingOff)
	s.attempt.hinted, s.attempt.withheld, n.jam.withheld = true, true, append(n.jam.withheld, s)
	return true
}

// releaseWithheldLocked is called at each tick, with both mutexes.
func (n *node) releaseWithheldLocked() {
	for len(n.jam.withheld) > 0 {
		jammed := n.jammedLocked() && len(n.feed.placement.high) > 0
		if jammed && n.catchUps > 0 {
			return
		}
		s := n.jam.withheld[0]
		if n.jam.withheld = n.jam.withheld[1:]; s.State() == backingOff && s.attempt.withheld {
			if n.feed.placeLocked(s); jammed {
				return
			}
		}
	}
	n.jam.withheld = nil
}
