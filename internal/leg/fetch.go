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
	"github.com/fairfeed/fairfeed/internal/backfill"
	"github.com/fairfeed/fairfeed/internal/change"
	"github.com/fairfeed/fairfeed/internal/keys"
	"github.com/fairfeed/fairfeed/internal/tso"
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
	config := &l.service.config
	for {
		// A feed starts at upTo by decree; only the store moves it further.
		if _, resolved := config.Feed.Coverage(missing, false); resolved > upTo {
			var window time.Duration
			if tso.Sub(resolved, l.ts) > laggardAfter {
				// A leg that the log outran while it waited keeps its place, or it would be outrun again.
				window = max(laggardWindow-time.Since(l.opened), 0)
			}
			return l.fetchHistory(ctx, missing, resolved, window)
		}
		if _, _, err := await(ctx, l, time.After(resolvePoll)); err != nil {
			return err
		}
	}
}

func (l *leg) fetchHistory(ctx context.Context, ranges keys.Set, ts uint64, window time.Duration) error {
	history := &backfill.History{From: l.ts, Ahead: slices.Clone(l.ahead), PreviousValues: l.sub.PreviousValues}
	request := backfill.Request{Ranges: ranges, TS: ts, History: history, Window: window}
	if window > 0 {
		request.Owner = laggards
	}
	return l.fetch(ctx, request)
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
		page, open, err := await(ctx, l, job.Pages())
		switch {
		case err != nil:
			return err
		case !open:
			return jobError(job.Err())
		case request.History == nil:
			err = l.sendSnapshotPage(ctx, page)
		default:
			err = l.sendHistoryPage(ctx, page, request.Ranges)
		}
		if err != nil {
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

// sendSnapshotPage cuts a page into messages. Each carries the progress that it
// completes, so a leg can end after any of them and nothing is sent twice.
func (l *leg) sendSnapshotPage(ctx context.Context, page backfill.Page) error {
	for done := page.Range; done.Start < page.End; done.Start = done.End {
		head, rest, rows := change.Cut(page.Changes, l.scanRate.Burst(), maxMessageBytes)
		if page.Changes, done.End = rest, page.End; len(rest) > 0 {
			done.End = string(change.Key(rest))
		}
		if err := l.throttle(ctx, rows); err != nil {
			return err
		}
		message := &pullerv1.ReadResponse{Changes: head, Snapshot: true, Page: &pullerv1.Progress{Range: done.Proto(), Ts: page.TS}}
		if err := l.send(ctx, message); err != nil {
			return err
		}
		l.service.snapshotRows.Add(float64(rows))
		l.progress.update(func() { l.progress.snapshotRows += uint64(rows) })
	}
	return nil
}

// sendHistoryPage sends a page's changes like the log's, and then its progress.
func (l *leg) sendHistoryPage(ctx context.Context, page backfill.Page, ranges keys.Set) error {
	// The leg's keys between the job's ranges were not read.
	done := keys.Set{page.Range}.Subtract(l.ranges.Clip(page.Range).Subtract(ranges))
	message := &pullerv1.ReadResponse{Changes: page.Changes}
	for _, r := range done {
		message.Page = &pullerv1.Progress{Range: r.Proto(), Ts: page.TS}
		if err := l.sendChanges(ctx, message); err != nil {
			return err
		}
		l.ahead.Raise(r, page.TS)
		message = new(pullerv1.ReadResponse)
	}
	return nil
}

// throttle waits until rows more are within the subscription's rate limit.
func (l *leg) throttle(ctx context.Context, rows int) error {
	delay := l.scanRate.ReserveN(time.Now(), rows).Delay()
	if delay == 0 {
		return nil
	}
	l.progress.update(func() { l.progress.hindrance = "its scan rate limit" })
	defer l.progress.update(func() { l.progress.hindrance = "" })
	_, _, err := await(ctx, l, time.After(delay))
	return err
}
