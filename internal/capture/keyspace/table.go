// Package keyspace divides the whole key space among entries, one for each shard or range without a route, and
// answers for any set of keys how far it is resolved. No key can be left out of a minimum, and no entry can outlive its range.
//
// Nothing here is safe for concurrent use, queries included.
package keyspace

import (
	"iter"
	"slices"
	"sort"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// MaxLeafEntries balances the two costs of a minimum: the leaves inside a range and the entries at its edges.
const MaxLeafEntries = 256

// Table is a two-level tree whose leaves keep resolved timestamps in dense arrays, and their minimum on demand.
type Table[E Entry[E]] struct {
	leaves     []*leaf[E]
	loadPeriod time.Duration
	// shape changes, from 1, whenever a leaf's span does.
	shape  uint64
	clocks *clocks
}

type leaf[E any] struct {
	// version changes, from 1, with its shape and with each write to on or own. floor is as of floorVersion.
	version, floorVersion uint64
	floor                 floor
	// shape changes, from 1, whenever its entries' ranges do.
	shape        uint32
	summaryKnown bool
	// An entry is resolved as far as the clock that it is on, or else to its own timestamp.
	on      []Clock
	own     []uint64
	clocks  *clocks
	entries []E
	span    keys.Range
	summary Summary
	// counting is the traffic since the last load sample, and counted that of the period before.
	counting, counted traffic[E]
}

// Summary describes some entries.
type Summary struct {
	Since uint64 // the highest
	// earliest is at most the lowest.
	earliest uint64
	States   [Removed]int
}

// New returns a table whose one entry, which must span all keys, is not followed.
func New[E Entry[E]](all E) Table[E] {
	all.place().since = Never
	c := &leaf[E]{entries: []E{all}, on: []Clock{0}, own: []uint64{Never}, clocks: &clocks{0}}
	renumber(c, 0)
	return Table[E]{leaves: []*leaf[E]{c}, shape: 1, clocks: c.clocks}
}

// renumber follows any change to c.entries from slot on.
func renumber[E Entry[E]](c *leaf[E], slot int) {
	for ; slot < len(c.entries); slot++ {
		p := c.entries[slot].place()
		p.leaf, p.slot = c, uint16(slot)
	}
	c.span = keys.Range{Start: c.entries[0].Span().Start, End: c.entries[len(c.entries)-1].Span().End}
	c.version++
	c.shape++
}

func (c *leaf[E]) resolved(slot int) uint64 {
	if clock := c.on[slot]; clock != 0 {
		return (*c.clocks)[clock]
	}
	return c.own[slot]
}

func (c *leaf[E]) wholeFloor() *floor {
	if c.floorVersion != c.version {
		c.floorVersion = c.version
		c.floor.reset()
		c.floor.add(c.on, c.own)
	}
	return &c.floor
}

func (c *leaf[E]) lowestResolved() uint64 { return c.wholeFloor().lowest(*c.clocks) }

func summarize[E Entry[E]](c *leaf[E]) *Summary {
	if !c.summaryKnown {
		c.summary, c.summaryKnown = Summary{earliest: Never}, true
		for _, e := range c.entries {
			c.summary.Since = max(c.summary.Since, e.place().since)
			c.summary.earliest = min(c.summary.earliest, e.place().since)
			c.summary.States[e.place().state]++
		}
	}
	return &c.summary
}

func (c *leaf[E]) inside(r keys.Range) bool { return r.Start <= c.span.Start && c.span.End <= r.End }

// slots returns the slots of the entries that overlap r.
func slots[E Entry[E]](c *leaf[E], r keys.Range) (from, to int) {
	from = sort.Search(len(c.entries), func(i int) bool { return c.entries[i].Span().End > r.Start })
	to = from + sort.Search(len(c.entries)-from, func(i int) bool { return c.entries[from+i].Span().Start >= r.End })
	return from, to
}

func (t *Table[E]) leafAt(key string) int {
	return sort.Search(len(t.leaves), func(i int) bool { return t.leaves[i].span.End > key })
}

// overlapping yields each leaf that overlaps set, with the ranges of set that meet it, or with nil if it lies wholly inside one.
// It compares keys only at the ends of ranges, since keys are seldom in cache and callers hold up the feed meanwhile.
func (t *Table[E]) overlapping(set keys.Set) iter.Seq2[*leaf[E], keys.Set] {
	return func(yield func(*leaf[E], keys.Set) bool) {
		for i, rest := 0, set; len(rest) > 0; rest = rest.From(t.leaves[i-1].span.End) {
			if t.leaves[i].span.End <= rest[0].Start {
				i = t.leafAt(rest[0].Start)
			}
			end, ranges := i+1, keys.Set(nil)
			if t.leaves[i].inside(rest[0]) {
				end = t.leafAt(rest[0].End)
			} else {
				n := leap(len(rest), func(j int) bool { return rest[j].Start >= t.leaves[i].span.End })
				ranges, rest = rest[:n], rest[n-1:]
			}
			for ; i < end; i++ {
				if !yield(t.leaves[i], ranges) {
					return
				}
			}
		}
	}
}

// runs yields the slots of the entries that overlap set, which is as overlapping gave it. It
// leaps through entries and ranges in turn, so the cost follows whichever are fewer.
func runs[E Entry[E]](c *leaf[E], set keys.Set) iter.Seq2[int, int] {
	return func(yield func(from, to int) bool) {
		if set == nil {
			yield(0, len(c.entries))
		}
		for next, rest := 0, set; len(rest) > 0 && next < len(c.entries); {
			from := next + leap(len(c.entries)-next, func(i int) bool { return c.entries[next+i].Span().End > rest[0].Start })
			to := from + 1 + leap(len(c.entries)-from, func(i int) bool { return c.entries[from+i].Span().End >= rest[0].End })
			if to = min(to, len(c.entries)); !yield(from, to) {
				return
			}
			next, rest = to, rest[1:].From(c.entries[to-1].Span().End)
		}
	}
}

// leap is sort.Search for a result that is likely to be small.
func leap(n int, reached func(int) bool) int {
	from, to := 0, 0
	for step := 1; to < n && !reached(to); step *= 2 {
		from, to = to+1, min(to+step, n)
	}
	return from + sort.Search(to-from, func(i int) bool { return reached(from + i) })
}

// within yields each entry of c that overlaps set, once.
func within[E Entry[E]](c *leaf[E], set keys.Set) iter.Seq[E] {
	return func(yield func(E) bool) {
		for from, to := range runs(c, set) {
			for _, s := range c.entries[from:to] {
				if !yield(s) {
					return
				}
			}
		}
	}
}

// Outside returns the entries that do not overlap set, in the leaves that overlap span.
func (t *Table[E]) Outside(set keys.Set, span keys.Range) []E {
	var found []E
	for c := range t.overlapping(keys.Set{span}) {
		set = set.From(c.span.Start)
		if len(set) > 0 && c.inside(set[0]) {
			continue
		}
		next := 0
		if ranges := set.Meeting(c.span); len(ranges) > 0 {
			for from, to := range runs(c, ranges) {
				found, next = append(found, c.entries[next:from]...), to
			}
		}
		found = append(found, c.entries[next:]...)
	}
	return found
}

// Find returns the entries that overlap set. If visit is not nil, it skips the leaves for whose summary visit returns false.
func (t *Table[E]) Find(set keys.Set, visit func(*Summary) bool) []E {
	var found []E
	for c, ranges := range t.overlapping(set) {
		if visit == nil || visit(summarize(c)) {
			found = slices.AppendSeq(found, within(c, ranges))
		}
	}
	return found
}

// InState returns the entries that overlap set and are in that state. It compares only their keys.
func (t *Table[E]) InState(set keys.Set, state State) (found []E) {
	for c, ranges := range t.overlapping(set) {
		from, to := 0, len(c.entries)
		if summarize(c).States[state] == 0 {
			continue
		} else if ranges != nil {
			from, to = slots(c, ranges.Span())
		}
		for _, e := range c.entries[from:to] {
			if e.place().state == state && (ranges == nil || ranges.Overlaps(e.Span())) {
				found = append(found, e)
			}
		}
	}
	return found
}

// Split adds right, to which s has just given the end of its range. It takes the timestamps and the state of s.
func (t *Table[E]) Split(s, right E) {
	p := s.place()
	*right.place() = *p
	c, slot := p.leaf, int(p.slot)+1
	c.entries = slices.Insert(c.entries, slot, right)
	c.on, c.own = slices.Insert(c.on, slot, 0), slices.Insert(c.own, slot, p.Published())
	renumber(c, slot)
	c.summary.States[p.state]++

	if len(c.entries) > MaxLeafEntries {
		const half = MaxLeafEntries / 2
		second := &leaf[E]{entries: slices.Clone(c.entries[half:]), on: slices.Clone(c.on[half:]), own: slices.Clone(c.own[half:]), clocks: t.clocks}
		c.entries, c.on, c.own = slices.Clone(c.entries[:half]), slices.Clone(c.on[:half]), slices.Clone(c.own[:half])
		renumber(c, half)
		renumber(second, 0)
		c.summaryKnown = false
		summarize(c) // while its entries are in the cache
		t.shape++
		t.leaves = slices.Insert(t.leaves, t.leafAt(second.span.Start), second)
	}
}

// Absorb removes the entries over which s has just been extended.
func (t *Table[E]) Absorb(s E) {
	p, at, end := s.place(), t.leafAt(s.Span().Start), s.Span().End
	if end > p.leaf.span.End {
		t.shape++
	}
	emptied := 0
	for i, from := at, int(p.slot)+1; i < len(t.leaves) && t.leaves[i].span.Start < end; i, from = i+1, 0 {
		c := t.leaves[i]
		_, to := slots(c, keys.Range{End: end})
		for _, gone := range c.entries[from:to] {
			gone.place().state = Removed
		}
		c.entries, c.on, c.own = slices.Delete(c.entries, from, to), slices.Delete(c.on, from, to), slices.Delete(c.own, from, to)
		if c.summaryKnown = false; len(c.entries) == 0 {
			emptied++
		} else if i > at {
			renumber(c, 0)
		}
	}
	t.leaves = slices.Delete(t.leaves, at+1, at+1+emptied)
	renumber(p.leaf, int(p.slot))
}

// At returns the entry that holds key.
func (t *Table[E]) At(key string) E {
	c := t.leaves[t.leafAt(key)]
	slot, _ := slots(c, keys.Range{Start: key})
	return c.entries[slot]
}
