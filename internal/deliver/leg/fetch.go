package leg

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/internal/deliver/backfill"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

const resolvePoll = 50 * time.Millisecond

// fetchMissing brings missing past upTo, in key order. It stops at a timestamp
// that the store has resolved, so the store's answer is final and the log takes over exactly there.
func (l *leg) fetchMissing(ctx context.Context, missing keys.Set, upTo uint64) error {
	defer l.status.behind()()
	l.debt.keyOrder = true
	resolved := l.resolved(missing)
	request, err := l.historyRequest(ctx, missing, upTo, resolved)
	if err != nil {
		return err
	}
	request.Source = &backfill.History{From: l.ts, Ahead: slices.Clone(l.ahead), PreviousValues: l.sub.Load().PreviousValues, Resolved: resolved}
	return l.fetch(ctx, request, &l.status.history)
}

// behind shows that the leg reads history, until over is called.
func (s *legStatus) behind() (over func()) {
	s.update(func() { s.behindLog = true })
	return func() {
		s.history.Store(nil)
		s.update(func() { s.behindLog = false })
	}
}

// resolved returns a function that says how far the store has resolved ranges.
func (l *leg) resolved(ranges keys.Set) func() uint64 {
	var highest uint64 // the feed's figure falls while merged shards register
	return func() uint64 {
		_, ts := l.service.config.Feed.Coverage(ranges, false)
		highest = max(highest, ts)
		return highest
	}
}

// historyRequest waits until the store has resolved ranges past upTo. The caller sets the source.
func (l *leg) historyRequest(ctx context.Context, ranges keys.Set, upTo uint64, resolved func() uint64) (backfill.Request, error) {
	for resolved() <= upTo {
		if _, _, err := await(ctx, l, time.After(resolvePoll)); err != nil {
			return backfill.Request{}, err
		}
	}
	turn, began := l.changesTurn(ranges), time.Now()
	clock := func(n int) (since, due time.Time) { return time.Now(), began.Add(scanWindow + time.Duration(n)) }
	return backfill.Request{Ranges: ranges, Lane: turn.lane, Rank: turn.rank, Clock: clock}, nil
}

// fetch sends the pages of one backfill, and shows its job in shown.
func (l *leg) fetch(ctx context.Context, request backfill.Request, shown *atomic.Pointer[backfill.Job]) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	job := l.service.config.Backfill.NewJob(request)
	shown.Store(job) // before it reads a page, which an overlay must know of
	job.Start(ctx)
	for {
		pages, open, err := await(ctx, l, job.Pages())
		switch {
		case err != nil:
			return err
		case !open:
			return jobError(job.Err())
		}
		if err := l.sendPages(ctx, &request, pages); err != nil {
			return err
		}
		job.Done()
	}
}

func jobError(err error) error {
	switch gone, isGone := errors.AsType[*backfill.GoneError](err); {
	case isGone:
		return status.Error(codes.OutOfRange, gone.Error())
	case errors.Is(err, backfill.ErrRowTooLarge):
		return status.Error(codes.FailedPrecondition, err.Error())
	}
	return status.FromContextError(err).Err()
}
