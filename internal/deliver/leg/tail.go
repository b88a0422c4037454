package leg

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/capture/changelog"
	"github.com/fairfeed/fairfeed/internal/capture/feed"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

const (
	// pollInterval is how often the keys that no feed carries are read from the store.
	pollInterval = 200 * time.Millisecond
	// maxMarks bounds the marks that wait for a slow consumer.
	maxMarks = 1024
)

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
	l.progress.enter(peerv1.LegReport_LOG, nil)
	var marks marks
	var polled time.Time
	var resolved uint64
	var behind bool
	highestAhead, unfed := l.ahead.Max(), l.ranges.Intersect(tikv.Unfed)
	pace := l.newReplayPace(cursor)
	for {
		marks.add(l.watch.Mark())
		batch, err := l.read(ctx, cursor, behind, highestAhead)
		if err != nil {
			return err
		}
		if l.watch.GapTS() > l.ts {
			return errGap
		}

		message := &pullerv1.ReadResponse{Changes: batch.Changes}
		resolved = max(resolved, batch.Resolved, marks.reached(cursor.Passed()))
		if resolved > l.ts && (len(unfed) == 0 || time.Since(polled) >= pollInterval) {
			if len(unfed) > 0 {
				if err := l.fetch(ctx, l.historyRequest(unfed, resolved)); err != nil {
					return err
				}
				l.progress.enter(peerv1.LegReport_LOG, nil)
				polled = time.Now()
			}
			l.raiseTS(resolved)
			message.ResolvedTs = resolved
		}
		if len(message.Changes) > 0 || message.ResolvedTs != 0 {
			if err := l.sendChanges(ctx, message); err != nil {
				return err
			}
		}
		if l.outCopies {
			batch.Recycle()
		}
		if behind = batch.More; behind {
			err = l.keepPace(ctx, pace, cursor, len(batch.Changes))
		} else {
			pace = nil
			l.progress.reachEnd()
			_, _, err = await(ctx, l, l.watch.News())
			l.progress.leaveEnd()
		}
		if err != nil {
			return err
		}
	}
}

// read returns the next changes that the consumer lacks.
func (l *leg) read(ctx context.Context, cursor *changelog.Cursor, behind bool, highestAhead uint64) (changelog.Batch, error) {
	if turns := l.service.replays; behind && turns.crowded() {
		if _, _, err := await(ctx, l, turns.free); err != nil {
			return changelog.Batch{}, err
		}
		defer func() { turns.free <- struct{}{} }()
	}
	batch, err := cursor.Read()
	if err != nil {
		return batch, errFellBehind
	}
	if batch.LowTS <= max(l.ts, highestAhead) || batch.HasPrevious && !l.sub.PreviousValues {
		batch.Changes = l.trim(batch.Changes)
	}
	return batch, nil
}

// trim drops what the consumer already has, and the previous values that it did not ask for.
func (l *leg) trim(encoded []byte) []byte {
	return change.Filter(encoded, func(c *change.Change) bool {
		if !l.sub.PreviousValues {
			c.PreviousValue = nil
		}
		return c.CommitTS > l.ts && (len(l.ahead) == 0 || c.CommitTS > l.ahead.At(c.Key))
	})
}
