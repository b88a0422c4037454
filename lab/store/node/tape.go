package node

import (
	"slices"

	"github.com/fairfeed/fairfeed/lab/workload"
)

// tape holds the steps that have been worked out ahead, by time. It is a timing wheel, whose turn is longer than
// any shard looks ahead. Its pages have no pointers and are reused, so it costs the collector nothing.
type tape struct {
	// buckets holds the number of each one's newest page, or 0.
	buckets [4096]int32
	// Page 0 is not used. free is the first of the pages that are in no bucket.
	pages []*tapePage
	links []tapeLink
	free  int32
	// taken is the time up to which steps have been taken. None is due at or before it.
	taken uint64

	// These are scratch.
	due, later []workload.PackedStep
	places     []int32
}

type tapePage [16]workload.PackedStep

type tapeLink struct{ next, len int32 }

const bucketWidth = 8 * workload.Millisecond

func (t *tape) bucket(at uint64) *int32 { return &t.buckets[at/bucketWidth%uint64(len(t.buckets))] }

func (t *tape) add(step *workload.PackedStep) {
	newest := t.bucket(step.At)
	if *newest == 0 || int(t.links[*newest].len) == len(tapePage{}) {
		page := t.newPage()
		t.links[page], *newest = tapeLink{next: *newest}, page
	}
	link := &t.links[*newest]
	t.pages[*newest][link.len] = *step
	link.len++
}

func (t *tape) newPage() int32 {
	if page := t.free; page != 0 {
		t.free = t.links[page].next
		return page
	}
	if t.pages == nil {
		t.pages, t.links = []*tapePage{nil}, []tapeLink{{}}
	}
	t.pages, t.links = append(t.pages, new(tapePage)), append(t.links, tapeLink{})
	return int32(len(t.pages) - 1)
}

// dueBy reports whether a row has a step by ts, which is within a turn.
func (t *tape) dueBy(ts uint64) bool {
	isDue := func(step workload.PackedStep) bool { return step.At <= ts && step.Kind != lookFurther }
	for at := t.taken - t.taken%bucketWidth; at <= ts; at += bucketWidth {
		for page := *t.bucket(at); page != 0; page = t.links[page].next {
			if slices.ContainsFunc(t.pages[page][:t.links[page].len], isDue) {
				return true
			}
		}
	}
	return false
}

// take removes the steps that are due by ts, which is within a turn. It returns them, and their places
// in order of time and then of row. Both are valid until the next call.
func (t *tape) take(ts uint64) (steps []workload.PackedStep, order []int32) {
	t.due, t.later = t.due[:0], t.later[:0]
	for at := t.taken - t.taken%bucketWidth; at <= ts; at += bucketWidth {
		for newest := t.bucket(at); *newest != 0; {
			page := *newest
			if steps := t.pages[page][:t.links[page].len]; at+bucketWidth-1 <= ts {
				t.due = append(t.due, steps...)
			} else {
				t.sift(steps, ts)
			}
			*newest, t.links[page].next, t.free = t.links[page].next, t.free, page
		}
	}
	for i := range t.later {
		t.add(&t.later[i])
	}
	order = t.sort(t.taken, ts)
	t.taken = ts
	return t.due, order
}

func (t *tape) sift(steps []workload.PackedStep, ts uint64) {
	lists := [2]*[]workload.PackedStep{&t.due, &t.later}
	for i := range steps {
		list := lists[(ts-steps[i].At)>>63] // A branch here would be a coin's toss.
		*list = append(*list, steps[i])
	}
}

// sort counts the steps into as many slots of time as there are steps, which leaves an insertion sort little to do.
func (t *tape) sort(from, to uint64) []int32 {
	steps, n := t.due, len(t.due)
	t.places = append(t.places[:0], make([]int32, 2*n+1)...)
	order, starts := t.places[:n], t.places[n:]
	scale := float64(n) / float64(to-from+1)
	slot := func(i int) int { return int(float64(int64(steps[i].At-from)) * scale) }
	for i := range steps {
		starts[slot(i)+1]++
	}
	for i := range n {
		starts[i+1] += starts[i]
	}
	for i := range steps {
		place := &starts[slot(i)]
		order[*place] = int32(i)
		*place++
	}
	for i := 1; i < n; i++ {
		for j := i; j > 0; j-- {
			if a, b := &steps[order[j-1]], &steps[order[j]]; a.At < b.At || a.At == b.At && a.Row <= b.Row {
				break
			}
			order[j-1], order[j] = order[j], order[j-1]
		}
	}
	return order
}
