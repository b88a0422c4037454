package leg

import (
	"context"
	"time"

	"github.com/fairfeed/fairfeed/internal/capture/changelog"
	"github.com/fairfeed/fairfeed/internal/capture/feed"
)

// replaySpeed is how many times faster than they were logged the changes after a snapshot are sent.
// Go has no priorities, so at full speed they would take the processors from every live stream.
const replaySpeed = 25

// unpacedBytes of a replay are too little to be in anyone's way, however long they took to log.
const unpacedBytes = 4 << 20

// replayPace spreads out the changes that a snapshot has left to send. Nil is full speed.
type replayPace struct {
	began     time.Time
	first     uint64
	sentBytes int
}

func (l *leg) newReplayPace(cursor *changelog.Cursor) *replayPace {
	if len(l.request.Unscanned) == 0 {
		return nil
	}
	return &replayPace{began: time.Now(), first: cursor.Passed()}
}

// keepPace waits while cursor is ahead of the pace, or live streams need the network.
func (l *leg) keepPace(ctx context.Context, p *replayPace, cursor *changelog.Cursor, sentBytes int) error {
	if p == nil {
		return l.pause(ctx, 0)
	}
	if err := l.giveWay(ctx); err != nil {
		return err
	}
	if p.sentBytes += sentBytes; p.sentBytes < unpacedBytes {
		p.began, p.first = time.Now(), cursor.Passed()
	}
	return l.pause(ctx, time.Duration(cursor.Passed()-p.first)*feed.PublishInterval/replaySpeed-time.Since(p.began))
}

func (l *leg) pause(ctx context.Context, delay time.Duration) (err error) {
	if delay > 0 {
		_, _, err = await(ctx, l, time.After(delay))
	} else {
		_, _, err = await(ctx, l, immediately)
	}
	return err
}

// immediately is always ready.
var immediately = func() <-chan struct{} {
	ready := make(chan struct{})
	close(ready)
	return ready
}()
