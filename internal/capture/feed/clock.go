package feed

import (
	"time"

	"github.com/fairfeed/fairfeed/internal/capture/keyspace"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

const (
	// Shards that a round leaves within clockSlack of the furthest are all shown at the lowest of their timestamps.
	// Otherwise every brief lock would take a shard off the clock, and the next round would put it back.
	clockSlack = 50 * time.Millisecond
	// A node with under manyShards has nothing to save, so its rounds are shown exactly and at once.
	manyShards = 128
	// A round that pauses is taken to be over at the next tick, and patiencePerShard later for each shard that it has yet to list.
	patiencePerShard = 4 * time.Microsecond
)

// clock is the resolved timestamp that most of a node's shards share in the table, so that a round writes it once
// and not for each shard. See journal/rounds.md.
//
// Every shard that is on it is in the node's roster, or among its unpublished rejections, and has been listed at ts or later.
type clock struct {
	name keyspace.Clock
	ts   uint64
	// unshown says that shards have been listed since showRoundLocked, which was in shownRound. shared says that it left many on the clock.
	unshown, shared bool
	shownRound      uint16
}

// roundIsOverLocked reports whether there is a round to show. Half of one would take the other half off the clock.
func (n *node) roundIsOverLocked() bool {
	return n.clock.unshown && (n.shards.awaited == 0 || n.shards.count() < manyShards ||
		n.pulse.round-n.clock.shownRound > 1 || time.Since(n.pulse.heardAt) >= PublishInterval*3/4+time.Duration(n.shards.awaited)*patiencePerShard)
}

// showRoundLocked shows readers how far the node's shards have been listed. The caller holds both mutexes.
func (n *node) showRoundLocked() {
	c, members := &n.clock, n.shards.members
	bar := n.pulse.highTS
	if len(members) >= manyShards {
		bar = min(bar, max(tso.Add(bar, -clockSlack), c.ts+1)) // A shard that has stopped holds back no other, even if the store's time has too.
	}
	bar = max(bar, c.ts, 1)
	ts := uint64(never)
	for i := range members {
		if resolved := members[i].resolved; resolved >= bar {
			ts = min(ts, resolved)
		}
	}
	n.shards.awaited = 0
	for i := range members {
		m := &members[i]
		if stays := m.onClock && m.resolved >= bar; !stays && (m.onClock || m.listed) {
			shown := m.shard.Published()
			if m.onClock = m.resolved >= bar && shown <= ts; m.onClock {
				m.shard.PutOn(c.name)
			} else {
				m.shard.Publish(max(shown, m.resolved))
			}
		}
		if m.listed = false; m.onClock {
			n.shards.awaited++
		}
	}
	if ts != never {
		c.ts = ts
		n.feed.table.Advance(c.name, ts)
	}
	c.unshown, c.shared, c.shownRound, n.feed.output.advanced = false, n.shards.awaited >= manyShards, n.pulse.round, true
}

// showAloneLocked is showResolvedLocked for a shard that stays in the roster.
func (n *node) showAloneLocked(s *shard) {
	m := n.shards.find(s.route.Name())
	n.shards.list(m)
	m.onClock = false
	n.feed.showResolvedLocked(m.wake())
}
