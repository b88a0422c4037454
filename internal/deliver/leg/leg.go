package leg

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/capture/changelog"
	"github.com/fairfeed/fairfeed/internal/capture/feed"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// maxFeedCatchUp is how far back an established leg may start a shared feed, whose catch-up waits for no spare capacity.
// Older changes, and a newcomer's, are its own to fetch.
const maxFeedCatchUp = 2 * time.Minute

// watch is the part of feed.Watch that a leg uses.
type watch interface {
	News() <-chan struct{}
	Mark() feed.Mark
	Skip(passed uint64) uint64
	GapTS() uint64
	Missing(ts uint64, ahead keys.Timeline) (missing keys.Set, upTo uint64)
}

// leg sends its changes from one goroutine, and a rolling snapshot from another.
type leg struct {
	service *Service
	request *pullerv1.ReadRequest
	ranges  keys.Set
	watch   watch
	// scanPace is shared with the subscription's other legs here.
	scanPace *scanPace

	sub         atomic.Pointer[catalog.Subscription]
	established atomic.Bool
	// unreadBlocks is how far it was from the end of the log at its last read.
	unreadBlocks atomic.Uint64
	heartbeat    *time.Ticker
	status       legStatus

	out struct {
		// lock is held for a send. It goes in order of asking, so changes and pages alternate on a busy stream.
		lock chan struct{}
		send sender
		// copies says that send keeps nothing of a message.
		copies bool
		// overlay is set while a rolling snapshot is unfinished.
		overlay *overlay
	}

	// The consumer has every change at or below ts, and at or below ahead where that is later.
	ts    uint64
	ahead keys.Timeline
	debt  debt
}

func newLeg(s *Service, sub *catalog.Subscription, request *pullerv1.ReadRequest, send sender) *leg {
	l := &leg{service: s, request: request, ranges: legRanges(sub, request.Leg), scanPace: new(scanPace), ts: request.ResumeTs}
	l.out.send, l.out.lock = send, make(chan struct{}, 1)
	l.sub.Store(sub)
	l.established.Store(request.Leg.Established)
	for _, step := range request.Ahead {
		l.ahead.Raise(keys.FromProto(step.Range), step.Ts)
	}
	l.status.sentTS, l.status.scanning = l.ts, len(request.Unscanned) > 0
	return l
}

// run has the feed follow the leg's keys for as long as it serves them.
func (l *leg) run(ctx context.Context) error {
	config := &l.service.config
	from, now, reach := l.ts, config.Feed.Now(), coldStart
	if l.established.Load() {
		reach = maxFeedCatchUp
	}
	if tso.Sub(now, from) > reach {
		from = now
	}
	watch := config.Feed.Watch(l.ranges, from, l.sub.Load().PreviousValues)
	defer watch.Close()
	return l.serve(ctx, watch)
}

// serve sends the changes, and beside them a rolling snapshot if one is owed.
func (l *leg) serve(ctx context.Context, watch watch) error {
	l.watch, l.heartbeat = watch, time.NewTicker(heartbeatInterval)
	defer l.heartbeat.Stop()
	if len(l.request.Unscanned) == 0 || !l.request.Rolling {
		return l.follow(ctx)
	}
	overlay := l.beginOverlay()
	defer l.endOverlay()
	both, ctx := errgroup.WithContext(ctx)
	both.Go(func() error { return l.follow(ctx) })
	both.Go(func() error { return l.scanRolling(ctx, overlay) })
	return both.Wait()
}

// follow sends the leg's changes, after any exact snapshot.
func (l *leg) follow(ctx context.Context) (err error) {
	l.recall()
	defer func() { l.leaveNote(err) }()
	cursor, err := l.catchUp(ctx)
	if err != nil {
		return err
	}
	defer cursor.Close()
	defer func() { l.noteStride(l.watch.Mark().TS) }()
	return l.tail(ctx, cursor)
}

// catchUp reads from the store until the log can take over.
func (l *leg) catchUp(ctx context.Context) (*changelog.Cursor, error) {
	log := l.service.config.Log
	// The log keeps what will be read next, as far as it can. The store has the rest.
	defer log.Pin(l.ts).Close()

	if len(l.request.Unscanned) > 0 && !l.request.Rolling {
		if err := l.scan(ctx, func() uint64 { return l.request.ResumeTs }); err != nil {
			return nil, err
		}
	}
	for {
		l.raiseTS(l.ahead.Min(l.ranges))
		if err := l.send(ctx, &pullerv1.ReadResponse{ResolvedTs: l.ts}); err != nil {
			return nil, err
		}
		missing, upTo := l.watch.Missing(l.ts, l.ahead)
		l.debt.upTo = max(l.debt.upTo, upTo)
		if l.wantsRefill(missing) {
			served, err := l.fetchInTimeOrder(ctx)
			if err != nil {
				return nil, err
			}
			if served {
				continue
			}
		}
		if len(missing) > 0 {
			if err := l.fetchMissing(ctx, missing, upTo); err != nil {
				return nil, err
			}
		} else if cursor, err := log.Seek(l.ranges, l.ts); err == nil {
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
