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
	// rowFramingBytes is about what a row takes in the node's queue beside its key and values.
	rowFramingBytes = 32
)

var errBacklog = errors.New("this puller read the node's changes too slowly, and started over so as not to fill the memory that all of the node's feeds share")

// backlog estimates the bytes that a node has queued for this puller, which the node does not report.
// The estimate is the age of the message now arriving, times the rate at which the node produces changes.
type backlog struct {
	// bytes counts the live rows that came after the stream had reached sinceTS.
	bytes   int64
	sinceTS uint64
	// rates is the bytes for each second of the store's time, in the latest periods. The lowest
	// counts, since one large transaction says nothing about what has been queued behind it.
	rates [3]float64
	// reachedTS is how far the stream has come.
	reachedTS uint64
	// perShard is the last rate that was measured, over the shards registered then. It outlasts the stream: a slow
	// puller takes many times three seconds to measure its next, and the node would queue its changes all the while.
	perShard float64
	periods  int
}

// reached notes that the stream has brought all that the node had produced at ts, with so many shards registered.
func (b *backlog) reached(ts uint64, shards int) {
	b.reachedTS = max(b.reachedTS, ts)
	period := tso.Sub(b.reachedTS, b.sinceTS)
	if period < time.Second {
		return
	}
	copy(b.rates[1:], b.rates[:])
	b.rates[0] = float64(b.bytes) / period.Seconds()
	b.bytes, b.sinceTS = 0, b.reachedTS
	if b.periods++; b.measured() {
		b.perShard = slices.Min(b.rates[:]) / float64(max(shards, 1))
	}
}

// measured reports whether all of the rates are this stream's own. Its first period has no beginning.
func (b *backlog) measured() bool { return b.periods > len(b.rates) }

// rate returns the bytes that the node produces each second for so many shards.
func (b *backlog) rate(shards int) float64 {
	if b.measured() {
		return slices.Min(b.rates[:])
	}
	return b.perShard * float64(shards)
}

// limitBacklogLocked ends a stream that has reached only ts, if that is so far behind as to endanger the node's
// other clients. The node then drops what it had queued, and its catch-ups bring that at this puller's own pace.
func (n *node) limitBacklogLocked(ts uint64) {
	n.backlog.reached(ts, n.shards.count())
	rate := n.backlog.rate(n.shards.count())
	queued := queuedAtNode{bytes: rate * tso.Sub(n.feed.Now(), n.backlog.reachedTS).Seconds(), share: n.feed.slots.FeedShare(n.id, rate)}
	if reasonToEnd(queued) == endBacklog {
		n.cancel(errBacklog)
	}
}

// shareRates tells the other pullers what each node produces for this one.
func (f *Feed) shareRates() {
	rates := make(map[uint64]uint64)
	for _, n := range f.allNodes() {
		n.mu.Lock()
		if n.shards.count() > 0 {
			rates[n.id] = uint64(n.backlog.rate(n.shards.count()))
		}
		n.mu.Unlock()
	}
	f.slots.SetFeedRates(rates)
}
