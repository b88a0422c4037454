package feed

import "github.com/fairfeed/fairfeed/internal/source"

const (
	// changesPerSample is how many commits one load sample stands for.
	changesPerSample = 16
	// maxIdleBufferBytes is the most that a node keeps between messages.
	maxIdleBufferBytes = 256 << 10
)

// effects is what one message from a node changes for the rest of the feed.
type effects struct {
	encoded []byte
	changes int
	highTS  uint64
	// previousValues says whether encoded has them.
	previousValues bool
	memoryBytes    int64

	gaps                           []gap
	initialized, advanced, sampled []*shard
	rejections                     []rejection

	// commits counts for ever, to pick the samples.
	commits uint64
}

type gap struct {
	shard *shard
	ts    uint64
}

type rejection struct {
	shard *shard
	err   *source.ShardError
}

// publishLocked makes the node's effects visible, all at once: so no reader sees
// a resolved timestamp before its changes, or a change before the gap below it.
// It reports whether the feed is over its memory limit.
func (n *node) publishLocked() (overLimit bool) {
	f, e := n.feed, &n.effects
	f.mu.Lock()
	defer f.mu.Unlock()
	f.awaitRoomLocked()

	f.appendLocked(e)
	f.memoryBytes += e.memoryBytes
	for _, g := range e.gaps {
		g.shard.since, g.shard.chunk.summaryKnown = max(g.shard.since, g.ts), false
		f.warnLocked(g.ts, func(w *Watch) bool { return w.ranges.Overlaps(g.shard.span()) })
	}
	for _, s := range e.sampled {
		s.chunk.changes += changesPerSample
	}
	for _, s := range e.initialized {
		s.liveAt, s.recovered, s.attempt = f.Now(), s.attempt.failures > 0, nil
		s.setState(live)
	}
	for _, s := range e.advanced {
		s.setResolved(s.resolved)
	}
	f.output.advanced = f.output.advanced || len(e.advanced) > 0
	for _, r := range e.rejections {
		f.rejectedLocked(r.shard, r.err)
	}

	if cap(e.encoded) > maxIdleBufferBytes {
		e.encoded = nil
	}
	*e = effects{encoded: e.encoded[:0], initialized: e.initialized[:0], advanced: e.advanced[:0], sampled: e.sampled[:0], commits: e.commits}
	return f.memoryBytes > f.memoryLimit
}

// warnLocked tells the affected watches that the log lacks some of their changes at or below ts.
func (f *Feed) warnLocked(ts uint64, affected func(*Watch) bool) {
	for w := range f.watches {
		if ts > w.gapTS.Load() && affected(w) {
			w.gapTS.Store(ts)
		}
	}
}
