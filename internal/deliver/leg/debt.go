package leg

import (
	"cmp"
	"math"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/deliver/refill"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

const (
	// maxStride is the longest usual distance between two watermarks. It is more than any store's resolved interval.
	maxStride = 3 * time.Second
	// After a life that got further, a consumer's reach is one part in reachGrowth longer than what that gained.
	minReach, reachGrowth = time.Millisecond, 8
	// Once a reach of shortReach has failed, a refill is tried first. Only a puller whose disk cannot take one goes on to shorter ones.
	shortReach = time.Second
)

// streamState is what the reader has of the changes that a repair brings. It decides in which order they are sent.
type streamState int

const (
	// streamRunning has read from this leg, and now lacks a gap or what the log has dropped. It gets key order, in as many parts as it takes.
	streamRunning streamState = iota
	// streamMoved comes from another leg, and remembers its progress by range. It gets key order, once the store has resolved all of its debt.
	streamMoved
	// streamNew has only its position, and its consumer forgets whatever no watermark covers. It gets time order if its debt is long.
	streamNew
)

// debt is what a leg knows of a stretch of changes that may have no watermark inside it. A consumer
// that restarts more often than it can read such a stretch would never get past it, unless it is cut by time.
// The running repair owns the fields that only repairs use.
type debt struct {
	// refillFailed says that the leg's last refill brought it nothing, and bestRefill is the most that one has brought.
	refillFailed bool
	bestRefill   time.Duration
	refill.Debt
	// state is the stream's for the next repair. cameBack says that the consumer's last stream ended within this debt.
	state    streamState
	cameBack bool
	// The changes up to storeUpTo come from the store, since the log has no watermarks among them, or is too slow.
	storeUpTo uint64
	// A consumer that came back gets a refill while it owes less than sortsBelow.
	sortsBelow time.Duration
	// isFirst says that no earlier leg has ended within it.
	isFirst bool
	// shunned says when each puller's log last failed the leg.
	shunned map[string]time.Time
}

func (l *leg) reader() refill.Reader {
	reader := l.request.Leg.Reader
	return refill.Reader{Subscription: l.sub.Load().ID, Generation: reader.Generation, Part: reader.Part, Start: l.ranges[0].Start, Consumer: reader.Session != 0}
}

// recallDebt finds the stream's state, by what the consumer's last leg on these keys still owed.
func (l *leg) recallDebt() debt {
	last, from := l.service.config.Refills.Debt(l.reader()), l.progress().TS
	d := debt{Debt: last, state: streamNew, isFirst: from >= last.UpTo, shunned: make(map[string]time.Time)}
	if d.Logged = false; d.isFirst {
		d.UpTo, d.From = 0, 0
	}
	switch {
	case l.request.Remembers:
		d.state = streamMoved
	case from < last.UpTo && !last.Logged: // One reconnection shows no habit, and the store costs far more than the log.
		d.cameBack, d.storeUpTo, d.From = true, last.UpTo, 0
		var promising bool
		if d.Reach, promising = nextReach(last, from); !promising {
			d.sortsBelow = math.MaxInt64
		}
	}
	return d
}

// nextReach judges the last leg's reads in key order. They are promising if they gained ground, or if a shorter reach is yet to be tried.
func nextReach(last refill.Debt, from uint64) (reach time.Duration, promising bool) {
	switch gained := tso.Sub(from, last.From); {
	case last.From == 0:
		return last.Reach, false
	case gained > 0:
		return max(gained+gained/reachGrowth, minReach), gained > time.Since(last.At)
	}
	return max(last.Reach/2, minReach), last.Reach > shortReach
}

// cut says how the next repair serves a consumer that came back: by a refill, or in key order up to end.
//
// Either costs a read of the whole debt, which shrinks only if the read gains more time than it takes. A refill gains
// what the disk holds, whenever the consumer restarts. Key order gains what the consumer can take in one life, which is its reach.
func (d *debt) cut(from uint64, owed time.Duration) (sorted bool, end uint64) {
	if owed < d.sortsBelow && d.RefillPace.Err() == nil {
		d.sortsBelow = owed
		return true, 0
	}
	if d.sortsBelow = 0; d.From == 0 { // If it has no reach yet it may stay up, and then one read is enough.
		d.Reach, d.From, d.At = cmp.Or(d.Reach, max(owed, shortReach)), from, time.Now()
	}
	// The reads of one life lengthen ever faster, so a consumer that now stays up costs the store few more.
	reaches := float64(tso.Sub(max(from, d.From), d.From)) / float64(d.Reach)
	if length := float64(d.Reach) * (1 + reaches*reaches); length < float64(owed) {
		return false, tso.Add(from, time.Duration(length))
	}
	return false, math.MaxUint64
}

// leaveDebt notes a long debt as the leg ends, so that the consumer's next stream is known to have come back.
func (l *leg) leaveDebt(d debt) {
	if tso.Sub(d.UpTo, l.request.Leg.ProgressTs) > maxStride || d.cameBack || d.LogPace != (scratch.Pace{}) {
		l.service.config.Refills.NoteDebt(l.reader(), d.Debt)
	}
}

// noteStride extends the debt to the leg's first watermark from the log. That can be far off, since
// a feed's catch-up is logged shard by shard, and no watermark passes any of it until all is there.
func (t *tail) noteStride(watermark uint64) {
	if t.anyAttached() && t.progress().TS == t.request.Leg.ProgressTs {
		t.debt.UpTo, t.debt.Logged = max(t.debt.UpTo, watermark), t.debt.isFirst
	}
}
