package feed

import (
	"errors"
	"slices"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/tso"
)

const (
	// maxBacklogBytes is how much a node may have to keep for all pullers' streams together. All the feeds of a TiKV share
	// 512 MiB, and once that is used up it ends every client's registrations. The rest is for other clients and for locks.
	maxBacklogBytes = 320 << 20
	// No one puller may have more than maxOwnBacklogBytes of that, so that a second has room when it comes.
	maxOwnBacklogBytes = 192 << 20
	// A sudden period is so much of the stream or of this puller's time, whichever ends first. So the slowest learn their rate as soon as any.
	suddenPeriod, shortestPeriod = 100 * time.Millisecond, time.Millisecond
	// rowFramingBytes is about what a row takes in the node's queue beside its key and values.
	rowFramingBytes = 32
)

var errBacklog = errors.New("this puller read the node's changes too slowly, and started over so as not to fill the memory that all of the node's feeds share")

// backlog estimates the bytes that a node has queued for this puller, which the node does not report.
// The estimate is the age of the message now arriving, times the rate at which the node produces changes.
type backlog struct {
	// steady measures all live rows. A slow puller takes many times three seconds to read its periods, so sudden has short ones.
	// It leaves out the transactions that began over a period before its own, lest a large one fill all three.
	steady, sudden meter
	// reachedTS is how far the stream has come, and startedTS the latest transaction of which it has brought a live row.
	reachedTS, startedTS uint64
	// last outlasts the stream, since the head of the next one shows only the few shards that were registered first.
	last steadyRate
	// A catch-up overtakes the queue, so a shard's live rows can be queued long before the meters see any.
	// ahead lists such shards, oldest first, and aheadRate adds up their rates.
	ahead     []caughtUpShard
	aheadRate int64
}

// caughtUpShard ended a catch-up at ts, which showed its rate.
type caughtUpShard struct {
	ts             uint64
	bytesPerSecond int64
}

// steadyRate is the last that was measured, with so many shards registered.
type steadyRate struct {
	bytesPerSecond float64
	shards         int
}

// of returns the part that so many shards stand for. Further ones count for nothing: were they taken to be as hot
// as the former, each new stream could be ended before it had been measured.
func (r steadyRate) of(shards int) float64 {
	if shards >= r.shards {
		return r.bytesPerSecond
	}
	return r.bytesPerSecond * float64(shards) / float64(r.shards)
}

// meter has the bytes for each second of the store's time, in the latest periods. The lowest
// counts, since one large transaction says nothing about what has been queued behind it.
type meter struct {
	// bytes counts the rows that came after the stream had reached sinceTS, which it did at readTS.
	bytes           int64
	sinceTS, readTS uint64
	rates           [3]float64
	periods         int
}

func (m *meter) reached(ts, now uint64, least time.Duration) {
	if period := tso.Sub(ts, m.sinceTS); period >= least {
		copy(m.rates[1:], m.rates[:])
		m.rates[0] = float64(m.bytes) / period.Seconds()
		m.bytes, m.sinceTS, m.readTS, m.periods = 0, ts, now, m.periods+1
	}
}

// measured reports whether all of the rates are whole periods'. The first has no beginning.
func (m *meter) measured() bool { return m.periods > len(m.rates) }

func (m *meter) rate() float64 { return slices.Min(m.rates[:]) }

// count notes a live row.
func (b *backlog) count(bytes int64, startTS uint64) {
	b.steady.bytes += bytes
	if tso.Sub(b.sudden.sinceTS, startTS) < suddenPeriod {
		b.sudden.bytes += bytes
	}
}

// caughtUp notes a catch-up that has brought a shard's changes since fromTS. Those of under a second count as a whole one's.
func (b *backlog) caughtUp(bytes int, fromTS, now uint64) {
	if rate := int64(float64(bytes) / max(tso.Sub(now, fromTS), time.Second).Seconds()); rate > 0 {
		b.ahead, b.aheadRate = append(b.ahead, caughtUpShard{now, rate}), b.aheadRate+rate
	}
}

// reached notes that the stream has brought all that the node had produced at ts, with so many shards registered.
func (b *backlog) reached(ts, now uint64, shards int) {
	b.reachedTS = max(b.reachedTS, ts)
	for len(b.ahead) > 0 && b.ahead[0].ts <= b.reachedTS {
		b.ahead, b.aheadRate = b.ahead[1:], b.aheadRate-b.ahead[0].bytesPerSecond
	}
	period := suddenPeriod
	if tso.Sub(now, b.sudden.readTS) >= suddenPeriod {
		period = shortestPeriod
	}
	b.sudden.reached(b.reachedTS, now, period)
	if b.steady.reached(b.reachedTS, now, time.Second); b.steady.measured() {
		b.last = steadyRate{b.steady.rate(), shards}
	}
}

// rate returns the bytes that the node produces each second for so many shards.
func (b *backlog) rate(shards int) float64 {
	return max(b.last.of(shards), b.sudden.rate()+float64(b.aheadRate))
}

// limitBacklogLocked ends a stream that has reached only ts, if that is so far behind as to endanger the node's
// other clients. The node then drops what it had queued, and its catch-ups bring that at this puller's own pace.
func (n *node) limitBacklogLocked(ts uint64) {
	now := n.feed.estimatedNow()
	n.backlog.reached(ts, now, n.shards.count())
	bytes := n.backlog.rate(n.shards.count()) * tso.Sub(now, n.backlog.reachedTS).Seconds()
	n.queued[n.stream/highStream].Store(int64(bytes))
	if bytes > longCatchUpBytes {
		n.jam.queuedAt, n.jam.shards = time.Now(), max(n.jam.shards, n.shards.count())
	} else if 2*n.shards.count() > n.jam.shards && tso.Sub(now, n.backlog.reachedTS) < drainedWithin { // A new stream is prompt only for want of shards.
		n.jam.queuedAt, n.jam.shards = time.Time{}, 0
	}
	other := float64(n.queued[1-n.stream/highStream].Load()) // Of a node's two streams, the one that has more queued ends.
	if bytes >= other && reasonToEnd(queuedAtNode{bytes + other, n.feed.slots.FeedShare(n.id)}) == endBacklog {
		n.cancel(errBacklog)
	}
}

// shareRates tells the other pullers what each node produces for this one.
func (f *Feed) shareRates() {
	rates := make(map[uint64]uint64)
	for _, n := range f.allNodes() {
		n.mu.Lock()
		if n.shards.count() > 0 {
			rates[n.id] += uint64(n.backlog.rate(n.shards.count()))
		} else {
			n.queued[n.stream/highStream].Store(0)
		}
		n.mu.Unlock()
	}
	f.slots.SetFeedRates(rates)
}
