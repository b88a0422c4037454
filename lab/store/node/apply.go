package node

import (
	"context"
	"slices"
	"time"

	"github.com/pingcap/kvproto/pkg/cdcpb"

	"github.com/fairfeed/fairfeed/lab/store/internal/mvcc"
	"github.com/fairfeed/fairfeed/lab/workload"
)

const (
	// stepGap is how often computed data is applied, so rows leave half of it late on average.
	// Each step costs a write to every stream, and those are half of a node's CPU.
	stepGap = 8 * time.Millisecond
	idleGap = 50 * time.Millisecond
	// lookAhead trades the memory of a shard's agenda against how often all its rows are examined.
	lookAhead = 24 * workload.Second
	// tooLate is the delay past which a change counts as not achieved.
	tooLate = workload.Second
)

func (n *node) keepTime(ctx context.Context) error {
	for gap := stepGap; ctx.Err() == nil; {
		time.Sleep(gap)
		n.mu.Lock()
		gap = idleGap
		if n.workload != nil {
			n.advanceLocked()
			// A short catch-up must not slip between the writes to keys that look raw.
			watched := n.recorder.Registrations > 0 || !n.layout.Raw().Empty()
			if watched && n.due.dueBy(n.frontier+workload.Ticks(gap)) || n.transactionsDueLocked(gap) {
				gap = stepGap
			}
		}
		n.unlock()
	}
	return ctx.Err()
}

// advanceLocked applies the computed data up to now, and at least up to the latest tick.
func (n *node) advanceLocked() {
	now := max(n.clock.now(), n.tick.TS, n.frontier)
	n.recorder.advance(now)
	if n.workload.Zero() == 0 {
		// Time 0 may have been chosen since the last tick.
		now = min(now, n.tick.TS+workload.Notice)
	}
	// One late step is a pause. Two in a row are a node that cannot keep up.
	var lateBefore uint64
	if n.behind {
		lateBefore = now - tooLate
	}
	n.behind = now > n.frontier+tooLate
	n.dueNow = n.due.take(n.dueNow, now)
	for shards := range slices.Chunk(n.dueNow, prefetched) {
		prefetchRows(shards)
		prefetchRegistrations(shards)
		for _, s := range shards {
			if !s.dropped {
				n.due.add(n.advanceShardLocked(s, now, lateBefore), s)
			}
		}
	}
	n.advanceTransactionsLocked(now)
	n.frontier = now
}

// scheduleLocked spreads the first horizons, so that shards do not all look ahead at once.
func (n *node) scheduleLocked(s *shard) {
	if n.workload.Written(s.Span) {
		n.planLocked(s, n.frontier+workload.Second+workload.Hash(s.ID, 0)%lookAhead)
		n.due.add(s.next(), s)
	}
}

// replanLocked forgets what was worked out before time 0 was known.
func (n *node) replanLocked() {
	n.due = calendar{taken: n.frontier}
	for _, s := range n.shards.Values() {
		n.scheduleLocked(s)
	}
}

// planLocked works out a shard's locks at the frontier, and its rows with steps up to horizon.
func (n *node) planLocked(s *shard, horizon uint64) {
	s.rows, s.locks, s.horizon = s.rows[:0], s.locks[:0], horizon
	for h := range n.workload.ActiveRows(n.layout.Background(s.Span), n.frontier, horizon) {
		step := h.Next(n.frontier)
		if step.At <= horizon {
			s.rows.add(step.At, h.Row)
		}
		if step.Holds() {
			s.locks = append(s.locks, rowLock{h.Row, step.Version.StartTS})
		}
	}
}

func (s *shard) next() uint64 {
	if len(s.rows) > 0 {
		return s.rows[0].at
	}
	return s.horizon + 1
}

// advanceShardLocked returns when the shard is next due.
func (n *node) advanceShardLocked(s *shard, now, lateBefore uint64) uint64 {
	if s.horizon < now {
		n.planLocked(s, now+lookAhead)
	}
	for s.rows.dueBy(now) {
		s.activeAt = now
		h := n.workload.History(s.rows[0].row)
		step := h.Next(s.rows[0].at - 1)
		for ; step.At <= now; step = h.Next(step.At) {
			if step.At < lateBefore && (step.Kind == workload.Commit || step.Kind == workload.OnePhase) {
				n.recorder.Late++
			}
			s.trackLock(h.Row, step)
			if s.inversion == nil || !n.invertLocked(s, &h, step) {
				n.emitStepLocked(s, &h, step.Kind, step.Version)
			}
		}
		if step.At <= s.horizon {
			s.rows.postponeFirst(step.At)
		} else {
			s.rows.dropFirst()
		}
	}
	n.deliverLocked(s)
	return s.next()
}

func (s *shard) trackLock(row workload.Row, step workload.Step) {
	if step.Kind == workload.Prewrite {
		s.locks = append(s.locks, rowLock{row, step.Version.StartTS})
	} else if step.Holds() {
		s.locks = slices.DeleteFunc(s.locks, func(l rowLock) bool { return l.row == row })
	}
}

var logTypes = [...]cdcpb.Event_LogType{
	workload.Prewrite: cdcpb.Event_PREWRITE,
	workload.Commit:   cdcpb.Event_COMMIT,
	workload.Rollback: cdcpb.Event_ROLLBACK,
	workload.OnePhase: cdcpb.Event_COMMITTED,
}

func (n *node) emitStepLocked(s *shard, h *workload.History, kind workload.StepKind, v workload.Version) {
	if len(s.registrations) == 0 {
		return
	}
	if n.layout.Raw().Contains(h.Row) {
		n.rawWriteLocked(s, kind, v.StartTS)
		return
	}
	var key [64]byte
	r := row{kind: logTypes[kind], key: h.AppendKey(key[:0]), change: computedChange(v)}
	if r.hasOldValue() {
		r.old.computed = h.Value(v.N - 1)
	}
	n.emitLocked(&r)
	if len(n.batch.rows) >= maxBatchBytes {
		n.deliverLocked(s)
	}
}

// transactionsDueLocked reports whether a transaction event has steps to make within a time.
func (n *node) transactionsDueLocked(within time.Duration) bool {
	soon := n.frontier + workload.Ticks(within)
	return slices.ContainsFunc(n.workload.Runs(), func(run *workload.Run) bool {
		return run.Prewritten(n.frontier) < run.Prewritten(soon) || run.Finished(n.frontier) < run.Finished(soon)
	})
}

func (n *node) advanceTransactionsLocked(now uint64) {
	for _, run := range n.workload.Runs() {
		if run.StartTS > now {
			return
		}
		n.emitRunLocked(workload.Prewrite, mvcc.Stretch{Run: run.Number, Lo: run.Prewritten(n.frontier), Hi: run.Prewritten(now)})
		ending := workload.Rollback
		if run.Commits() {
			ending = workload.Commit
		}
		n.emitRunLocked(ending, mvcc.Stretch{Run: run.Number, Lo: run.Finished(n.frontier), Hi: run.Finished(now)})
	}
}

// clearLocked rolls back locks that a reader has resolved.
func (n *node) clearLocked(keys mvcc.Stretch) {
	n.emitRunLocked(workload.Rollback, keys)
	n.data.Cleared = n.data.Cleared.With(keys)
}

// emitRunLocked emits a step for each of the keys that this node leads and that no reader has cleared.
func (n *node) emitRunLocked(kind workload.StepKind, keys mvcc.Stretch) {
	run := n.workload.Runs()[keys.Run]
	_, left := n.data.Cleared.Split(keys)
	for _, keys := range left {
		if keys.Lo >= keys.Hi {
			continue
		}
		for s := range n.shardsOver(workload.Span{Lo: run.Anchor(keys.Lo), Hi: run.Anchor(keys.Hi-1) + 1}) {
			lo, hi := run.Over(s.Span)
			for i := max(lo, keys.Lo); i < min(hi, keys.Hi) && len(s.registrations) > 0; i++ {
				h := run.History(i)
				n.emitStepLocked(s, &h, kind, h.Version(run.Writes()))
			}
			n.deliverLocked(s)
		}
	}
}

// writeLocked applies the writes of one client command, which are all in one shard.
func (n *node) writeLocked(writes []mvcc.Write) {
	if len(writes) == 0 {
		return
	}
	s := n.shardAtLocked(n.layout.Home(writes[0].Key))
	s.activeAt = n.frontier
	// The keys of a command are in no order; descending is the least expected.
	for _, w := range slices.Backward(writes) {
		before := n.data.Get(w.Key)
		n.data.Apply(w)
		if w.Bypass != 0 || w.Lock.Pessimistic() { // TiKV keeps those in the leader's memory.
			continue
		}
		if looksRaw(w.Key) {
			n.rawWriteLocked(s, w.Kind, w.Lock.StartTS)
			continue
		}
		if n.rolledBackInSilenceLocked(s, &w, &before) || !w.Lock.Writes() || w.Lock.Unfed() {
			continue
		}
		r := row{kind: logTypes[w.Kind], key: w.Key, change: storedChange(w.Lock.Version)}
		r.old.stored, _ = before.ValueAt(max(w.Lock.OldValueTS(), w.Lock.CommitTS))
		if w.Kind == workload.Prewrite && before.Lock.Writes() && before.Lock.Generation == w.Lock.Generation && r.value.size() > maxShortValue {
			r.value = value{} // a heartbeat rewrites only the lock
		}
		n.emitLocked(&r)
	}
	n.deliverLocked(s)
}
