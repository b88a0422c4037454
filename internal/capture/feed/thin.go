package feed

import (
	"cmp"
	"slices"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// thinLocked keeps a stream prompt, so that a burst is seen before it has filled the node. While the stream is late and has a queue,
// the busiest shards are polled, which the node does not queue. It is called at each sweep.
func (n *node) thinLocked() {
	const lateAfter, mostShards = 3 * time.Second, 64
	now := n.feed.estimatedNow()
	if n.state != nodeUp || n.queued[n.stream/highStream].Load() <= longCatchUpBytes || tso.Sub(now, n.backlog.reachedTS) < lateAfter {
		return
	}
	busy := slices.DeleteFunc(slices.Collect(n.shards.all()), func(s *shard) bool { return !s.initialized || s.liveBytes == 0 })
	rate := func(s *shard) float64 { return float64(s.liveBytes) / max(tso.Sub(now, s.liveAt), time.Second).Seconds() }
	slices.SortFunc(busy, func(a, b *shard) int { return cmp.Compare(rate(b), rate(a)) })
	n.lockFeed()
	defer n.feed.mu.Unlock()
	for _, s := range busy[:min(len(busy)/8, mostShards)] {
		if s.State() == live && n.feed.mayRegisterAgain(s) {
			n.feed.failLocked(s, "its stream is behind")
			s.attempt.hinted, s.attempt.pollUntil = true, time.Now().Add(flapWindow)
		}
	}
}
