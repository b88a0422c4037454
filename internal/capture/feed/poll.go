package feed

import (
	"context"
	"errors"
	"time"

	"github.com/fairfeed/fairfeed/internal/capture/keyspace"
	"github.com/fairfeed/fairfeed/internal/capture/locks"
	"github.com/fairfeed/fairfeed/internal/capture/poll"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/schedule/queue"
	"github.com/fairfeed/fairfeed/internal/schedule/slots"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// A shard is polled as often as its node resolves the others, since no watermark could be fresher anyway.
// Each poll makes the node write some lines to its own log, so these bounds make polls rarer still.
const (
	// minPollPeriod holds even on a node that resolves more often.
	minPollPeriod = 200 * time.Millisecond
	// usualPollPeriod is TiKV's default resolved interval. It holds even after a round that was late.
	usualPollPeriod = time.Second
	// maxPollPeriod is reached by an idle shard whose polls take a catch-up. It leaves lag under five seconds.
	maxPollPeriod = 3 * time.Second
	// An idle shard's period grows with the number of its polled neighbours, up to usualPollPeriod at crowdOfPolls.
	crowdOfPolls = keyspace.MaxLeafEntries / 2
)

// polls reports whether s is to be polled rather than registered.
func (s *shard) polls() bool { return s.route.Unfed() || time.Now().Before(s.attempt.pollUntil) }

// startPollLocked uses a slot that s was given.
func (n *node) startPollLocked(s *shard, ticket *slots.Ticket) {
	f := n.feed
	ctx, stop := context.WithCancel(f.life)
	s.attempt.stopPoll = stop
	request := poll.Request{
		Route: s.route, From: s.checkpoint(), Goal: f.Now(), Ahead: s.attempt.polledAhead, Idle: s.attempt.idlePolls > 0, Memory: f.pollMemory,
		ResolveTimeout: locks.Timeout.Delay(s.attempt.failures + 1), Patience: n.longestPoll.patience(s.attempt.stalls, 0),
		Parallel: f.parallelPollLocked(s),
	}
	if request.Idle && tso.Sub(f.Now(), n.pulse.highTS) < 2*n.pollPeriodLocked() {
		request.Goal, request.Settled = n.pulse.highTS, true
	}
	f.workers.Go(func() {
		defer stop()
		began := time.Now()
		result, err := poll.Read(ctx, f.store, request)
		took := time.Since(began)
		if refusal, ok := errors.AsType[*tikv.ShardError](err); ok && refusal.Reason == tikv.Busy {
			ticket.Refused()
		}
		ticket.Release()
		var safepoint uint64
		if err == nil && (result.To > request.From || result.CaughtUp) {
			safepoint, err = f.store.Safepoint(ctx)
		}
		n.lock()
		refusal, refused := errors.AsType[*tikv.ShardError](err)
		switch {
		case ctx.Err() != nil: // s has been interrupted
		case refused:
			f.rejectedLocked(s, refusal)
		case err != nil && result.CaughtUp && took >= request.Patience:
			f.stalledLocked(s)
		case err != nil:
			f.metrics.retries.WithLabelValues("poll_failed").Inc()
			f.failLocked(s, err.Error())
		default:
			if result.CaughtUp {
				n.longestPoll.note(took)
			}
			n.logPollLocked(s, result, safepoint)
			n.restLocked(s, request, result)
		}
		n.mu.Unlock()
		f.awaitLogLocked()
		f.mu.Unlock()
		f.pollMemory.Add(-result.Bytes)
	})
}

// parallelPollLocked lets a poll that must read every stored version take more slots, as history does. A standby's takes none.
func (f *Feed) parallelPollLocked(s *shard) *tikv.Parallel {
	task := slots.Task{Node: s.route.Node, Class: queue.History, Owner: polledShards}
	parallel := &tikv.Parallel{Acquire: func(ctx context.Context) (func(), error) {
		ticket, err := f.slots.Acquire(ctx, task)
		return ticket.Release, err
	}}
	if class, _ := f.urgency(s); class != queue.Standby && s.attempt.parallel != nil {
		parallel.PageEnds = s.attempt.parallel.PageEnds
	}
	return parallel
}

// logPollLocked publishes what a poll has read. The caller holds both mutexes.
func (n *node) logPollLocked(s *shard, result poll.Result, safepoint uint64) {
	if result.To <= s.resolved && len(result.Rows) == 0 && result.GapTS == 0 {
		return
	}
	n.noteSafepointLocked(s, safepoint)
	if result.GapTS > s.checkpoint() {
		s.rows.Miss(result.GapTS)
		n.gapLocked(s, result.GapTS, "out_of_memory")
	}
	n.finishCatchUpLocked(s, result.Rows)
	n.raiseLocked(s, result.To)
	n.publishLocked()
	n.feed.showResolvedLocked(s)
}

// pollPeriodLocked returns the time between two polls of a shard that is being written.
func (n *node) pollPeriodLocked() time.Duration {
	return min(max(time.Duration(n.pulse.roundTicks)*tickInterval, minPollPeriod), usualPollPeriod)
}

// restLocked schedules the next poll of s.
func (n *node) restLocked(s *shard, request poll.Request, result poll.Result) {
	f, a, period := n.feed, s.attempt, n.pollPeriodLocked()
	next := attempt{hinted: true, pollUntil: a.pollUntil, staleLock: a.staleLock, polledAhead: result.Ahead, parallel: request.Parallel}
	switch {
	case max(result.To, request.From) < request.Goal:
		isOld := func(ts uint64) bool { return tso.Sub(request.Goal, ts) >= locks.Lifetime || f.agedUnseen(ts) }
		if heldAt := max(result.To, request.From); isOld(heldAt) {
			next.cause = heldByTransaction
			f.resolver.Report(s.route, heldAt)
		}
		for startTS := range result.Locks {
			if isOld(startTS) {
				f.resolver.Report(s.route, startTS)
			}
		}
		if len(result.Locks) > 0 && len(result.Rows) == 0 {
			next.idlePolls = 1
		}
	case len(result.Rows) == 0 && result.GapTS == 0:
		next.idlePolls = 1
		if result.CaughtUp {
			next.idlePolls += a.idlePolls
		}
		crowd := min(time.Duration(f.table.Around(s).States[polled])*usualPollPeriod/crowdOfPolls, usualPollPeriod)
		period = min(time.Duration(next.idlePolls)*max(period, crowd), maxPollPeriod)
	}
	// The period counts from the timestamp that this poll aimed at. If the node had resolved that,
	// the next poll comes just after one of its later rounds, and can aim at that round's timestamp.
	// After an outage of placement the goal can be far ahead of Now, which has stood still.
	sinceGoal := max(tso.Sub(f.Now(), request.Goal), 0)
	next.began = time.Now().Add(max(period-sinceGoal, 0) + tickInterval)
	*a, s.caughtUpTS = next, result.Ahead.To
	s.SetState(polled)
	f.wakeAtLocked(s, a.began)
}
