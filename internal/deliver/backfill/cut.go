package backfill

import (
	"iter"
	"math/big"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// furthestCut is how many pages ahead a task is cut at most. A shard's rows may
// fill only the first speck of its keys, and every cut beyond them would be wasted.
const furthestCut = 1024

// cut hands the later keys of t to new tasks, so that a shard can be read in several slots at once.
// It does so only when the job has run out of shards, and has too few tasks to keep the node busy.
func (r *router) cut(t *task) {
	lastPage, n := t.cutAfter, r.node(t.route.Node)
	t.cutAfter = keys.Range{}
	if lastPage.Empty() || len(r.fresh) > 0 {
		return
	}
	for at := range cutPoints(lastPage, t.span.End) {
		if len(n.ready)+len(n.reads)+1 >= readsPerSlot*r.pool.Slots.Cap() {
			return
		}
		wanted := r.request.Ranges.Clip(t.span)
		kept, rest := wanted.Clip(keys.Range{End: at}).Span(), new(*t)
		rest.span, rest.history.pause = wanted.After(at).Span(), nil
		if !kept.Empty() && !rest.span.Empty() {
			t.span = kept
			r.add(rest)
			r.enqueue(rest)
		}
	}
}

// cutPoints guesses where to divide the keys between a page and end. It halves them again and again, down to about a page.
//
// The store does not say where a shard's rows lie, so keys are taken for numbers that are spread evenly.
// A bad guess costs one empty page, and whichever task has the rows is cut again after its next.
func cutPoints(page keys.Range, end string) iter.Seq[string] {
	width := max(len(page.Start), len(page.End))
	number := func(key string) *big.Int {
		digits := make([]byte, width)
		copy(digits, key)
		return new(big.Int).SetBytes(digits)
	}
	return func(yield func(string) bool) {
		from := number(page.End)
		stride, ahead := new(big.Int).Sub(from, number(page.Start)), new(big.Int).Sub(number(end), from)
		if furthest := new(big.Int).Mul(stride, big.NewInt(2*furthestCut)); furthest.Cmp(ahead) < 0 {
			ahead = furthest
		}
		for ahead.Rsh(ahead, 1).Cmp(stride) > 0 {
			if !yield(string(new(big.Int).Add(from, ahead).FillBytes(make([]byte, width)))) {
				return
			}
		}
	}
}
