package feed

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/seen"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// apply takes one message from the node. An error ends the stream. The work is
// done under the node's mutex alone, so nodes run in parallel.
func (n *node) apply(batch *tikv.Batch) error {
	n.mu.Lock()
	defer n.unlockAndYield()
	n.pulse.quietTicks = 0
	for events := range slices.Chunk(batch.Events, shardsPerPass) {
		if err := n.eventsLocked(events); err != nil {
			return err
		}
	}
	if len(batch.Resolved.Shards) > 0 {
		n.resolvedLocked(&batch.Resolved)
	}
	return nil
}

func (n *node) eventsLocked(events []tikv.Event) error {
	var ids [shardsPerPass]uint64
	for i := range events {
		ids[i] = events[i].Shard
	}
	shards := n.warmLocked(ids[:len(events)])
	n.warmRowsLocked(shards[:len(events)])
	n.warmCommitsLocked(events)
	for i := range events {
		if err := n.eventLocked(shards[i], &events[i]); err != nil {
			return err
		}
	}
	return nil
}

func (n *node) eventLocked(s *shard, event *tikv.Event) error {
	if s == nil || s.group != event.Group || len(n.effects.rejections) > 0 && n.shards.get(event.Shard) != s {
		if event.Err != nil {
			delete(n.retired, registration{event.Group, event.Shard})
		}
		return nil
	}
	if event.Err != nil {
		switch event.Err.Reason {
		case tikv.Duplicate, tikv.Incompatible, tikv.ClusterMismatch:
			return fmt.Errorf("the node refused shard %d: %w", event.Shard, event.Err)
		default:
			n.shards.remove(event.Shard)
			n.effects.rejections = append(n.effects.rejections, rejection{s, event.Err})
			return nil
		}
	}
	for i := range event.Rows {
		switch row := &event.Rows[i]; {
		case row.Kind == tikv.Prewrite:
			n.prewriteLocked(s, row)
		case s.initialized:
			n.transit.commitTS = max(n.transit.commitTS, row.CommitTS)
			n.finishLocked(s, row, false)
		case row.Kind == tikv.Initialized:
			n.endCatchUpLocked(s)
		default:
			n.holdLocked(s, row)
		}
	}
	if !s.initialized {
		s.attempt.quietTicks = 0
	}
	return nil
}

func (n *node) prewriteLocked(s *shard, row *tikv.Row) {
	if s.shedding() && row.StartTS <= s.irregular.shedLockTS {
		return
	}
	n.chargeLocked(s, n.locks.put(s, row, n.pulse.highTS))
}

// holdLocked keeps a commit or rollback until the catch-up is whole: before
// that it may precede its prewrite, and a new version an older one.
func (n *node) holdLocked(s *shard, row *tikv.Row) {
	if s.shedding() {
		s.irregular.shedCommitTS = max(s.irregular.shedCommitTS, row.CommitTS)
		if row.Kind == tikv.Committed || row.StartTS <= s.irregular.shedLockTS {
			return
		}
	}
	s.attempt.held = append(s.attempt.held, row.Clone())
	n.chargeLocked(s, heldBytes(row))
}

// endCatchUpLocked logs the catch-up now, unless previous values are wanted and a
// change has none: only the safepoint can tell whether the store has collected it.
func (n *node) endCatchUpLocked(s *shard) {
	a := s.attempt
	a.slot.Release()
	n.noteLocksLocked(s)
	n.awaitVerificationLocked(s)
	a.inDoubt = n.feed.output.previousValues.Load() &&
		slices.ContainsFunc(a.held, func(row tikv.Row) bool { return row.Kind == tikv.Committed && len(row.OldValue) == 0 })
	if !a.inDoubt {
		n.initializeLocked(s)
	}
}

// initializeLocked logs the catch-up in order, less what is in the log already.
func (n *node) initializeLocked(s *shard) {
	s.initialized, s.round = true, n.pulse.round-1 // its first listing may still be in this round
	n.effects.initialized = append(n.effects.initialized, s)

	held := s.attempt.held
	s.attempt.held = nil
	slices.SortStableFunc(held, byCommit)
	for i := range held {
		n.chargeLocked(s, -heldBytes(&held[i]))
		n.finishLocked(s, &held[i], true)
	}
}

func byCommit(a, b tikv.Row) int { return cmp.Compare(a.CommitTS, b.CommitTS) }

// finishLocked applies a commit or a rollback.
func (n *node) finishLocked(s *shard, row *tikv.Row, catchUp bool) {
	hash := seen.Hash(row.Key)
	if row.Kind == tikv.Committed {
		n.commitLocked(s, hash, row, catchUp)
		return
	}
	l := n.locks.find(hash, row)
	switch {
	case row.Kind != tikv.Commit:
	case l != nil && l.complete(row):
		n.commitLocked(s, hash, row, catchUp)
	case l == nil && catchUp && !s.shedding():
		// Its lock was gone before the scan, which therefore brought the change itself.
	case n.isNewLocked(s, hash, row, catchUp):
		n.gapLocked(s, row.CommitTS, "commit_without_prewrite")
	}
	if l != nil {
		n.chargeLocked(s, -n.locks.remove(s, l))
	}
}

func (n *node) commitLocked(s *shard, hash uint64, row *tikv.Row, catchUp bool) {
	if !n.isNewLocked(s, hash, row, catchUp) {
		return
	}
	e, previousValues := &n.effects, n.feed.output.previousValues.Load()
	c := row.Change(previousValues)
	if !previousValues {
		e.bareTS = max(e.bareTS, row.CommitTS)
	}
	e.encoded = change.Append(e.encoded, &c)
	e.changes++
	e.highTS = max(e.highTS, row.CommitTS)
	n.commits++
	if n.commits%changesPerSample == 0 {
		e.sampled = append(e.sampled, s)
	}
	s.seen.Add(hash, row.CommitTS)
	n.chargeLocked(s, seen.EntryBytes)
}

// isNewLocked reports whether a commit belongs at the end of the log. If it
// belongs earlier, the log has a gap.
func (n *node) isNewLocked(s *shard, hash uint64, row *tikv.Row, catchUp bool) bool {
	if o := s.irregular; o != nil {
		if o.shedding {
			o.shedCommitTS = max(o.shedCommitTS, row.CommitTS)
			return false
		}
		if row.CommitTS <= o.floors.At(row.Key) {
			return false
		}
	}
	verdict := seen.Repeat
	if row.CommitTS > s.checkpoint() {
		verdict = s.seen.Check(hash, row.CommitTS)
	}
	switch {
	case verdict == seen.Inverted:
		n.gapLocked(s, s.seen.MaxTS(), "inverted_commits")
	case verdict == seen.Repeat && !catchUp:
		n.feed.metrics.repeats.Inc()
	}
	return verdict == seen.Fresh
}

func (n *node) resolvedLocked(resolved *tikv.Resolved) {
	highest := n.pulse.heard(resolved.TS)
	for ids := range slices.Chunk(resolved.Shards, shardsPerPass) {
		shards := n.warmLocked(ids)
		if highest {
			n.timeLocked(resolved.TS, shards[:len(ids)])
			highest = false
		}
		n.advanceLocked(shards[:len(ids)], resolved)
	}
	n.effects.listed = append(n.effects.listed, resolved.Shards...)
}

func (n *node) advanceLocked(listed []*shard, resolved *tikv.Resolved) {
	now := n.feed.Now()
	for _, s := range listed {
		if s == nil || s.group != resolved.Group {
			continue
		}
		if !s.initialized {
			if !s.attempt.inDoubt || !n.verifyLocked(s) {
				continue
			}
			n.initializeLocked(s)
		}
		n.pulse.list(s, resolved.TS, now)
		n.raiseLocked(s, resolved.TS)
	}
}

// raiseLocked resolves s up to ts, if it may be and is not there yet. The caller sees to publishing that.
func (n *node) raiseLocked(s *shard, ts uint64) {
	// A group reports its minimum, so a shard's value can fall.
	if s.irregular != nil && !n.settleLocked(s, ts) || ts <= s.resolved {
		return
	}
	s.resolved = ts
	if before := s.seen.Len(); before > 0 {
		s.seen.Forget(ts)
		n.chargeLocked(s, int64(s.seen.Len()-before)*seen.EntryBytes)
	}
}

// settleLocked ends the irregularities that ts outdates, and reports whether s may advance to it.
func (n *node) settleLocked(s *shard, ts uint64) bool {
	o := s.irregular
	if o.verifiedBy != 0 && !n.verifyLocked(s) {
		o.pendingTS = max(o.pendingTS, ts)
		return false
	}
	if o.shedding {
		if ts <= o.shedLockTS {
			return false
		}
		if o.shedCommitTS > s.checkpoint() {
			n.gapLocked(s, o.shedCommitTS, "out_of_memory")
		}
		*o = irregularity{floors: o.floors}
	}
	o.floors.Forget(ts)
	if len(o.floors) == 0 {
		s.irregular = nil
	}
	return true
}

// gapLocked gives up on s's changes at or below ts. Its readers will get them from the store.
func (n *node) gapLocked(s *shard, ts uint64, reason string) {
	n.feed.metrics.gaps.WithLabelValues(reason).Inc()
	s.makeIrregular().floors.Raise(s.span(), ts)
	n.effects.gaps = append(n.effects.gaps, gap{s, ts})
}
