package leg

import (
	"bytes"
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/capture/changelog"
	"github.com/fairfeed/fairfeed/internal/capture/feed"
	"github.com/fairfeed/fairfeed/internal/model/change"
)

// maxMarks bounds the marks that wait for a slow consumer.
const maxMarks = 1024

// The errors with which a leg asks to be opened again from the consumer's position.
var (
	errGap        = status.Error(codes.Unavailable, "some changes must be fetched from the store")
	errFellBehind = status.Error(codes.Unavailable, changelog.ErrTruncated.Error())
)

// marks are the resolved timestamps that a leg may report once its cursor gets to them.
type marks struct {
	queue  []feed.Mark
	lastTS uint64
}

// add queues mark if it is new. A full queue is thinned by half.
func (m *marks) add(mark feed.Mark) {
	if mark.TS <= m.lastTS {
		return
	}
	m.lastTS = mark.TS
	if len(m.queue) == maxMarks {
		for i := range maxMarks / 2 {
			m.queue[i] = m.queue[2*i]
		}
		m.queue = m.queue[:maxMarks/2]
	}
	m.queue = append(m.queue, mark)
}

// reached returns the highest timestamp of the marks within the first blocks, or 0.
func (m *marks) reached(blocks uint64) (ts uint64) {
	n := 0
	for ; n < len(m.queue) && m.queue[n].Blocks <= blocks; n++ {
		ts = max(ts, m.queue[n].TS)
	}
	m.queue = m.queue[:copy(m.queue, m.queue[n:])]
	return ts
}

// tail sends the log from cursor on.
func (l *leg) tail(ctx context.Context, cursor *changelog.Cursor) error {
	var marks marks
	var resolved uint64
	pace, highestAhead := newReplayPace(l), l.ahead.Max()
	for {
		mark, from := l.watch.Mark(), l.watch.Skip(cursor.Passed())
		cursor.SkipTo(from)
		marks.add(mark)
		l.unreadBlocks.Store(max(mark.Blocks, from) - from)
		batch, err := cursor.Read()
		switch {
		case err != nil:
			return errFellBehind
		case l.watch.GapTS() > l.ts:
			return errGap
		case batch.LowTS <= max(l.ts, highestAhead) || batch.HasPrevious && !l.sub.Load().PreviousValues:
			batch.Changes = l.trim(batch.Changes)
		}

		message := &pullerv1.ReadResponse{Changes: batch.Changes, InStep: l.debt.forgotten && batch.More}
		if !l.out.copies {
			message.Changes = bytes.Clone(batch.Changes)
		}
		resolved = max(resolved, batch.Resolved, marks.reached(cursor.Passed()))
		if resolved > l.ts {
			l.noteStride(resolved)
			l.raiseTS(resolved)
			message.ResolvedTs = resolved
		}
		if len(message.Changes) > 0 || message.ResolvedTs != 0 {
			if err := pace.send(ctx, message, cursor.Passed()-from); err != nil {
				return err
			}
		}
		batch.Recycle()

		news := l.watch.News()
		pace.note(batch.More)
		if batch.More {
			news = immediately
		}
		if _, _, err := await(ctx, l, news); err != nil {
			return err
		}
	}
}

// immediately is always ready.
var immediately = func() <-chan struct{} {
	ready := make(chan struct{})
	close(ready)
	return ready
}()

// trim drops what the consumer already has, and the previous values that it did not ask for.
func (l *leg) trim(encoded []byte) []byte {
	previousValues := l.sub.Load().PreviousValues
	return change.Filter(encoded, func(c *change.Change) bool {
		if !previousValues {
			c.PreviousValue = nil
		}
		return c.CommitTS > l.ts && (len(l.ahead) == 0 || c.CommitTS > l.ahead.At(c.Key))
	})
}
