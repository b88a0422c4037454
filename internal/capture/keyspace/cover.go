package keyspace

import (
	"slices"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// A subscription to tables has a range for each, and yet often has keys in every shard of a leaf. Finding that out costs
// a cache miss or more for each shard, so the leaf remembers such ranges, and later counts only compare theirs.

// Fewer ranges are quick to find. With more, it is quicker to leap through them by the entries.
const leastCover, mostCover = 8, 4 * MaxLeafEntries

// cover is ranges that overlap every entry of a leaf of that shape.
type cover struct {
	ranges keys.Set
	shape  uint32
}

func covers[E Entry[E]](ranges keys.Set, c *leaf[E]) bool {
	if len(ranges) < leastCover || len(ranges) > mostCover {
		return false
	} else if c.cover.shape == c.shape && slices.Equal(c.cover.ranges, ranges) {
		return true
	}
	rest := ranges
	for _, e := range c.entries {
		span := e.Span()
		if rest = rest.From(span.Start); len(rest) == 0 || rest[0].Start >= span.End {
			return false
		}
	}
	c.cover = cover{append(c.cover.ranges[:0], ranges...), c.shape}
	return true
}
