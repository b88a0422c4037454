package node

import (
	"cmp"
	"slices"

	"github.com/fairfeed/fairfeed/lab/workload"
)

// calendar is a timing wheel of the shards that are written, by when each is next due.
// One turn is longer than a shard looks ahead, so a bucket seldom holds any for a later turn.
type calendar struct {
	// Each bucket has several lists, linked by nextDue, so that the cache misses of walking them overlap.
	buckets   [4096][lanes]*shard
	len, lane int
	// taken is the time up to which shards have been taken. None is due at or before it.
	taken uint64
}

const bucketWidth, lanes = 8 * workload.Millisecond, 8

func (c *calendar) bucket(at uint64) []*shard {
	return c.buckets[at/bucketWidth%uint64(len(c.buckets))][:]
}

// bucketsBy returns how many buckets, from that of taken, may hold a shard that is due by ts.
func (c *calendar) bucketsBy(ts uint64) uint64 {
	return min(ts/bucketWidth-c.taken/bucketWidth+1, uint64(len(c.buckets)))
}

func (c *calendar) add(at uint64, s *shard) {
	c.lane = (c.lane + 1) % lanes
	first := &c.bucket(at)[c.lane]
	s.due, s.nextDue, *first = at, *first, s
	c.len++
}

func (c *calendar) dueBy(ts uint64) bool {
	for i := range c.bucketsBy(ts) {
		for _, s := range c.bucket(c.taken + i*bucketWidth) {
			for ; s != nil; s = s.nextDue {
				if s.due <= ts {
					return true
				}
			}
		}
	}
	return false
}

// take removes the shards that are due by ts, and returns them earliest first in the space of found.
func (c *calendar) take(found []*shard, ts uint64) []*shard {
	found = found[:0]
	for i := range c.bucketsBy(ts) {
		bucket := c.bucket(c.taken + i*bucketWidth)
		found = append(found, bucket...)
		clear(bucket)
	}
	for i := 0; i < len(found); i++ {
		if s := found[i]; s != nil {
			found = append(found, s.nextDue)
			c.len--
		}
	}
	due := found[:0]
	for _, s := range found {
		if s != nil && s.due > ts {
			c.add(s.due, s)
		} else if s != nil {
			due = append(due, s)
		}
	}
	c.taken = ts
	slices.SortFunc(due, func(a, b *shard) int { return cmp.Or(cmp.Compare(a.due, b.due), cmp.Compare(a.ID, b.ID)) })
	return due
}
