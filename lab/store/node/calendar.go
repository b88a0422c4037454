package node

import (
	"cmp"
	"slices"

	"github.com/fairfeed/fairfeed/lab/workload"
)

// calendar is a timing wheel of the shards that are written, by when each is next due.
// One turn is longer than a shard looks ahead, so a bucket seldom holds any for a later turn.
type calendar struct {
	buckets [4096]*shard // linked by nextDue
	len     int
	// taken is the time up to which shards have been taken. None is due at or before it.
	taken uint64
}

const bucketWidth = 8 * workload.Millisecond

func (c *calendar) bucket(at uint64) **shard {
	return &c.buckets[at/bucketWidth%uint64(len(c.buckets))]
}

// bucketsBy returns how many buckets, from that of taken, may hold a shard that is due by ts.
func (c *calendar) bucketsBy(ts uint64) uint64 {
	return min(ts/bucketWidth-c.taken/bucketWidth+1, uint64(len(c.buckets)))
}

func (c *calendar) add(at uint64, s *shard) {
	first := c.bucket(at)
	s.due, s.nextDue, *first = at, *first, s
	c.len++
}

func (c *calendar) dueBy(ts uint64) bool {
	for i := range c.bucketsBy(ts) {
		for s := *c.bucket(c.taken + i*bucketWidth); s != nil; s = s.nextDue {
			if s.due <= ts {
				return true
			}
		}
	}
	return false
}

// take removes the shards that are due by ts, and returns them earliest first in the space of due.
func (c *calendar) take(due []*shard, ts uint64) []*shard {
	due = due[:0]
	for i := range c.bucketsBy(ts) {
		for link := c.bucket(c.taken + i*bucketWidth); *link != nil; {
			if s := *link; s.due <= ts {
				due, *link, s.nextDue = append(due, s), s.nextDue, nil
			} else {
				link = &s.nextDue
			}
		}
	}
	c.taken, c.len = ts, c.len-len(due)
	slices.SortFunc(due, func(a, b *shard) int { return cmp.Compare(a.due, b.due) })
	return due
}
