package leg

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/capture/changelog"
	"github.com/fairfeed/fairfeed/internal/capture/feed"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/deliver/backfill"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// maxFeedCatchUp is how far back a leg may start a shared feed. Older changes are its own to fetch.
const maxFeedCatchUp = 2 * time.Minute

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
	opened  time.Time
	// outCopies says that out keeps nothing of a message.
	outCopies bool

	sub       *catalog.Subscription
	heartbeat *time.Ticker
	scanRate  *rate.Limiter

	// The consumer has every change at or below ts, and at or below ahead where that is later.
	ts    uint64
	ahead keys.Timeline

	progress progress
}

func newLeg(s *Service, sub *catalog.Subscription, request *pullerv1.ReadRequest, send sender) *leg {
	l := &leg{service: s, request: request, ranges: legRanges(sub, request.Leg), out: send, ts: request.ResumeTs, opened: time.Now()}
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
	// The log keeps what will be read next, as far as it can. The store has the rest.
	defer log.Pin(l.ts).Close()

	if unscanned := keys.SetFromProto(l.request.Unscanned).Intersect(l.ranges); len(unscanned) > 0 {
		delay, window := time.Duration(l.request.ScanDelayMs)*time.Millisecond, time.Duration(l.request.ScanWindowMs)*time.Millisecond
		if err := l.fetch(ctx, backfill.Request{Ranges: unscanned, TS: l.ts, Owner: l.sub.ID, Delay: delay, Window: window}); err != nil {
			return nil, err
		}
	}
	for {
		l.raiseTS(l.ahead.Min(l.ranges))
		if err := l.send(ctx, &pullerv1.ReadResponse{ResolvedTs: l.ts}); err != nil {
			return nil, err
		}
		if missing, upTo := l.watch.Missing(l.ts, l.ahead); len(missing) > 0 {
			if err := l.fetchMissing(ctx, missing, upTo); err != nil {
				return nil, err
			}
		} else if cursor, err := log.Seek(l.ranges.Subtract(tikv.Unfed), l.ts); err == nil {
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
