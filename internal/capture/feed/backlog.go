package feed

import (
	"errors"
	"slices"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/tso"
)

const (
	// maxBacklogBytes is how much a node may have to keep for this puller's stream. All the feeds of a TiKV share
	// 512 MiB, and once that is used up it ends every client's registrations. A shard has at most two pullers,
	// so this leaves a quarter to other clients even if both are slow.
	maxBacklogBytes = 192 << 20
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
}

// reached notes that the stream has brought all that the node had produced at ts, and estimates the rest as of now.
func (b *backlog) reached(ts, now uint64) (queuedBytes float64) {
	if period := tso.Sub(ts, b.sinceTS); period >= time.Second {
		copy(b.rates[1:], b.rates[:])
		b.rates[0] = float64(b.bytes) / period.Seconds()
		b.bytes, b.sinceTS = 0, ts
	}
	return slices.Min(b.rates[:]) * tso.Sub(now, ts).Seconds()
}

// limitBacklogLocked ends a stream that has reached only ts, if that is so far behind as to endanger the node's
// other clients. The node then drops what it had queued, and its catch-ups bring that at this puller's own pace.
func (n *node) limitBacklogLocked(ts uint64) {
	if reasonToEnd(queuedAtNode{n.backlog.reached(ts, n.feed.Now())}) == endBacklog {
		n.cancel(errBacklog)
	}
}
