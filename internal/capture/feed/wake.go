package feed

import (
	"maps"
	"math/bits"
	"slices"
	"strings"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// watchIndex finds the watches that a block concerns, without a look at the others.
// It may list some that are closed. A copy is not affected by later changes.
type watchIndex struct {
	tree *watchTree
	// newer were opened after the tree was made. stale counts those, and the closed.
	newer []*Watch
	stale int
	// wasted counts the needless visits that those have caused, one for each in every tick.
	wasted int
}

func (x *watchIndex) opened(w *Watch) { x.newer, x.stale = append(x.newer, w), x.stale+1 }
func (x *watchIndex) closed()         { x.stale++ }

// renew is called at each tick. It rebuilds the tree once the watches that were opened or closed since the
// last build have cost about as much, in tests of blocks against them, as sorting all watches again would.
func (x *watchIndex) renew(all map[*Watch]struct{}) {
	x.wasted += x.stale
	if x.tree == nil || x.wasted > len(all)*bits.Len(uint(len(all))) {
		*x = watchIndex{tree: &watchTree{watches: slices.Collect(maps.Keys(all))}}
	}
}

// each visits the watches whose spans a block touches. One goroutine at a time may call it, on any copy.
func (x *watchIndex) each(touches func(keys.Range) bool, visit func(*Watch)) {
	x.tree.each(touches, visit)
	for _, w := range x.newer {
		if w.concerns(touches) {
			visit(w)
		}
	}
}

// watchTree is an interval tree. It is sorted at its first use, which needs no mutex.
type watchTree struct {
	watches []*Watch
	// The middle of any stretch of watches is the root of that stretch, and covers has the stretch's span at the same index.
	covers []keys.Range
}

func (t *watchTree) each(touches func(keys.Range) bool, visit func(*Watch)) {
	if len(t.covers) < len(t.watches) {
		slices.SortFunc(t.watches, func(a, b *Watch) int { return strings.Compare(a.span.Start, b.span.Start) })
		t.covers = make([]keys.Range, len(t.watches))
		t.cover(0, len(t.watches))
	}
	t.search(0, len(t.watches), touches, visit)
}

// cover fills in a stretch of covers, and returns its end.
func (t *watchTree) cover(from, to int) (end string) {
	if from == to {
		return ""
	}
	root := (from + to) / 2
	end = max(t.watches[root].span.End, t.cover(from, root), t.cover(root+1, to))
	t.covers[root] = keys.Range{Start: t.watches[from].span.Start, End: end}
	return end
}

func (t *watchTree) search(from, to int, touches func(keys.Range) bool, visit func(*Watch)) {
	root := (from + to) / 2
	if from == to || !touches(t.covers[root]) {
		return
	}
	t.search(from, root, touches, visit)
	if w := t.watches[root]; w.concerns(touches) {
		visit(w)
	}
	t.search(root+1, to, touches, visit)
}

func (f *Feed) spansLocked(ranges keys.Set) (spans []keys.Range) {
	for _, slice := range f.output.slices {
		if ranges.Overlaps(slice) {
			spans = append(spans, ranges.SpanIn(slice))
		}
	}
	return spans
}

func (w *Watch) concerns(touches func(keys.Range) bool) bool {
	if len(w.spans) < 2 {
		return touches(w.span)
	}
	return slices.ContainsFunc(w.spans, touches)
}

// touch tells w that the log's newest block may have its changes. blocks is the log's length with that block.
func (w *Watch) touch(blocks uint64) {
	w.touchedBefore.Store(w.touched.Load())
	w.touched.Store(blocks)
	w.wake.Raise()
}

// Skip takes the number of blocks that a cursor has passed, and adds those that follow and are known to have nothing for w.
func (w *Watch) Skip(passed uint64) uint64 {
	// These are read against the order of their writes, so a block that comes meanwhile only shortens the skip.
	announced := w.feed.announced.Load()
	touched := w.touched.Load()
	switch {
	case passed >= touched:
		return max(passed, announced)
	case passed >= w.touchedBefore.Load():
		return touched - 1
	}
	return passed
}
