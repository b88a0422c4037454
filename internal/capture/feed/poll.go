package feed

import (
	"context"
	"errors"
	"time"

	"github.com/fairfeed/fairfeed/internal/capture/keyspace"
	"github.com/fairfeed/fairfeed/internal/capture/locks"
	"github.com/fairfeed/fairfeed/internal/capture/poll"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/schedule/slots"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

const (
	// pollInterval is the rest between the polls of a shard that is being written.
	pollInterval = 200 * time.Millisecond
	// So many polled neighbours make an idle shard rest for a second, which is TiKV's default resolved interval.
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
		Route: s.route, From: s.checkpoint(), Now: f.Now(), Memory: f.pollMemory,
		ResolveTimeout: locks.Timeout.Delay(s.attempt.failures + 1), Patience: n.catchUpPatienceLocked(s.attempt.failures),
	}
	f.workers.Go(func() {
		defer stop()
		result, err := poll.Read(ctx, f.store, request)
		if refusal, ok := errors.AsType[*tikv.ShardError](err); ok && refusal.Reason == tikv.Busy {
			ticket.Refused()
		}
		ticket.Release()
		var safepoint uint64
		if err == nil && result.To > request.From {
			safepoint, err = f.store.Safepoint(ctx)
		}
		n.lock()
		refusal, refused := errors.AsType[*tikv.ShardError](err)
		switch {
		case ctx.Err() != nil: // s has been interrupted
		case refused:
			f.rejectedLocked(s, refusal)
		case err != nil:
			f.metrics.retries.WithLabelValues("poll_failed").Inc()
			f.failLocked(s, err.Error())
		default:
			n.logPollLocked(s, result, safepoint)
			n.restLocked(s, result, request.Now)
		}
		n.mu.Unlock()
		f.awaitLogLocked()
		f.mu.Unlock()
		f.pollMemory.Add(-result.Bytes)
	})
}

// logPollLocked publishes what a poll has read. The caller holds both mutexes.
func (n *node) logPollLocked(s *shard, result poll.Result, safepoint uint64) {
	if result.To <= s.checkpoint() {
		return
	}
	n.noteSafepointLocked(s, safepoint)
	if result.Overflowed {
		n.gapLocked(s, result.To, "out_of_memory")
	}
	n.finishCatchUpLocked(s, result.Rows)
	n.raiseLocked(s, result.To)
	n.publishLocked()
	n.feed.showResolvedLocked(s)
}

// restLocked schedules the poll after one that was asked to resolve up to now.
func (n *node) restLocked(s *shard, result poll.Result, now uint64) {
	f, a, rest := n.feed, s.attempt, pollInterval
	if len(result.Rows) == 0 && result.To == now {
		// An idle shard is kept as fresh as its node's others, unless it is one of so many that the polls would be a load.
		crowd := min(time.Duration(f.table.Around(s).States[polled])*time.Second/crowdOfPolls, time.Second)
		rest = max(rest, crowd, time.Duration(n.pulse.roundTicks)*tickInterval)
	}
	*a = attempt{began: time.Now().Add(rest), hinted: true, pollUntil: a.pollUntil}
	if result.To < now && tso.Sub(now, result.To) >= locks.Lifetime {
		a.cause = heldByTransaction
		f.resolver.Report(s.route, result.To)
	}
	s.SetState(polled)
	f.wakeAtLocked(s, a.began)
}
