// Package standby decides of which keys an heir keeps a second copy, and whose shards a puller registers first.
//
// It has no clock, goroutine or I/O. A second copy only saves time, so a wrong decision never costs a change.
// See journal/second-copies.md.
package standby

import (
	"iter"
	"sort"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// quietShard is the bytes of a shard's resolved timestamps, in changes a second.
const quietShard = 0.02

// Size is what it takes to follow some keys.
type Size struct {
	Shards           int
	ChangesPerSecond float64
}

func (s Size) plus(t Size) Size {
	return Size{s.Shards + t.Shards, s.ChangesPerSecond + t.ChangesPerSecond}
}

func (s Size) minus(t Size) Size { return s.plus(Size{-t.Shards, -t.ChangesPerSecond}) }

// traffic is in proportion to the bytes that the store sends.
func (s Size) traffic() float64 { return s.ChangesPerSecond + quietShard*float64(s.Shards) }

// Load is the sizes of runs of shards, as their owners have sampled them. The zero value is empty.
type Load struct {
	starts []string
	// sums[i] is the size of the runs up to and including i.
	sums []Size
}

// Add appends a run, which must not start before the last.
func (l *Load) Add(start string, size Size) {
	l.starts, l.sums = append(l.starts, start), append(l.sums, l.Total().plus(size))
}

// Total returns the size of all runs.
func (l *Load) Total() Size { return l.first(len(l.sums)) }

func (l *Load) first(runs int) Size {
	if runs == 0 {
		return Size{}
	}
	return l.sums[runs-1]
}

// Of sums the runs that start in set. That is right on average, however scattered the set is.
func (l *Load) Of(set keys.Set) (size Size) {
	for _, r := range set {
		size = size.plus(l.first(sort.SearchStrings(l.starts, r.End)).minus(l.first(sort.SearchStrings(l.starts, r.Start))))
	}
	return size
}

// runs cuts span where runs start.
func (l *Load) runs(span keys.Range) iter.Seq[keys.Range] {
	return func(yield func(keys.Range) bool) {
		rest := span
		for _, start := range l.starts[sort.SearchStrings(l.starts, span.Start):sort.SearchStrings(l.starts, span.End)] {
			if start > rest.Start && !yield(keys.Range{Start: rest.Start, End: start}) {
				return
			}
			rest.Start = start
		}
		yield(rest)
	}
}
