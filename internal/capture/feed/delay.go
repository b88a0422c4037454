package feed

import (
	"slices"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// A node's usual transit time is taken from the best in each of this many sample periods.
const transitPeriods = 120

// transit times a node's resolved timestamps on their way here. The times include the offset
// between the store's clock and this one, so only their differences have a meaning.
type transit struct {
	latest time.Duration
	// bytes counts the live rows that have arrived.
	bytes uint64
	// commitTS is the highest of any live row. It shows that a stream is prompt when a frozen peer makes its resolved timestamps old.
	commitTS uint64
	// origin is the first arrival, from which the monotonic clock counts.
	origin, periodBegan time.Time
	best                []time.Duration
	usual               time.Duration
}

func (t *transit) arrived(ts uint64, now time.Time) {
	if t.origin.IsZero() {
		t.origin = now
	}
	t.latest = now.Sub(t.origin) - tso.Time(max(ts, t.commitTS)).Sub(t.origin)
	switch last := len(t.best) - 1; {
	case now.Sub(t.periodBegan) >= samplePeriod:
		t.periodBegan, t.best = now, append(t.best[max(len(t.best)+1-transitPeriods, 0):], t.latest)
	case t.latest < t.best[last]:
		t.best[last] = t.latest
	default:
		return
	}
	// The two best periods are passed over, since a new placement leader's clock starts seconds ahead.
	t.usual = slices.Sorted(slices.Values(t.best))[min(2, len(t.best)/2)]
}

func (t *transit) delay() time.Duration { return max(t.latest-t.usual, 0) }

// timeLocked measures the stream's delay by ts, the highest resolved timestamp that the node has sent. It skips a
// timestamp that a lock in a listed shard has held back, since that is old through no fault of the stream.
func (n *node) timeLocked(ts uint64, listed []*member) {
	if !slices.ContainsFunc(listed, func(m *member) bool { return m != nil && !m.resting && m.shard.rows.OldestLock() <= ts }) {
		n.transit.arrived(ts, time.Now())
		n.drain.reached(ts, n.feed.estimatedNow())
		n.limitBacklogLocked(max(ts, n.transit.commitTS))
		n.pulse.timed, n.pulse.timedRound = true, n.pulse.round
	}
}

// Transit is how one storage node's live changes arrive.
type Transit struct {
	Node uint64
	// Delay is how much longer than usual they take, or 0 if the node is not sending. Bytes counts them all.
	Delay time.Duration
	Bytes uint64
}

// measureDelay renews the transits, and the median delay of the nodes that are sending. An even count takes the lower middle.
func (f *Feed) measureDelay() {
	var transits []Transit
	var delays []time.Duration
	for _, n := range f.allNodes() {
		n.mu.Lock()
		p, t := &n.pulse, Transit{Node: n.id, Bytes: n.transit.bytes}
		p.timed = p.timed && n.shards.count() > 0 && p.round-p.timedRound <= 2 && p.quietTicks <= p.patience()
		if p.timed {
			t.Delay = n.transit.delay()
			delays = append(delays, t.Delay)
		}
		n.mu.Unlock()
		transits = append(transits, t)
	}
	var median time.Duration
	if len(delays) > 0 {
		slices.Sort(delays)
		median = delays[(len(delays)-1)/2]
	}
	f.medianDelay.Store(int64(median))
	f.transits.Store(&transits)
}

// Delay returns how much later than usual the median node's changes are read.
func (f *Feed) Delay() time.Duration { return time.Duration(f.medianDelay.Load()) }

// Transits describes every node, as of a tenth of a second ago.
func (f *Feed) Transits() []Transit { return *f.transits.Load() }
