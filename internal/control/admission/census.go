package admission

import (
	"sort"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// maxMarks makes a census good to about a thousandth of its shards.
const maxMarks = 1024

// Census says where a subscription's shards were when they were counted, in a
// few kilobytes however many there are. The zero value counts nothing.
type Census struct {
	Shards uint64
	ByNode map[uint64]uint64
	// Marks ascend. Each is the first subscribed key of a shard.
	Marks []Mark
	// Sections divide the shards in order. There are none if their sizes are unknown.
	Sections []Section
}

// Section is a run of shards, with the store's estimate of what they hold.
type Section struct{ Shards, Rows, Bytes uint64 }

// Mark is a key with the number of shards before it.
type Mark struct {
	Key    string
	Before uint64
}

// Count estimates how many shards begin within spans.
func (c Census) Count(spans keys.Set) uint64 {
	var count uint64
	for _, span := range spans {
		count += c.before(span.End) - c.before(span.Start)
	}
	return count
}

func (c Census) before(key string) uint64 {
	i := sort.Search(len(c.Marks), func(i int) bool { return c.Marks[i].Key >= key })
	if i == len(c.Marks) {
		return c.Shards
	}
	return c.Marks[i].Before
}

// Tally counts one ascending run of shards. The zero value is ready to use.
type Tally struct {
	census Census
	// A mark is kept for one shard in 1<<shift.
	shift uint
	// first and last find the shard that two neighbouring runs share.
	first, last struct{ shard, node uint64 }
}

// Add counts a shard, given its first subscribed key.
func (t *Tally) Add(key string, shard, node uint64) {
	c := &t.census
	switch {
	case c.Shards == 0:
		c.ByNode = map[uint64]uint64{}
		t.first.shard, t.first.node = shard, node
	case shard == t.last.shard:
		return
	}
	t.last.shard, t.last.node = shard, node
	// Stale routes may overlap, and marks must ascend.
	if c.Shards%(1<<t.shift) == 0 && (len(c.Marks) == 0 || key > c.Marks[len(c.Marks)-1].Key) {
		c.Marks = append(c.Marks, Mark{key, c.Shards})
	}
	if len(c.Marks) > 4*maxMarks {
		t.shift++
		c.Marks = thin(c.Marks, 1<<t.shift)
	}
	c.Shards++
	c.ByNode[node]++
}

// Sum joins the tallies of ascending runs.
func Sum(tallies []Tally) Census {
	sum := Census{ByNode: map[uint64]uint64{}}
	var lastShard uint64
	for _, t := range tallies {
		if t.census.Shards == 0 {
			continue
		}
		for node, shards := range t.census.ByNode {
			sum.ByNode[node] += shards
		}
		marks := t.census.Marks
		if sum.Shards > 0 && t.first.shard == lastShard {
			sum.Shards--
			sum.ByNode[t.first.node]--
			marks = marks[1:]
		}
		for _, mark := range marks {
			sum.Marks = append(sum.Marks, Mark{mark.Key, sum.Shards + mark.Before})
		}
		sum.Shards += t.census.Shards
		lastShard = t.last.shard
	}
	delete(sum.ByNode, 0) // Shards with no leader are not one node's burden.
	sum.Marks = thin(sum.Marks, (sum.Shards+maxMarks-1)/maxMarks)
	return sum
}

// thin keeps the first mark in each run of step shards.
func thin(marks []Mark, step uint64) []Mark {
	var kept []Mark
	for _, mark := range marks {
		if len(kept) == 0 || mark.Before/step > kept[len(kept)-1].Before/step {
			kept = append(kept, mark)
		}
	}
	return kept
}
