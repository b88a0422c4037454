package leg

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/base/budget"
	"github.com/fairfeed/fairfeed/internal/base/contain"
	"github.com/fairfeed/fairfeed/internal/base/throughput"
	"github.com/fairfeed/fairfeed/internal/capture/feed"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/schedule/headroom"
)

// watch is the part of feed.Watch that a leg uses.
type watch interface {
	News() <-chan struct{}
	Mark() feed.Mark
	Skip(passed uint64) uint64
	TakeFrontier() *feed.Frontier
	TakeGap() uint64
}

// leg sends from up to three goroutines: the log from one, what the log lacks from another, and a rolling snapshot from a third.
type leg struct {
	service *Service
	request *pullerv1.ReadRequest
	ranges  keys.Set
	watch   watch
	// host is its reader's.
	host string
	// sendBack ends the leg, for a reason that its reader is told.
	sendBack context.CancelCauseFunc
	// scanPace is shared with the subscription's other legs here.
	scanPace *scanPace

	sentBytes, snapshotRows *throughput.Share
	booking                 booking
	// unsent outlines the keys whose rows the snapshot has yet to send. It changes in place, and only during a send.
	unsent keys.Set
	// holes counts its ranges.
	holes    atomic.Int64
	pageTurn pageTurn
	// overlay is set for a rolling snapshot.
	overlay *overlay

	sub                   atomic.Pointer[catalog.Subscription]
	established, recalled atomic.Bool
	// borrowedTo is 0 unless its last repair read some log. It is then the first watermark that one has brought, or else the highest timestamp.
	borrowedTo atomic.Uint64
	// aged is the last forecast's, and aging paces the next.
	aged  atomic.Bool
	aging rate.Sometimes
	// sent is what the stream has been told that it has. Only transmitLocked changes it.
	sent      atomic.Pointer[keys.Progress]
	heartbeat *time.Ticker
	status    legStatus
	// window is set for a rolling snapshot whose reader is at the other end of a connection.
	window *window
	wire   wire
	guard  *headroom.Guard
	port   *budget.Waits
	// claim is the memory for the batch of the log that is being sent.
	claim budget.Claim

	out struct {
		// free has a token, which is held for a send. It goes in order of asking, so changes and pages alternate on a busy stream.
		free chan struct{}
		send sender
		// err is why a send failed. No message may follow that one, or its progress would cover changes that never went.
		err error
		// copies says that send keeps nothing of a message.
		copies bool
	}
}

func newLeg(s *Service, sub *catalog.Subscription, request *pullerv1.ReadRequest, send sender) *leg {
	l := &leg{service: s, request: request, ranges: legRanges(sub, request.Leg), scanPace: new(scanPace), guard: new(headroom.Guard)}
	l.sentBytes, l.snapshotRows = s.sentBytes.Of(sub.Name), s.snapshotRows.Of(sub.Name)
	l.aging.Interval = time.Second
	l.out.send, l.out.free = send, make(chan struct{}, 1)
	l.heartbeat, l.claim = time.NewTicker(heartbeatInterval), budget.NewClaim(context.Background())
	l.unlockOut()
	l.sub.Store(sub)
	l.sent.Store(new(keys.ProgressOf(request.Leg)))
	l.status.scanning = len(request.Unscanned) > 0
	// Keys that a change in place has added are a newcomer's, however old their subscription is.
	l.established.Store(request.Leg.Established && !l.status.scanning)
	return l
}

func (l *leg) progress() keys.Progress { return *l.sent.Load() }

// run has the feed follow the leg's keys for as long as it serves them.
func (l *leg) run(ctx context.Context) error {
	config := &l.service.config
	config.Starts.FollowFor(ctx, l.request.Leg, l.ranges)
	watch := config.Feed.Watch(l.ranges, config.Feed.Now(), NeededPrevious(l.sub.Load()))
	defer watch.Close()
	return l.serve(ctx, watch)
}

// serve sends the changes, with any snapshot that is owed before them or beside them.
func (l *leg) serve(ctx context.Context, watch watch) error {
	l.watch = watch
	defer l.heartbeat.Stop()
	defer l.lockOut() // no send may outlast the call
	group, ctx := contain.WithContext(ctx)
	t := newTail(ctx, l, group)
	defer t.close()
	switch unscanned := keys.SetFromProto(l.request.Unscanned).Intersect(l.ranges); {
	case len(l.request.Unscanned) == 0:
	case l.request.Rolling:
		overlay := l.beginOverlay()
		group.Go(func() error { return l.scanRolling(ctx, overlay, unscanned) })
	default:
		if err := l.scanExact(ctx, unscanned); err != nil {
			return err
		}
	}
	// A comparison wants no changes. For each slice of an audit, every shard might otherwise have to read its history.
	if l.request.Leg.Reader.GetExact() {
		l.sent.Store(&keys.Progress{TS: max(l.progress().TS, l.service.config.Feed.Now())})
	}
	group.Go(func() error { return t.run(ctx) })
	return group.Wait()
}
