package keyspace

import "github.com/fairfeed/fairfeed/internal/model/keys"

// Minimum finds the lowest resolved timestamp of a fixed set of keys, many times
// a second. It remembers where in the table they are, so that it compares no keys.
type Minimum[E Entry[E]] struct {
	// shape is the table's when parts was made.
	shape uint64
	parts []leafPart[E]
	floor floor
}

// leafPart is the slots of one leaf that the set overlaps.
type leafPart[E Entry[E]] struct {
	leaf *leaf[E]
	// partial is nil if that is all of them.
	partial *partialLeaf[E]
}

type partialLeaf[E Entry[E]] struct {
	ranges keys.Set
	// runs holds for this shape of the leaf.
	shape uint32
	runs  []slotRun
	// floor holds for this version of it.
	version uint64
	floor   floor
}

type slotRun struct{ from, to uint16 }

// Compute is LowestResolved. Every call must pass the same table and set.
func (m *Minimum[E]) Compute(t *Table[E], set keys.Set) uint64 {
	if m.shape != t.shape {
		m.locate(t, set)
	}
	m.floor.reset()
	for _, p := range m.parts {
		if p.partial == nil {
			m.floor.join(p.leaf.wholeFloor())
		} else {
			m.floor.join(p.partial.floorIn(p.leaf))
		}
		if m.floor.own == 0 { // While shards register, the later leaves are the ones that change.
			return 0
		}
	}
	lowest := m.floor.lowest(*t.clocks)
	if lowest == Never {
		return 0 // nothing is known of keys that are not followed
	}
	return lowest
}

func (p *partialLeaf[E]) floorIn(c *leaf[E]) *floor {
	if p.version != c.version {
		p.version = c.version
		p.floor.reset()
		for _, run := range p.runsIn(c) {
			p.floor.add(c.on[run.from:run.to], c.own[run.from:run.to])
		}
	}
	return &p.floor
}

func (p *partialLeaf[E]) runsIn(c *leaf[E]) []slotRun {
	if p.shape == c.shape {
		return p.runs
	}
	p.shape, p.runs = c.shape, p.runs[:0]
	for from, to := range runs(c, p.ranges) {
		if last := len(p.runs) - 1; last >= 0 && int(p.runs[last].to) == from {
			p.runs[last].to = uint16(to)
		} else {
			p.runs = append(p.runs, slotRun{uint16(from), uint16(to)})
		}
	}
	return p.runs
}

// locate keeps what it knows of each leaf. That holds for one shape of the leaf, and so for one span.
func (m *Minimum[E]) locate(t *Table[E], set keys.Set) {
	known := make(map[*leaf[E]]*partialLeaf[E])
	for _, p := range m.parts {
		if p.partial != nil {
			known[p.leaf] = p.partial
		}
	}
	m.shape, m.parts = t.shape, m.parts[:0]
	for c, ranges := range t.overlapping(set) {
		part := leafPart[E]{leaf: c}
		if ranges != nil {
			if part.partial = known[c]; part.partial == nil {
				part.partial = new(partialLeaf[E])
			}
			part.partial.ranges = ranges
		}
		m.parts = append(m.parts, part)
	}
}
