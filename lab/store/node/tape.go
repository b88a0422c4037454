package node

import (
	"slices"

	"github.com/fairfeed/fairfeed/lab/workload"
)

// tape holds the steps that have been worked out ahead. It is a timing wheel, whose turn is longer than any shard
// looks ahead. Each bucket is sorted when its time comes, so that playing reads memory in order.
// Its pages have no pointers and are reused, so they cost the collector nothing.
type tape struct {
	buckets [256]bucket
	free    []*tapePage
	// sorted has the steps that are left from before sortedUntil. Any of that time that came later are in late.
	sorted, late []workload.PackedStep
	sortedUntil  uint64

	// These are scratch.
	space, unsorted []workload.PackedStep
	starts          []int32
	places          []*workload.PackedStep
}

const bucketWidth = 1 << 25 // 128 ms

type bucket struct {
	pages []*tapePage
	// room is the rest of the last page.
	room []workload.PackedStep
}

type tapePage [64]workload.PackedStep

func newTape(from uint64) tape { return tape{sortedUntil: from - from%bucketWidth} }

func (t *tape) bucket(at uint64) *bucket { return &t.buckets[at/bucketWidth%uint64(len(t.buckets))] }

// add takes steps that are later than any taken so far.
func (t *tape) add(steps []workload.PackedStep) {
	t.places = t.places[:0]
	for i := range steps {
		if steps[i].At < t.sortedUntil {
			t.late, t.places = append(t.late, steps[i]), append(t.places, &steps[i])
			continue
		}
		b := t.bucket(steps[i].At)
		if len(b.room) == 0 {
			t.addPage(b)
		}
		t.places, b.room = append(t.places, &b.room[0]), b.room[1:]
	}
	prefetchSteps(t.places)
	for i, place := range t.places {
		*place = steps[i]
	}
}

func (t *tape) addPage(b *bucket) {
	if len(t.free) == 0 {
		t.free = append(t.free, new(tapePage))
	}
	page := t.free[len(t.free)-1]
	t.free, b.pages, b.room = t.free[:len(t.free)-1], append(b.pages, page), page[:]
}

// sortUpTo puts every step that is due by ts among the sorted.
func (t *tape) sortUpTo(ts uint64) {
	if t.sortedUntil <= ts || len(t.late) > 0 {
		t.unsorted, t.late = append(append(t.unsorted[:0], t.sorted...), t.late...), t.late[:0]
		for ; t.sortedUntil <= ts; t.sortedUntil += bucketWidth {
			b := t.bucket(t.sortedUntil)
			for _, page := range b.pages {
				t.unsorted = append(t.unsorted, page[:]...)
			}
			t.unsorted, t.free = t.unsorted[:len(t.unsorted)-len(b.room)], append(t.free, b.pages...)
			b.pages, b.room = b.pages[:0], nil
		}
		t.sort()
	}
}

// has reports whether a step that is due by ts is wanted.
func (t *tape) has(ts uint64, wanted func(*workload.PackedStep) bool) bool {
	t.sortUpTo(ts)
	for i := 0; i < len(t.sorted) && t.sorted[i].At <= ts; i++ {
		if wanted(&t.sorted[i]) {
			return true
		}
	}
	return false
}

// take removes the steps that are due by ts. They are in order of time and then of row, and valid until has or take is called again.
func (t *tape) take(ts uint64) []workload.PackedStep {
	t.sortUpTo(ts)
	all, due := t.sorted, 0
	for due < len(all) && all[due].At <= ts {
		due++
	}
	t.sorted = all[due:]
	return all[:due]
}

// sort counts the steps into as many slots of time as there are steps, which leaves an insertion sort little to do.
func (t *tape) sort() {
	from, n := t.sortedUntil, len(t.unsorted)
	for i := range t.unsorted {
		from = min(from, t.unsorted[i].At)
	}
	t.space, t.starts = slices.Grow(t.space[:0], n), append(t.starts[:0], make([]int32, n+1)...)
	sorted, starts, scale := t.space[:n], t.starts, float64(n)/float64(t.sortedUntil-from+1)
	slot := func(i int) int { return int(float64(int64(t.unsorted[i].At-from)) * scale) }
	for i := range n {
		starts[slot(i)+1]++
	}
	for i := range n {
		starts[i+1] += starts[i]
	}
	for i := range n {
		place := &starts[slot(i)]
		sorted[*place] = t.unsorted[i]
		*place++
	}
	for i := 1; i < n; i++ {
		for j := i; j > 0 && precedes(&sorted[j], &sorted[j-1]); j-- {
			sorted[j-1], sorted[j] = sorted[j], sorted[j-1]
		}
	}
	t.sorted = sorted
}

func precedes(a, b *workload.PackedStep) bool { return a.At < b.At || a.At == b.At && a.Row < b.Row }
