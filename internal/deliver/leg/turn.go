package leg

import (
	"context"
	"math"
	"time"

	"golang.org/x/time/rate"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/capture/feed"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/schedule/headroom"
	"github.com/fairfeed/fairfeed/internal/schedule/queue"
)

// turn is where some work of a leg stands at the scheduler.
type turn struct {
	lane queue.Lane
	rank uint64
}

func (t turn) request(due time.Time, bytes int) headroom.Request {
	return headroom.Request{Lane: t.lane, Rank: t.rank, Due: due, Cost: queue.Cost{Bytes: int64(bytes)}}
}

// snapshotTurn is the same for all of a newcomer's legs and on every puller, so that they agree on who goes first. An id is a time of creation.
func snapshotTurn(sub *catalog.Subscription) turn {
	return turn{queue.BySize(queue.Page, sub.Census.Shards), sub.ID}
}

// changesTurn is for the changes that the leg owes in ranges. Repairs of about one size go one
// after another: by turns they could all take longer than the log lasts, and none would rejoin it.
func (l *leg) changesTurn(ranges keys.Set) turn {
	established, newcomer := l.established.Load(), snapshotTurn(l.sub.Load())
	if !established && l.sub.Load().Snapshot {
		return newcomer
	}
	config := &l.service.config
	debt := config.Feed.Count(ranges).Total * uint64(max(tso.Sub(config.Feed.Now(), l.ts)/time.Second, 1))
	if !established {
		return turn{queue.BySize(queue.Page, debt), newcomer.rank}
	}
	return turn{queue.BySize(queue.History, debt), l.ts}
}

// awaitTurn waits until the puller can spare bytes, or until latest if that is not nil. Due orders a subscription's own work.
func (l *leg) awaitTurn(ctx context.Context, t turn, due time.Time, bytes int, latest <-chan time.Time) error {
	if bytes == 0 {
		return nil
	}
	pass := l.service.config.Sends.Ask(t.request(due, bytes))
	select {
	case <-pass.Granted():
		return nil
	default:
	}
	defer pass.Withdraw()
	defer l.status.hinder(func() string {
		shortage, _ := l.service.config.Sends.Shortage()
		return shortage
	})()
	_, _, err := awaitUntil(ctx, l, pass.Granted(), latest)
	return err
}

// AwaitRelay waits until a gateway can spare its link, in and out, for bytes that a newcomer gets from another puller.
func (s *Service) AwaitRelay(ctx context.Context, reader *pullerv1.Reader, bytes int) error {
	sub, err := s.identify(ctx, reader) // A gateway keeps its first reader through changes in place.
	if err != nil {
		return err
	}
	request := snapshotTurn(sub).request(sub.StartTime, bytes)
	if err := s.config.Backfill.Gate.Wait(ctx, request); err != nil {
		return err
	}
	return s.config.Sends.Wait(ctx, request)
}

const (
	// probation is how long a newcomer must keep up on spare capacity before its changes count as live.
	probation = 2 * time.Second
	// Those created within firstCohort of the oldest subscription have nobody to give way to.
	firstCohort = 5 * time.Second
	// An established leg that is behind may send a block in this time without asking. That is
	// its live share, and a little more, so it gains ground however little there is to spare.
	freeBlockTime = feed.PublishInterval * 19 / 20
)

// established reports whether a stream that opens at a position needs no probation.
func (s *Service) established(sub *catalog.Subscription, at position.Position) bool {
	if len(at.Unscanned) > 0 && sub.Edition == 0 { // a scan that a change in place has added makes no newcomer
		return false
	}
	return at.TS > sub.StartTS || sub.CreateTime.Sub(s.config.Catalog.FirstCreated()) < firstCohort
}

// replayPace decides which of a leg's changes from the log are live, and makes the others wait their turn.
type replayPace struct {
	leg *leg
	// turn is worked out anew now and then, since that takes the feed's mutex.
	turns  rate.Sometimes
	turn   turn
	behind bool
	// lastFree is when it last sent without a turn, and firstAtEnd when it first had nothing more to send.
	lastFree, firstAtEnd time.Time
}

func newReplayPace(l *leg) *replayPace {
	return &replayPace{leg: l, turns: rate.Sometimes{Interval: probation}}
}

func (p *replayPace) live() bool { return p.leg.established.Load() && !p.behind }

// send sends a batch from so many blocks, in parts if it is large. Its progress goes with the last.
func (p *replayPace) send(ctx context.Context, batch *pullerv1.ReadResponse, blocks uint64) error {
	l := p.leg
	most := maxMessageBytes
	if !p.live() {
		most = l.messageBytes()
	}
	freeByteTime := float64(blocks) * float64(freeBlockTime) / float64(max(len(batch.Changes), 1))
	for {
		part := batch
		if len(batch.Changes) > most*3/2 { // a batch of the log is just over the limit
			part = new(pullerv1.ReadResponse)
			part.Changes, batch.Changes, _ = change.Cut(batch.Changes, math.MaxInt, most)
		}
		if err := p.await(ctx, len(part.Changes), time.Duration(freeByteTime*float64(len(part.Changes)))); err != nil {
			return err
		}
		if err := l.send(ctx, part); err != nil || part == batch {
			return err
		}
	}
}

// await waits for a turn. An established leg goes without when freeAfter has passed since it last did, so its turns are all gain.
func (p *replayPace) await(ctx context.Context, bytes int, freeAfter time.Duration) error {
	l := p.leg
	if p.live() {
		return nil
	}
	var latest <-chan time.Time
	if free := p.lastFree.Add(freeAfter); l.established.Load() {
		defer p.spend(free)
		if time.Until(free) <= 0 {
			return nil
		}
		latest = time.After(time.Until(free))
	}
	p.turns.Do(func() { p.turn = l.changesTurn(l.ranges) })
	// An exact snapshot's pages go first, since a slot that they leave idle is lost. A rolling one's wait for its changes.
	var due time.Time
	if !l.request.Rolling {
		due = time.Now().Add(scanWindow)
	}
	return l.awaitTurn(ctx, p.turn, due, bytes, latest)
}

// spend notes a send that was free from then on. Time that a blocked connection cost is made up, as far as a heartbeat.
func (p *replayPace) spend(free time.Time) {
	if late := time.Since(free); late >= 0 {
		p.lastFree = time.Now().Add(-min(late, heartbeatInterval))
	}
}

// note follows each batch.
func (p *replayPace) note(behind bool) {
	p.behind = behind
	switch l := p.leg; {
	case behind || l.established.Load() || l.status.isScanning():
	case p.firstAtEnd.IsZero():
		p.firstAtEnd = time.Now()
	case time.Since(p.firstAtEnd) > probation:
		l.established.Store(true)
	}
}
