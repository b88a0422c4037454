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
	// maxStep cuts up the time that a node has to make good after a pause.
	maxStep = 250 * workload.Millisecond
	// maxLookAhead trades the memory of the tape against how often all of a shard's rows are examined.
	maxLookAhead = 24 * workload.Second
	// lookFurther is the kind of an entry of the tape that is no step: it is time to plan more of its shard's.
	lookFurther workload.StepKind = 0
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
			if watched && n.stepsDueLocked(gap) || n.transactionsDueLocked(gap) {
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
	for n.frontier < now {
		next := min(now, n.frontier+maxStep)
		n.playLocked(next, lateBefore)
		n.advanceTransactionsLocked(next)
		n.frontier = next
	}
}

// scheduleLocked works out a new shard's locks and first steps.
// It spreads the first horizons, so that shards do not all look ahead at once.
func (n *node) scheduleLocked(s *shard) {
	if !n.workload.Written(s.Span) {
		return
	}
	if s.number == 0 {
		s.number, n.written, s.share = uint32(len(n.written)), append(n.written, s), n.workload.Share(s.Span)
	}
	s.locks = s.fewLocks[:0]
	for h := range n.workload.ActiveRows(n.layout.Background(s.Span), n.frontier, n.frontier) {
		if step := h.Next(n.frontier); step.Holds() {
			s.locks = append(s.locks, rowLock{h.Row, step.Version.StartTS})
		}
	}
	s.horizon = n.frontier
	n.planLocked(s, 2*maxStep+workload.Hash(s.ID, 0)%n.lookAhead(s))
}

// replanLocked forgets what was worked out before time 0 was known.
func (n *node) replanLocked() {
	n.tape = newTape(n.frontier)
	for _, s := range n.shards.Values() {
		n.scheduleLocked(s)
	}
}

// lookAhead returns the time in which a shard has a change for every four rows, or a few. Examining all its rows then
// costs each change little, and a hot shard takes no more of the tape than a cool one of its size.
func (n *node) lookAhead(s *shard) uint64 {
	const fewChanges = 16
	rows := n.layout.Background(s.Span)
	rate := s.share * n.workload.PeakRate(rows, s.horizon, s.horizon+maxLookAhead)
	seconds := float64(max((rows.Hi-rows.Lo)/4, fewChanges)) / rate
	return uint64(min(max(seconds*workload.Second, 2*maxStep), maxLookAhead))
}

// planLocked adds so much more of a shard's time to the tape.
func (n *node) planLocked(s *shard, ahead uint64) {
	from := s.horizon
	s.horizon += ahead
	// The step of time that meets this entry ends before the horizon.
	n.planned = append(n.planned[:0], workload.PackedStep{At: s.horizon - maxStep, Kind: lookFurther})
	flush := func() {
		for i := range n.planned {
			n.planned[i].Owner = s.number
		}
		n.tape.add(n.planned)
		n.planned = n.planned[:0]
	}
	for h := range n.workload.ActiveRows(n.layout.Background(s.Span), from, s.horizon) {
		if n.planned = h.AppendSteps(n.planned, from, s.horizon); len(n.planned) >= prefetched {
			flush()
		}
	}
	flush()
}

// playLocked applies the tape up to now. As in TiKV, each shard's writes go together.
func (n *node) playLocked(now, lateBefore uint64) {
	steps := n.tape.take(now)
	n.following, n.dueNow = append(n.following[:0], make([]int32, len(steps))...), n.dueNow[:0]
	for i := range steps {
		if s := n.written[steps[i].Owner]; s != nil {
			n.dueNow = append(n.dueNow, s)
		}
	}
	prefetchRegistrations(n.dueNow)
	for i := len(steps) - 1; i >= 0; i-- {
		if s := n.written[steps[i].Owner]; s != nil && steps[i].Kind != lookFurther {
			n.following[i], s.firstDue = s.firstDue, int32(i)+1
		}
	}
	for i := range steps {
		switch s := n.written[steps[i].Owner]; {
		case s == nil:
		case steps[i].Kind == lookFurther:
			n.planLocked(s, n.lookAhead(s))
		case s.firstDue != 0:
			for ; s.firstDue != 0; s.firstDue = n.following[s.firstDue-1] {
				n.applyLocked(s, &steps[s.firstDue-1], lateBefore)
			}
			s.activeAt = now
			n.deliverLocked(s)
		}
	}
}

func (n *node) applyLocked(s *shard, step *workload.PackedStep, lateBefore uint64) {
	switch step.Kind {
	case workload.Prewrite:
		s.locks = append(s.locks, rowLock{step.Row, step.StartTS})
	case workload.Commit, workload.Rollback:
		s.unlockRow(step.Row)
	}
	if step.At < lateBefore && (step.Kind == workload.Commit || step.Kind == workload.OnePhase) {
		n.recorder.Late++
	}
	if s.inversion != nil && n.invertLocked(s, step) || !n.feedsLocked(s, step.Row, step.Kind, step.StartTS) {
		return
	}
	n.emitComputedLocked(s, n.encoder.rowOf(n.workload, step), origin{step.Row, step.At})
}

// unlockRow looks from both ends, since in a hot shard's long list most locks are near the oldest, and the rest near the newest.
func (s *shard) unlockRow(row workload.Row) {
	locks := s.locks
	for first, last := 0, len(locks)-1; first <= last; first, last = first+1, last-1 {
		if locks[last].row == row {
			locks[last], s.locks = locks[len(locks)-1], locks[:len(locks)-1]
			return
		}
		if locks[first].row == row {
			locks[first], s.locks = locks[0], locks[1:]
			return
		}
	}
}

var logTypes = [...]cdcpb.Event_LogType{
	workload.Prewrite: cdcpb.Event_PREWRITE,
	workload.Commit:   cdcpb.Event_COMMIT,
	workload.Rollback: cdcpb.Event_ROLLBACK,
	workload.OnePhase: cdcpb.Event_COMMITTED,
}

// stepEncoder makes rows of the feed from steps.
type stepEncoder struct {
	row row
	key []byte
}

// rowOf returns a row that is valid until the next call.
func (e *stepEncoder) rowOf(w *workload.Workload, step *workload.PackedStep) *row {
	r := &e.row
	e.key = w.AppendKey(e.key[:0], step.Row)
	w.Unpack(step, &r.value.computed, &r.old.computed)
	r.kind, r.key, r.startTS, r.commitTS, r.deletes = logTypes[step.Kind], e.key, step.StartTS, step.CommitTS, r.value.computed.Delete
	return r
}

// feedsLocked reports whether a write to a computed key is to be sent.
func (n *node) feedsLocked(s *shard, anchor workload.Row, kind workload.StepKind, startTS uint64) bool {
	if len(s.registrations) > 0 && n.layout.Raw().Contains(anchor) {
		n.rawWriteLocked(s, kind, startTS)
		return false
	}
	return len(s.registrations) > 0
}

// emitStepLocked is for the writes to computed keys that are not on the tape.
func (n *node) emitStepLocked(s *shard, h *workload.History, kind workload.StepKind, v workload.Version) {
	if !n.feedsLocked(s, h.Row, kind, v.StartTS) {
		return
	}
	var key [64]byte
	r := row{kind: logTypes[kind], key: h.AppendKey(key[:0]), change: computedChange(v)}
	if r.hasOldValue() {
		r.old.computed = h.Value(v.N - 1)
	}
	n.emitComputedLocked(s, &r, origin{})
}

func (n *node) emitComputedLocked(s *shard, r *row, from origin) {
	if n.emitLocked(r, from); len(n.batch.rows) >= maxBatchBytes {
		n.deliverLocked(s)
	}
}

// stepsDueLocked reports whether a background row has a step within a time.
func (n *node) stepsDueLocked(within time.Duration) bool {
	return n.tape.has(n.frontier+workload.Ticks(within), func(step *workload.PackedStep) bool { return step.Kind != lookFurther })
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
		n.emitLocked(&r, origin{})
	}
	n.deliverLocked(s)
}
