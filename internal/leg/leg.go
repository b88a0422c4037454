package leg

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/backfill"
	"github.com/fairfeed/fairfeed/internal/catalog"
	"github.com/fairfeed/fairfeed/internal/change"
	"github.com/fairfeed/fairfeed/internal/changelog"
	"github.com/fairfeed/fairfeed/internal/feed"
	"github.com/fairfeed/fairfeed/internal/keys"
	"github.com/fairfeed/fairfeed/internal/source"
	"github.com/fairfeed/fairfeed/internal/tso"
)

const (
	// maxFeedCatchUp is how far back a leg may start a shared feed. Older changes are its own to fetch.
	maxFeedCatchUp = 2 * time.Minute
	// historyWindow is how long the shards of a history read are spread over.
	historyWindow = 8 * time.Minute
	// replayWindow makes a replay pass the pages of other slices, as it pins the log while it runs.
	replayWindow = 5 * time.Second
	resolvePoll  = 50 * time.Millisecond
	// rateSteps is how many messages a second a rate-limited scan is cut into.
	rateSteps = 10
)

// watch is the part of feed.Watch that a leg uses.
type watch interface {
	News() <-chan struct{}
	Mark() feed.Mark
	GapTS() uint64
	Missing(ts uint64, ahead keys.Timeline) (missing keys.Set, upTo uint64)
}

// leg runs on one goroutine; others see only its progress.
type leg struct {
	service *Service
	request *pullerv1.ReadRequest
	ranges  keys.Set
	watch   watch
	out     sender

	sub       *catalog.Subscription
	heartbeat *time.Ticker
	scanRate  *rate.Limiter

	// The consumer has every change at or below ts, and at or below ahead where that is later.
	ts    uint64
	ahead keys.Timeline

	// replaying is set while the changes since a snapshot are fetched.
	replaying bool

	progress progress
}

func newLeg(s *Service, sub *catalog.Subscription, request *pullerv1.ReadRequest, send sender) *leg {
	l := &leg{service: s, request: request, ranges: legRanges(sub, request.Leg), out: send, ts: request.ResumeTs}
	l.setSubscription(sub)
	for _, step := range request.Ahead {
		l.ahead.Raise(keys.FromProto(step.Range), step.Ts)
	}
	l.progress.sentTS, l.progress.phase = l.ts, peerv1.LegReport_LOG
	if len(request.Unscanned) > 0 {
		l.progress.phase = peerv1.LegReport_SNAPSHOT
	}
	return l
}

func (l *leg) run(ctx context.Context) error {
	config := &l.service.config
	from := l.ts
	if now := config.Feed.Now(); tso.Sub(now, from) > maxFeedCatchUp {
		from = now
	}
	watch := config.Feed.Watch(l.ranges, from, l.sub.PreviousValues)
	defer watch.Close()
	return l.serve(ctx, watch)
}

func (l *leg) serve(ctx context.Context, watch watch) error {
	l.watch, l.heartbeat = watch, time.NewTicker(heartbeatInterval)
	defer l.heartbeat.Stop()

	cursor, err := l.catchUp(ctx)
	if err != nil {
		return err
	}
	defer cursor.Close()
	return l.tail(ctx, cursor)
}

// catchUp reads from the store until the log can take over.
func (l *leg) catchUp(ctx context.Context) (*changelog.Cursor, error) {
	log := l.service.config.Log
	if unscanned := keys.SetFromProto(l.request.Unscanned).Intersect(l.ranges); len(unscanned) > 0 {
		window := time.Duration(l.request.ScanWindowMs) * time.Millisecond
		if err := l.fetch(ctx, backfill.Request{Ranges: unscanned, TS: l.ts, Window: window}); err != nil {
			return nil, err
		}
		l.replaying = true
		defer func() { l.replaying = false }()
	}
	// The log keeps nothing for a scan, only what comes after it. The store has the rest.
	defer log.Pin(l.ts).Close()
	for {
		l.raiseTS(l.ahead.Min(l.ranges))
		if err := l.send(ctx, &pullerv1.ReadResponse{ResolvedTs: l.ts}); err != nil {
			return nil, err
		}
		if missing, upTo := l.watch.Missing(l.ts, l.ahead); len(missing) > 0 {
			if err := l.fetchMissing(ctx, missing, upTo); err != nil {
				return nil, err
			}
		} else if cursor, err := log.Seek(l.ranges.Subtract(source.Unfed), l.ts); err == nil {
			return cursor, nil
		}
	}
}

func (l *leg) raiseTS(ts uint64) {
	if ts > l.ts {
		l.ts = ts
		l.ahead.Forget(ts)
	}
}

// fetchMissing brings missing past upTo. It stops at a timestamp that the store
// has resolved, so the store's answer is final and the log takes over exactly there.
func (l *leg) fetchMissing(ctx context.Context, missing keys.Set, upTo uint64) error {
	l.progress.enter(peerv1.LegReport_HISTORY, nil)
	config := &l.service.config
	for {
		// A feed starts at upTo by decree; only the store moves it further.
		if _, resolved := config.Feed.Coverage(missing, false); resolved > upTo {
			return l.fetchHistory(ctx, missing, resolved, historyWindow)
		}
		if _, _, err := await(ctx, l, time.After(resolvePoll)); err != nil {
			return err
		}
	}
}

func (l *leg) fetchHistory(ctx context.Context, ranges keys.Set, ts uint64, window time.Duration) error {
	history := &backfill.History{From: l.ts, Ahead: slices.Clone(l.ahead), PreviousValues: l.sub.PreviousValues}
	if l.replaying {
		window = replayWindow
	}
	return l.fetch(ctx, backfill.Request{Ranges: ranges, TS: ts, History: history, Window: window})
}

// fetch sends the pages of one backfill.
func (l *leg) fetch(ctx context.Context, request backfill.Request) error {
	config := &l.service.config
	request.Owner = l.sub.ID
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
	var gone *backfill.GoneError
	switch {
	case errors.As(err, &gone):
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
	// Keys between the job's ranges were not read.
	done := ranges.Clip(page.Range)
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

// The errors with which a leg asks to be opened again from the consumer's position.
var (
	errGap        = status.Error(codes.Unavailable, "some changes must be fetched from the store")
	errFellBehind = status.Error(codes.Unavailable, changelog.ErrTruncated.Error())
)
