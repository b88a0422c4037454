package feed

import (
	"time"

	"github.com/fairfeed/fairfeed/internal/base/bufpool"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

const (
	// changesPerSample is how many commits one load sample stands for.
	changesPerSample = 16
	// This much does not wait for the publisher's next tick at a node.
	largeBlockBytes = 512 << 10
	maxOutputBytes  = 16 << 20
)

// effects is what a node's messages have changed that the rest of the feed has yet to see.
type effects struct {
	encoded []byte
	changes int
	highTS  uint64
	// lackingTS is the highest timestamp that was encoded with less than so much of its previous value.
	lackingTS   [change.AllPrevious + 1]uint64
	memoryBytes int64

	gaps                    []gap
	registered, initialized []*shard
	sampled                 []sample
	provedLong, skipped     []*shard
	rejections              []rejection
}

type gap struct {
	shard *shard
	ts    uint64
}

type rejection struct {
	shard *shard
	err   *tikv.ShardError
}

// publishLocked makes the node's effects visible all at once, so that no reader sees a resolved timestamp before
// its changes, or a change before the gap below it. It must be the first call after taking both mutexes.
func (n *node) publishLocked() {
	n.admitVerifiedLocked()
	f, e, o := n.feed, &n.effects, &n.feed.output
	if size := len(e.encoded); size > 0 {
		o.encoded, e.encoded = append(o.encoded, e.encoded), bufpool.Get(min(size, largeBlockBytes))
		o.changes, o.bytes, o.highTS = o.changes+e.changes, o.bytes+size, max(o.highTS, e.highTS)
	}
	for lacked := change.DeletedRows; lacked <= change.AllPrevious; lacked++ {
		ts := e.lackingTS[lacked]
		o.previousSince[lacked] = max(o.previousSince[lacked], ts)
		if ts != 0 && o.keptPrevious() >= lacked { // a watch began to want them after these were encoded
			f.warnLocked(ts, func(w *Watch) bool { return w.previous == lacked })
		}
	}
	f.memoryBytes += e.memoryBytes
	for _, g := range e.gaps {
		g.shard.SetSince(max(g.shard.Since(), g.ts))
		f.warnLocked(g.ts, func(w *Watch) bool { return w.ranges.Overlaps(g.shard.Span()) })
	}
	for _, s := range e.skipped {
		f.publishSkipLocked(s)
	}
	for _, s := range e.sampled {
		s.shard.CountChanges(changesPerSample, changesPerSample*s.bytes)
	}
	for _, s := range e.registered {
		s.SetState(catchingUp)
		f.showResolvedLocked(s)
		n.registrations++
	}
	for _, s := range e.initialized {
		if s.caughtUpTS = 0; s.behindLock {
			s.caughtUpTS = tso.Add(f.estimatedNow(), -time.Since(s.attempt.registeredAt))
		}
		s.liveAt, s.recovered, s.attempt = f.estimatedNow(), s.attempt.recovers(), nil
		s.SetState(live)
		n.reportLocksLocked(s) // a failover brings the locks that the old leader stranded
	}
	for _, r := range e.rejections {
		f.showResolvedLocked(r.shard) // it has left the roster
		f.rejectedLocked(r.shard, r.err)
	}
	for _, s := range e.provedLong {
		f.sendAloneLocked(s)
	}
	if n.roundIsOverLocked() { // Those that have left the roster must be off the clock by now.
		n.showRoundLocked()
	}

	*e = effects{encoded: e.encoded, initialized: e.initialized[:0], sampled: e.sampled[:0]}
	n.overdue.Store(false)
}

// showResolvedLocked shows readers how far s is resolved, and takes it off its node's clock.
func (f *Feed) showResolvedLocked(s *shard) {
	f.output.advanced = f.output.advanced || s.resolved != s.Published()
	s.Publish(s.resolved)
}

// warnLocked tells the affected watches that the log lacks some of their changes at or below ts.
func (f *Feed) warnLocked(ts uint64, affected func(*Watch) bool) {
	for w := range f.watches {
		if ts > w.gapTS.Load() && affected(w) {
			w.gapTS.Store(ts)
			w.wake.Raise()
		}
	}
}

// sample is one change that counts toward the load.
type sample struct {
	shard *shard
	bytes int
}
