package feed

import (
	"context"
	"errors"
	"time"

	"github.com/fairfeed/fairfeed/internal/capture/assembly"
	"github.com/fairfeed/fairfeed/internal/capture/keyspace"
	"github.com/fairfeed/fairfeed/internal/capture/locks"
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

// poll advances a shard for which a registration is of no use: it has unfed keys, or writes
// to its neighbouring unfed keys end its registrations. See journal/r-keys.md.
type poll struct {
	route    tikv.Route
	failures int
	// It asks the shard to resolve up to now, and reads the changes above from and at or below to.
	from, to, now uint64

	rows  []tikv.Row
	bytes int64
	// overflowed says that the rows did not fit in memory.
	overflowed bool
	safepoint  uint64
}

// polls reports whether s is to be polled rather than registered.
func (s *shard) polls() bool { return s.route.Unfed() || time.Now().Before(s.attempt.pollUntil) }

// startPollLocked uses a slot that s was given.
func (n *node) startPollLocked(s *shard, ticket *slots.Ticket) {
	f := n.feed
	ctx, stop := context.WithCancel(f.life)
	s.attempt.stopPoll = stop
	p := &poll{route: s.route, failures: s.attempt.failures, from: s.checkpoint(), now: f.Now()}
	f.workers.Go(func() {
		defer stop()
		err := p.read(ctx, f)
		if refusal, ok := errors.AsType[*tikv.ShardError](err); ok && refusal.Reason == tikv.Busy {
			ticket.Refused()
		}
		ticket.Release()
		if err == nil && p.to > p.from {
			p.safepoint, err = f.store.Safepoint(ctx)
		}
		n.lock()
		if ctx.Err() == nil { // or else s has been interrupted
			n.endPollLocked(s, p, err)
		}
		n.mu.Unlock()
		f.awaitLogLocked()
		f.mu.Unlock()
		f.pollMemory.Add(-p.bytes)
	})
}

func (p *poll) read(ctx context.Context, f *Feed) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(locks.Timeout.Delay(p.failures+1), cancel)
	defer silence.Stop()
	p.to, err = f.store.Resolve(ctx, p.route, p.from, p.now)
	if err != nil || p.to == p.from {
		return err
	}
	heard := func() { silence.Reset(catchUpPatience(p.failures)) }
	heard()
	request := tikv.HistoryRequest{Route: p.route, Span: p.route.Range, From: p.from, To: p.to, Heard: heard}
	return f.store.History(ctx, request, func(row *tikv.Row) bool {
		p.overflowed = !f.pollMemory.TryTake(assembly.RowBytes(row))
		if !p.overflowed {
			p.rows, p.bytes = append(p.rows, row.Clone()), p.bytes+assembly.RowBytes(row)
		}
		return !p.overflowed
	})
}

// endPollLocked logs what p has read, and schedules the next poll. The caller holds both mutexes.
func (n *node) endPollLocked(s *shard, p *poll, err error) {
	f, a := n.feed, s.attempt
	if refusal, ok := errors.AsType[*tikv.ShardError](err); ok {
		f.rejectedLocked(s, refusal)
		return
	}
	if err != nil {
		f.metrics.retries.WithLabelValues("poll_failed").Inc()
		f.failLocked(s, err.Error())
		return
	}
	if p.to > p.from {
		n.logPollLocked(s, p)
	}
	rest := pollInterval
	if len(p.rows) == 0 && p.to == p.now {
		// An idle shard is kept as fresh as its node's others, unless it is one of so many that the polls would be a load.
		crowd := min(time.Duration(f.table.Around(s).States[polled])*time.Second/crowdOfPolls, time.Second)
		rest = max(rest, crowd, time.Duration(n.pulse.roundTicks)*tickInterval)
	}
	*a = attempt{began: time.Now().Add(rest), hinted: true, pollUntil: a.pollUntil}
	if p.to < p.now && tso.Sub(p.now, p.to) >= locks.Lifetime {
		a.cause = heldByTransaction
		f.resolver.Report(s.route, p.to)
	}
	s.SetState(polled)
	f.wakeAtLocked(s, a.began)
}

func (n *node) logPollLocked(s *shard, p *poll) {
	n.noteSafepointLocked(s, p.safepoint)
	if p.overflowed {
		n.gapLocked(s, p.to, "out_of_memory")
	}
	n.finishCatchUpLocked(s, p.rows)
	n.raiseLocked(s, p.to)
	n.publishLocked()
	n.feed.showResolvedLocked(s)
}
