package feed

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/change"
	"github.com/fairfeed/fairfeed/internal/seen"
	"github.com/fairfeed/fairfeed/internal/source"
)

// apply takes one message from a storage node. An error ends the stream.
func (f *Feed) apply(st *stream, batch *source.Batch) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.awaitRoomLocked()
	st.pulse.quietTicks = 0
	for i := range batch.Events {
		if err := f.eventLocked(st, &batch.Events[i]); err != nil {
			return err
		}
	}
	if len(batch.Resolved.Shards) > 0 {
		f.resolvedLocked(st, &batch.Resolved)
	}
	if f.memoryBytes > f.memoryLimit {
		f.shedLocked()
	}
	return nil
}

func (f *Feed) eventLocked(st *stream, event *source.Event) error {
	s := st.shards[event.Shard]
	if s == nil || s.group != event.Group {
		if event.Err != nil {
			delete(st.retired, registration{event.Group, event.Shard})
		}
		return nil
	}
	if event.Err != nil {
		switch event.Err.Reason {
		case source.Duplicate, source.Incompatible, source.ClusterMismatch:
			return fmt.Errorf("the node refused shard %d: %w", event.Shard, event.Err)
		default:
			delete(st.shards, event.Shard)
			f.rejectedLocked(s, event.Err)
			return nil
		}
	}
	for i := range event.Rows {
		switch row := &event.Rows[i]; {
		case row.Kind == source.Prewrite:
			f.prewriteLocked(s, row)
		case s.state == live:
			f.finishLocked(s, row, false)
		case row.Kind == source.Initialized:
			f.initializeLocked(st, s)
		default:
			f.holdLocked(s, row)
		}
	}
	if s.attempt != nil {
		s.attempt.quietTicks = 0
	}
	return nil
}

func (f *Feed) prewriteLocked(s *shard, row *source.Row) {
	if s.shedding() && row.StartTS <= s.oddity.shedLockTS {
		return
	}
	f.chargeLocked(s, f.locks.put(s, row))
}

// holdLocked keeps a commit or rollback until the catch-up is whole: before
// that it may precede its prewrite, and a new version an older one.
func (f *Feed) holdLocked(s *shard, row *source.Row) {
	held := *row
	if s.shedding() {
		s.oddity.shedCommitTS = max(s.oddity.shedCommitTS, row.CommitTS)
		if row.Kind == source.Committed || row.StartTS <= s.oddity.shedLockTS {
			return
		}
	}
	held.Key, held.Value, held.OldValue = bytes.Clone(row.Key), bytes.Clone(row.Value), bytes.Clone(row.OldValue)
	s.attempt.held = append(s.attempt.held, held)
	f.chargeLocked(s, heldBytes(row))
}

// initializeLocked logs the catch-up in order, less what is in the log already.
func (f *Feed) initializeLocked(st *stream, s *shard) {
	held := s.attempt.held
	s.attempt.ticket.Release()
	if s.attempt.failures > 0 {
		s.recoveredAt = f.Now()
	}
	s.attempt, s.round = nil, st.pulse.round-1 // its first listing may still be in this round
	s.setState(live)
	f.awaitVerificationLocked(s)

	slices.SortStableFunc(held, func(a, b source.Row) int { return cmp.Compare(a.CommitTS, b.CommitTS) })
	for i := range held {
		f.finishLocked(s, &held[i], true)
	}
	f.recountLocked(s)
}

// finishLocked applies a commit or a rollback.
func (f *Feed) finishLocked(s *shard, row *source.Row, catchUp bool) {
	hash := seen.Hash(row.Key)
	if row.Kind == source.Committed {
		f.commitLocked(s, hash, row, catchUp)
		return
	}
	l := f.locks.find(hash, row)
	switch {
	case row.Kind != source.Commit:
	case l != nil:
		row.Value, row.OldValue, row.Delete = l.value(), l.oldValue(), l.delete
		f.commitLocked(s, hash, row, catchUp)
	case catchUp && !s.shedding():
		// Its lock was gone before the scan, which therefore brought the change itself.
	case f.isNewLocked(s, hash, row, catchUp):
		f.gapLocked(s, row.CommitTS, "commit_without_prewrite")
	}
	if l != nil {
		f.chargeLocked(s, -f.locks.remove(s, l))
	}
}

func (f *Feed) commitLocked(s *shard, hash uint64, row *source.Row, catchUp bool) {
	if !f.isNewLocked(s, hash, row, catchUp) {
		return
	}
	c := change.Change{Key: row.Key, CommitTS: row.CommitTS, Op: fairfeedv1.Change_DELETE}
	if !row.Delete {
		c.Op, c.Value = fairfeedv1.Change_PUT, row.Value
	}
	if f.output.previousValues {
		c.PreviousValue = row.OldValue
	}
	f.output.add(&c)
	s.seen.Add(hash, row.CommitTS)
	s.chunk.changes++
	f.chargeLocked(s, seen.EntryBytes)
}

// isNewLocked reports whether a commit belongs at the end of the log. If it
// belongs earlier, the log has a gap.
func (f *Feed) isNewLocked(s *shard, hash uint64, row *source.Row, catchUp bool) bool {
	if o := s.oddity; o != nil {
		if o.shedding {
			o.shedCommitTS = max(o.shedCommitTS, row.CommitTS)
			return false
		}
		if row.CommitTS <= o.floors.At(row.Key) {
			return false
		}
	}
	verdict := seen.Repeat
	if row.CommitTS > s.resolved() {
		verdict = s.seen.Check(hash, row.CommitTS)
	}
	switch {
	case verdict == seen.Inverted:
		f.gapLocked(s, s.seen.MaxTS(), "inverted_commits")
	case verdict == seen.Repeat && !catchUp:
		f.metrics.repeats.Inc()
	}
	return verdict == seen.Fresh
}

func (f *Feed) resolvedLocked(st *stream, resolved *source.Resolved) {
	st.pulse.unresolvedTicks, st.pulse.highTS = 0, max(st.pulse.highTS, resolved.TS)
	f.output.advanced = true
	for _, id := range resolved.Shards {
		s := st.shards[id]
		if s == nil || s.group != resolved.Group || s.state != live {
			continue
		}
		st.pulse.list(s)
		if s.verifiedBy != 0 && !f.verifiedLocked(s) || s.oddity != nil && !f.settleLocked(s, resolved.TS) {
			continue
		}
		// A group reports its minimum, so a shard's value can fall.
		if resolved.TS <= s.resolved() {
			continue
		}
		s.setResolved(resolved.TS)
		if before := s.seen.Len(); before > 0 {
			s.seen.Forget(resolved.TS)
			f.chargeLocked(s, int64(s.seen.Len()-before)*seen.EntryBytes)
		}
	}
}

// settleLocked ends the oddities that ts outdates, and reports whether s may advance to it.
func (f *Feed) settleLocked(s *shard, ts uint64) bool {
	o := s.oddity
	if o.shedding {
		if ts <= o.shedLockTS {
			return false
		}
		if o.shedCommitTS > s.resolved() {
			f.gapLocked(s, o.shedCommitTS, "out_of_memory")
		}
		*o = oddity{floors: o.floors}
	}
	if o.floors.Forget(ts); len(o.floors) == 0 {
		s.oddity = nil
	}
	return true
}

// gapLocked gives up on s's changes at or below ts. Its readers will get them from the store.
func (f *Feed) gapLocked(s *shard, ts uint64, reason string) {
	f.metrics.gaps.WithLabelValues(reason).Inc()
	s.since = max(s.since, ts)
	s.chunk.summaryKnown = false
	s.odd().floors.Raise(s.span(), ts)
	for w := range f.watches {
		if ts > w.gapTS.Load() && w.ranges.Overlaps(s.span()) {
			w.gapTS.Store(ts)
		}
	}
}
