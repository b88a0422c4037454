package leg

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/deliver/backfill"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

const (
	// A history read is due at once for a stream that is nearly up to date, which
	// has only met a gap. For a laggard it falls due after this long, behind other work.
	laggardAfter  = 15 * time.Second
	laggardWindow = 4 * time.Minute
	// Laggards take turns with the rest as one owner, or the polls of unfed keys, which are always due, could shut them out.
	laggards    = 1
	resolvePoll = 50 * time.Millisecond
)

// fetchMissing brings missing past upTo. It stops at a timestamp that the store
// has resolved, so the store's answer is final and the log takes over exactly there.
func (l *leg) fetchMissing(ctx context.Context, missing keys.Set, upTo uint64) error {
	l.progress.enter(peerv1.LegReport_HISTORY, nil)
	resolved := func() uint64 {
		_, ts := l.service.config.Feed.Coverage(missing, false)
		return ts
	}
	// A feed starts at upTo by decree; only the store moves it further.
	ts := resolved()
	for ; ts <= upTo; ts = resolved() {
		if _, _, err := await(ctx, l, time.After(resolvePoll)); err != nil {
			return err
		}
	}
	request := l.historyRequest(missing, ts)
	request.History.Resolved = resolved
	if tso.Sub(ts, l.ts) > laggardAfter {
		l.service.laggards.Add(1)
		defer l.service.laggards.Add(-1)
		// A leg that the log outran while it waited keeps its place, or it would be outrun again.
		if window := laggardWindow - time.Since(l.opened); window > 0 {
			request.Owner, request.Window = laggards, window
		}
	}
	return l.fetch(ctx, request)
}

func (l *leg) historyRequest(ranges keys.Set, ts uint64) backfill.Request {
	history := &backfill.History{From: l.ts, Ahead: slices.Clone(l.ahead), PreviousValues: l.sub.PreviousValues}
	return backfill.Request{Ranges: ranges, TS: ts, History: history}
}

// fetch sends the pages of one backfill.
func (l *leg) fetch(ctx context.Context, request backfill.Request) error {
	config := &l.service.config
	request.Shards = func() int { return int(config.Feed.Count(request.Ranges).Total) }
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	job := config.Backfill.Start(ctx, request)
	phase := peerv1.LegReport_SNAPSHOT
	if request.History != nil {
		phase = peerv1.LegReport_HISTORY
	}
	l.progress.enter(phase, job)
	for {
		pages, open, err := await(ctx, l, job.Pages())
		switch {
		case err != nil:
			return err
		case !open:
			return jobError(job.Err())
		case len(pages) == 0:
			if err := l.send(ctx, &pullerv1.ReadResponse{SlotsIdle: true}); err != nil {
				return err
			}
			continue
		}
		if request.History == nil {
			if err := l.giveWay(ctx); err != nil {
				return err
			}
		}
		if err := l.sendPages(ctx, &request, pages); err != nil {
			return err
		}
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
