package feed

import (
	"iter"
	"slices"
	"sort"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// maxLeafShards balances the two costs of a minimum: the leaves inside a range and the shards at its edges.
const maxLeafShards = 256

// table divides the whole key space among shards, so no key can be left out of
// a minimum and no entry can outlive its range. It is a two-level tree whose
// leaves keep resolved timestamps in a dense array, and their minimum on demand.
type table struct {
	leaves []*leaf
	// shape changes, from 1, whenever a leaf's span does.
	shape uint64
}

type leaf struct {
	lowestKnown, summaryKnown bool
	// shape changes, from 1, whenever its shards' ranges do.
	shape    uint32
	resolved []uint64
	lowest   uint64
	shards   []*shard
	span     keys.Range
	summary  summary
	// changes counts since the last load sample, which gave changesPerSecond.
	changes          int
	changesPerSecond float64
}

// summary describes some shards.
type summary struct {
	since  uint64 // the highest
	states [replaced]int
}

func (m *summary) addShard(s *shard) {
	m.since = max(m.since, s.since)
	m.states[s.state]++
}

func newTable() table {
	all := &shard{resolved: never, route: tikv.Route{Range: keys.Everything}, since: never}
	c := &leaf{shards: []*shard{all}, resolved: []uint64{never}}
	c.renumber(0)
	return table{leaves: []*leaf{c}, shape: 1}
}

// renumber follows any change to c.shards from slot on.
func (c *leaf) renumber(slot int) {
	for ; slot < len(c.shards); slot++ {
		c.shards[slot].leaf, c.shards[slot].slot = c, uint16(slot)
	}
	c.span = keys.Range{Start: c.shards[0].span().Start, End: c.shards[len(c.shards)-1].span().End}
	c.lowestKnown, c.summaryKnown = false, false
	c.shape++
}

func (c *leaf) lowestResolved() uint64 {
	if !c.lowestKnown {
		c.lowest, c.lowestKnown = slices.Min(c.resolved), true
	}
	return c.lowest
}

func (c *leaf) summarize() *summary {
	if !c.summaryKnown {
		c.summary, c.summaryKnown = summary{}, true
		for _, s := range c.shards {
			c.summary.addShard(s)
		}
	}
	return &c.summary
}

func (c *leaf) inside(r keys.Range) bool { return r.Start <= c.span.Start && c.span.End <= r.End }

// slots returns the slots of the shards that overlap r.
func (c *leaf) slots(r keys.Range) (from, to int) {
	from = sort.Search(len(c.shards), func(i int) bool { return c.shards[i].span().End > r.Start })
	to = from + sort.Search(len(c.shards)-from, func(i int) bool { return c.shards[from+i].span().Start >= r.End })
	return from, to
}

func (t *table) leafAt(key string) int {
	return sort.Search(len(t.leaves), func(i int) bool { return t.leaves[i].span.End > key })
}

// overlapping yields each leaf that overlaps set, with the ranges of set that it does.
func (t *table) overlapping(set keys.Set) iter.Seq2[*leaf, keys.Set] {
	return func(yield func(*leaf, keys.Set) bool) {
		for i, rest := 0, set; len(rest) > 0 && i < len(t.leaves); i++ {
			if t.leaves[i].span.End <= rest[0].Start {
				i = t.leafAt(rest[0].Start)
			}
			c := t.leaves[i]
			n := 1
			if rest[0].End < c.span.End {
				n = sort.Search(len(rest), func(j int) bool { return rest[j].Start >= c.span.End })
			}
			if !yield(c, rest[:n]) {
				return
			}
			if rest[n-1].End > c.span.End {
				n--
			}
			rest = rest[n:]
		}
	}
}

// runs yields the slots of the shards that overlap set, whose ranges must all overlap c. It
// leaps through shards and ranges in turn, so the cost follows whichever are fewer.
func (c *leaf) runs(set keys.Set) iter.Seq2[int, int] {
	return func(yield func(from, to int) bool) {
		for next, rest := 0, set; len(rest) > 0 && next < len(c.shards); {
			from, to := c.slots(rest[0])
			if !yield(max(from, next), to) {
				return
			}
			next, rest = to, rest[1:].From(c.shards[to-1].span().End)
		}
	}
}

// within yields each shard of c that overlaps set, once.
func (c *leaf) within(set keys.Set) iter.Seq[*shard] {
	return func(yield func(*shard) bool) {
		for from, to := range c.runs(set) {
			for _, s := range c.shards[from:to] {
				if !yield(s) {
					return
				}
			}
		}
	}
}

// outside returns the entries that do not overlap set, in the leaves that overlap span.
func (t *table) outside(set keys.Set, span keys.Range) []*shard {
	var found []*shard
	for c := range t.overlapping(keys.Set{span}) {
		set = set.From(c.span.Start)
		if len(set) > 0 && c.inside(set[0]) {
			continue
		}
		next := 0
		for from, to := range c.runs(set.Meeting(c.span)) {
			found, next = append(found, c.shards[next:from]...), to
		}
		found = append(found, c.shards[next:]...)
	}
	return found
}

// find returns the shards that overlap set, skipping the leaves that visit refuses.
func (t *table) find(set keys.Set, visit func(*leaf) bool) []*shard {
	var found []*shard
	for c, ranges := range t.overlapping(set) {
		if visit == nil || visit(c) {
			found = slices.AppendSeq(found, c.within(ranges))
		}
	}
	return found
}

// lowestResolved returns the minimum over the followed shards that overlap set, or 0 if there are none.
func (t *table) lowestResolved(set keys.Set) uint64 {
	return new(minimum).compute(t, set)
}

// countStates counts the shards that overlap set.
func (t *table) countStates(set keys.Set) (states [replaced]int) {
	for c, ranges := range t.overlapping(set) {
		if c.inside(ranges[0]) {
			for state, n := range c.summarize().states {
				states[state] += n
			}
			continue
		}
		for s := range c.within(ranges) {
			states[s.state]++
		}
	}
	return states
}

// highestSince returns the maximum over the shards that overlap set. Every probe asks, so it seldom visits one.
func (t *table) highestSince(set keys.Set) (since uint64) {
	for c, ranges := range t.overlapping(set) {
		switch highest := c.summarize().since; {
		case highest <= since:
		case c.inside(ranges[0]):
			since = highest
		default:
			for s := range c.within(ranges) {
				since = max(since, s.since)
			}
		}
	}
	return since
}

// split ends s at key, and returns a new entry for the rest of its range, resolved as far.
func (t *table) split(s *shard, key string) *shard {
	right := &shard{resolved: s.resolved, start: s.start, route: tikv.Route{Range: keys.Range{Start: key, End: s.span().End}}}
	s.route.Range.End = key
	c, slot := s.leaf, int(s.slot)+1
	c.shards = slices.Insert(c.shards, slot, right)
	c.resolved = slices.Insert(c.resolved, slot, s.resolved)
	c.renumber(slot)

	if len(c.shards) > maxLeafShards {
		const half = maxLeafShards / 2
		second := &leaf{shards: slices.Clone(c.shards[half:]), resolved: slices.Clone(c.resolved[half:])}
		c.shards, c.resolved = slices.Clone(c.shards[:half]), slices.Clone(c.resolved[:half])
		c.renumber(half)
		second.renumber(0)
		t.shape++
		t.leaves = slices.Insert(t.leaves, t.leafAt(second.span.Start), second)
	}
	return right
}

// join extends s over the entries after it, up to the boundary end.
func (t *table) join(s *shard, end string) {
	at := t.leafAt(s.span().Start)
	if end > s.leaf.span.End {
		t.shape++
	}
	emptied := 0
	for i, from := at, int(s.slot)+1; i < len(t.leaves) && t.leaves[i].span.Start < end; i, from = i+1, 0 {
		c := t.leaves[i]
		_, to := c.slots(keys.Range{End: end})
		for _, gone := range c.shards[from:to] {
			gone.state = replaced
		}
		c.shards, c.resolved = slices.Delete(c.shards, from, to), slices.Delete(c.resolved, from, to)
		if len(c.shards) == 0 {
			emptied++
		} else if i > at {
			c.renumber(0)
		}
	}
	t.leaves = slices.Delete(t.leaves, at+1, at+1+emptied)
	s.route.Range.End = end
	s.leaf.renumber(int(s.slot))
}

// at returns the entry that holds key.
func (t *table) at(key string) *shard {
	c := t.leaves[t.leafAt(key)]
	slot, _ := c.slots(keys.Range{Start: key})
	return c.shards[slot]
}
