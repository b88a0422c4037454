package sink

import (
	"context"
	"sync"
	"time"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

// ackPatience is how long rows may wait so that a watermark need not wait for the next flush.
// The first gets longer, since a destination that keeps failing may take no second flush from any writer.
const ackPatience, firstAckPatience = 100 * time.Millisecond, 2 * time.Second

// acker is the part of a stream that stores positions.
type acker interface {
	Ack(position []byte)
	Flush(context.Context) error
}

// announcer gives a writer only the watermarks whose positions are acknowledged. The next owner
// would otherwise repeat changes from below one, which takes keys back for a reader who goes by order.
type announcer struct {
	destination.Writer
	ctx     context.Context
	stream  acker
	running sync.WaitGroup

	// acked is the last watermark of this epoch whose position is durable.
	acked uint64
	// acking, unless nil, will have the next one, or 0 if that has failed.
	acking chan uint64
}

func (a *announcer) Begin(epoch uint64) {
	a.acked, a.acking = 0, nil
	a.Writer.Begin(epoch)
}

func (a *announcer) Flush(checkpoint destination.Checkpoint) error {
	if len(a.acking) > 0 {
		a.took(<-a.acking)
	}
	if err := a.flushAcked(checkpoint); err != nil || a.acking != nil || checkpoint.Watermark <= a.acked {
		return err
	}
	acking := make(chan uint64, 1)
	a.acking = acking
	a.stream.Ack(checkpoint.Position)
	a.running.Go(func() {
		if a.stream.Flush(a.ctx) == nil {
			acking <- checkpoint.Watermark
		} else {
			acking <- 0
		}
	})
	patience := ackPatience
	if a.acked == 0 {
		patience = firstAckPatience
	}
	select {
	case watermark := <-acking:
		a.took(watermark)
		return a.flushAcked(checkpoint)
	case <-time.After(patience):
		return nil
	}
}

func (a *announcer) took(watermark uint64) { a.acked, a.acking = max(a.acked, watermark), nil }

func (a *announcer) flushAcked(checkpoint destination.Checkpoint) error {
	checkpoint.Watermark = min(checkpoint.Watermark, a.acked)
	return a.Writer.Flush(checkpoint)
}
