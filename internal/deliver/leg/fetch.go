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

// fetchMissing brings missing past upTo. It stops at a timestamp that the store
// has resolved, so the store's answer is final and the log takes over exactly there.
func (l *leg) fetchMissing(ctx context.Context, missing keys.Set, upTo uint64) error {
	l.status.update(func() { l.status.behindLog = true })
	defer l.status.update(func() { l.status.behindLog = false })
	var highest uint64 // the feed's figure falls while merged shards register
	resolved := func() uint64 {
		_, ts := l.service.config.Feed.Coverage(missing, false)
		highest = max(highest, ts)
		return highest
	}
	for resolved() <= upTo {
		if _, _, err := await(ctx, l, time.After(resolvePoll)); err != nil {
			return err
		}
	}
	history := &backfill.History{From: l.ts, Ahead: slices.Clone(l.ahead), PreviousValues: l.sub.Load().PreviousValues, Resolved: resolved}
	turn, began := l.changesTurn(missing), time.Now()
	clock := func(n int) (since, due time.Time) { return time.Now(), began.Add(scanWindow + time.Duration(n)) }
	defer l.status.history.Store(nil)
	return l.fetch(ctx, backfill.Request{Ranges: missing, Source: history, Lane: turn.lane, Rank: turn.rank, Clock: clock}, &l.status.history)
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
