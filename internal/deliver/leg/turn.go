package leg

import (
	"context"
	"time"

	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/model/keys"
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

// snapshotTurn is the same for all of a newcomer's legs and on every puller, so that they agree on who goes first.
func snapshotTurn(sub *catalog.Subscription) turn {
	ticket := sub.Ticket()
	return turn{ticket.Lane(), ticket.Rank()}
}

// priority is the subscription's, unless the leg's snapshot or replay has aged.
func (l *leg) priority() queue.Priority {
	sub := l.sub.Load()
	l.aging.Do(func() { l.aged.Store(l.status.isScanning() && l.forecast().Aged) })
	if replay := l.status.history.Load(); l.aged.Load() || replay != nil && replay.Aged() {
		return queue.Aged
	}
	return sub.Ticket().Priority
}

func (l *leg) newcomerTurn() turn {
	t := snapshotTurn(l.sub.Load())
	t.lane.Priority = l.priority()
	return t
}

// changesTurn is for the changes that the leg owes in ranges. Repairs of about one size go one
// after another: by turns they could all take longer than the log lasts, and none would rejoin it.
func (l *leg) changesTurn(ranges keys.Set) turn {
	established, newcomer := l.established.Load(), l.newcomerTurn()
	if !established && l.sub.Load().Snapshot {
		return newcomer
	}
	config, ts := &l.service.config, l.progress().Min(ranges)
	debt := config.Feed.Count(ranges).Total * uint64(max(tso.Sub(config.Feed.Now(), ts)/time.Second, 1))
	if !established {
		newcomer.lane.Owner = queue.BySize(queue.Page, debt).Owner
		return newcomer
	}
	lane := queue.BySize(queue.History, debt)
	lane.Priority = l.sub.Load().Ticket().Priority
	return turn{lane, ts}
}

// awaitTurn waits until the puller can spare bytes, or until latest if that is not nil. Due orders a subscription's own work.
func (l *leg) awaitTurn(ctx context.Context, t turn, due time.Time, bytes int, latest <-chan time.Time) error {
	if bytes == 0 {
		return nil
	}
	pass := l.service.config.Sends.Ask(t.request(due, l.wire.bytes(bytes)))
	select {
	case <-pass.Granted():
		return nil
	default:
	}
	defer pass.Withdraw()
	defer l.status.hinder(atSendGate)()
	_, _, err := awaitUntil(ctx, l, pass.Granted(), latest)
	return err
}
