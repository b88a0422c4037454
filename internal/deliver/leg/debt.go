package leg

import (
	"time"

	"github.com/fairfeed/fairfeed/internal/deliver/refill"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// maxStride is the longest usual distance between two watermarks. It is more than any store's resolved interval.
const maxStride = 3 * time.Second

// streamState is what the reader has of the changes that a repair brings. It decides in which order they are sent.
type streamState int

const (
	// streamRunning has read from this leg, and now lacks a gap or what the log has dropped. It gets key order, in as many parts as it takes.
	streamRunning streamState = iota
	// streamMoved comes from another leg, and remembers its progress by range. It gets key order, once the store has resolved all of its debt.
	streamMoved
	// streamNew has only its position, and its consumer forgets whatever no watermark covers. It gets time order if its debt is long.
	streamNew
	// streamCameBack is a new stream whose predecessor ended within the same debt. It gets time order, even for changes that the log has.
	streamCameBack
)

// debt is what a leg knows of a stretch of changes that may have no watermark inside it. A consumer
// that restarts more often than it can read such a stretch would never get past it, unless it is sorted by time.
type debt struct {
	// upTo is where the stretch ends, or 0.
	upTo uint64
	// opening is the stream's state when the leg opened, and state what it is for the next repair.
	opening, state streamState
}

func (l *leg) reader() refill.Reader {
	reader := l.request.Leg.Reader
	return refill.Reader{Subscription: l.sub.Load().ID, Generation: reader.Generation, Part: reader.Part, Start: l.ranges[0].Start, Consumer: reader.Session != 0}
}

// recallDebt finds the stream's state, by what the consumer's last leg on these keys still owed.
func (l *leg) recallDebt() (d debt) {
	switch upTo := l.service.config.Refills.Debt(l.reader()); {
	case l.request.Remembers:
		d.opening = streamMoved
	case l.progress().TS < upTo:
		d.opening, d.upTo = streamCameBack, upTo
	default:
		d.opening = streamNew
	}
	d.state = d.opening
	return d
}

// leaveDebt notes a long debt as the leg ends, so that the consumer's next stream is known to have come back.
func (l *leg) leaveDebt(d debt) {
	if tso.Sub(d.upTo, l.request.Leg.ProgressTs) > maxStride || d.opening == streamCameBack {
		l.service.config.Refills.NoteDebt(l.reader(), d.upTo)
	}
}

// noteStride extends the debt to the leg's first watermark from the log. That can be far off, since
// a feed's catch-up is logged shard by shard, and no watermark passes any of it until all is there.
func (t *tail) noteStride(watermark uint64) {
	if t.cursor != nil && t.progress().TS == t.request.Leg.ProgressTs {
		t.debt.upTo = max(t.debt.upTo, watermark)
	}
}
