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
	// Uncut is ranges in which no part may begin, since that would show one of their keys. It is not stored.
	Uncut keys.Set
	// Hot is the most written shards of the whole store, hottest first. It is not stored either.
	Hot []HotShard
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

// Run is consecutive shards, and the keys that they span.
type Run struct {
	keys.Range
	Shards uint64
}

// NewCensus sums ascending runs. The caller fills in ByNode and Sections.
func NewCensus(runs []Run) Census {
	var c Census
	marks := make([]Mark, len(runs))
	for i, run := range runs {
		marks[i] = Mark{run.Start, c.Shards}
		c.Shards += run.Shards
	}
	c.Marks = thin(marks, (c.Shards+maxMarks-1)/maxMarks)
	return c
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
