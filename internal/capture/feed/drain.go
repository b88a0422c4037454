package feed

import (
	"time"

	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// A catch-up takes one of its node's slots, and then waits there for all that its stream has queued. After a pause
// that is seconds of changes, and a few such catch-ups would keep every other puller's recoveries from the node.
// So shards that nobody reads here wait at the puller while the stream drains.
const (
	// A drain begins when a stream is suddenly later by drainJump, and ends once it is within drainedWithin of the present.
	drainJump, drainedWithin = 2 * time.Second, 500 * time.Millisecond
	// It also ends unless the stream gains drainGain in each drainPatience. One that stays behind must still register.
	drainGain, drainPatience = 500 * time.Millisecond, time.Second
)

// drain follows how late a stream is. Its times are the store's.
type drain struct {
	reachedTS, untilTS uint64
	// late is as of the last message, or during a drain as of the last gain.
	late time.Duration
}

// reached notes that the stream has brought what the node had produced at ts.
func (d *drain) reached(ts, now uint64) {
	if ts <= d.reachedTS {
		return
	}
	switch late := tso.Sub(now, ts); {
	case d.reachedTS == 0 || late < drainedWithin:
		d.late, d.untilTS = late, 0
	case late >= d.late+drainJump, d.underWay(now) && late <= d.late-drainGain:
		d.late, d.untilTS = late, tso.Add(now, drainPatience)
	case !d.underWay(now):
		d.late = late
	}
	d.reachedTS = ts
}

func (d *drain) underWay(now uint64) bool { return now < d.untilTS }

// putOffLocked gives back the slot of s, which asks for another a tick later. It declines if a leg waits for s.
func (n *node) putOffLocked(s *shard) bool {
	n.lockFeed()
	defer n.feed.mu.Unlock()
	for w := range n.feed.watches {
		if w.ranges.Overlaps(s.Span()) {
			return false
		}
	}
	n.feed.interruptLocked(s)
	s.attempt.hinted = true
	n.feed.backOffLocked(s, time.Now().Add(tickInterval))
	return true
}
