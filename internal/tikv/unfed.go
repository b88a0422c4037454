package tikv

import "github.com/fairfeed/fairfeed/internal/model/keys"

// unfed is the keys that TiKV's feed takes for raw keys. A live write to one is either left out, or
// ends every registration of its shard with ShardNotFound. Snapshots and catch-ups do have them.
var unfed = keys.Prefix([]byte("r"))

// belowUnfed marks the request id of a registration that ends where the unfed keys begin.
// A shard that spans those keys can then be registered on both sides of them, on one stream.
const belowUnfed = 1 << 63

// Pieces cuts r into the parts below, among and above the unfed keys. Nearly all shards are one piece.
func (r Route) Pieces(yield func(Route) bool) {
	whole := r.Range
	for _, zone := range []keys.Range{{End: unfed.Start}, unfed, {Start: unfed.End, End: keys.Infinity}} {
		r.Range = whole.Intersect(zone)
		if !r.Range.Empty() && !yield(r) {
			return
		}
	}
}

// PieceKeys has a key on either side of each cut that Pieces makes.
var PieceKeys = []string{"q" + keys.Infinity, unfed.Start, unfed.Start + keys.Infinity, unfed.End}

// Unfed reports whether r has keys that no registration is told of.
func (r Route) Unfed() bool { return r.Range.Start < unfed.End && unfed.Start < r.Range.End }

// Fragile reports whether r may be a piece of a shard with unfed keys, where any write can end a registration.
func (r Route) Fragile() bool { return r.Range.Start <= unfed.End && unfed.Start <= r.Range.End }

// Name is what a stream's messages call r's shard. It tells apart the pieces that can be registered.
func (r Route) Name() uint64 {
	if r.Range.End == unfed.Start {
		return r.Shard | belowUnfed
	}
	return r.Shard
}

// rename turns the request ids and shard ids of a message into groups and Names.
func (b *Batch) rename() {
	for i := range b.Events {
		e := &b.Events[i]
		e.Group, e.Shard = e.Group&^belowUnfed, e.Shard|e.Group&belowUnfed
	}
	if r := &b.Resolved; r.Group&belowUnfed != 0 {
		r.Group &^= belowUnfed
		for i := range r.Shards {
			r.Shards[i] |= belowUnfed
		}
	}
}
