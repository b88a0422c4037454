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
	// Nodes wait while this much awaits the log, and no block has more. Nothing can interrupt the
	// copy of a hot shard's whole catch-up into new memory, so a collection would stop the process for seconds.
	maxOutputBytes = 16 << 20
)

// effects is what a node's messages have changed that the rest of the feed has yet to see.
type effects struct {
	// The changes in filled come before those in encoded.
	filled  [][]byte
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

// encode appends c. A large buffer is set aside when it is full, and not copied to a larger one.
func (e *effects) encode(c *change.Change) {
	size := change.Size(c)
	if len(e.encoded)+size > max(cap(e.encoded), largeBlockBytes) && len(e.encoded) > 0 {
		e.filled, e.encoded = append(e.filled, e.encoded), bufpool.Get(max(size, largeBlockBytes))
	}
	e.encoded, e.changes = change.Append(bufpool.Grow(e.encoded, size), c), e.changes+1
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
		for _, buffer := range e.filled {
			o.add(buffer)
		}
		o.add(e.encoded)
		o.changes, o.highTS, e.encoded = o.changes+e.changes, max(o.highTS, e.highTS), bufpool.Get(min(size, largeBlockBytes))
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
