package feed

import (
	"cmp"
	"maps"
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
	// resolvedTS is the last that was timed.
	resolvedTS uint64
	// origin is the first arrival, from which the monotonic clock counts.
	origin, periodBegan time.Time
	best                []time.Duration
	usual               time.Duration
}

func (t *transit) arrived(ts uint64, now time.Time) {
	if t.origin.IsZero() {
		t.origin = now
	}
	t.resolvedTS = ts
	t.latest = t.age(now)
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

// age returns that of the latest timestamp which has arrived.
func (t *transit) age(now time.Time) time.Duration {
	return now.Sub(t.origin) - tso.Time(max(t.resolvedTS, t.commitTS)).Sub(t.origin)
}

// overdueLocked returns how late the node's stream is by now, even if it has stopped, and false if nothing is due from it.
func (n *node) overdueLocked() (time.Duration, bool) {
	t, p := &n.transit, &n.pulse
	heldByLocks := p.highTS != 0 && !p.missedRound() && (!p.timed || p.stopped())
	if t.origin.IsZero() || n.shards.count()+len(n.parked) == 0 || heldByLocks {
		return 0, false
	}
	overdue := t.age(time.Now()) - t.usual - time.Duration(p.roundTicks+2)*tickInterval
	if p.timed {
		overdue = max(overdue, t.delay())
	}
	return max(overdue, 0), true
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

// measureDelay renews the transits, and the median delay of the nodes that are sending. A node is as late as the later of its streams.
func (f *Feed) measureDelay() {
	transits, delays, overdues := map[uint64]Transit{}, map[uint64]time.Duration{}, map[uint64]time.Duration{}
	for _, n := range f.allNodes() {
		n.mu.Lock()
		p := &n.pulse
		p.timed = p.timed && n.shards.count() > 0 && p.round-p.timedRound <= 2 && p.quietTicks <= p.patience()
		if p.timed {
			delays[n.id] = max(delays[n.id], n.transit.delay())
		}
		if overdue, due := n.overdueLocked(); due {
			overdues[n.id] = max(overdues[n.id], overdue)
		}
		transits[n.id] = Transit{n.id, delays[n.id], transits[n.id].Bytes + n.transit.bytes}
		n.mu.Unlock()
	}
	f.medianDelay.Store(int64(median(delays)))
	f.overdue.Store(int64(median(overdues)))
	f.transits.Store(new(slices.SortedFunc(maps.Values(transits), func(a, b Transit) int { return cmp.Compare(a.Node, b.Node) })))
}

// median takes the lower middle of an even count.
func median(delays map[uint64]time.Duration) time.Duration {
	if len(delays) == 0 {
		return 0
	}
	return slices.Sorted(maps.Values(delays))[(len(delays)-1)/2]
}

// Delay returns how much later than usual the median node's changes are read. A node that is silent or lost counts too.
func (f *Feed) Delay() time.Duration { return time.Duration(f.overdue.Load()) }

// Transits describes every node, as of a tenth of a second ago.
func (f *Feed) Transits() []Transit { return *f.transits.Load() }
