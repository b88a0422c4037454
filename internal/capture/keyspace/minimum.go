package keyspace

import "github.com/fairfeed/fairfeed/internal/model/keys"

// Minimum finds the lowest resolved timestamp of a fixed set of keys, many times
// a second. It remembers where in the table they are, so that it compares no keys.
type Minimum[E Entry[E]] struct {
	// shape is the table's when parts was made.
	shape uint64
	parts []leafPart[E]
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
}

type slotRun struct{ from, to uint16 }

// Compute is LowestResolved. Every call must pass the same table and set.
func (m *Minimum[E]) Compute(t *Table[E], set keys.Set) uint64 {
	if m.shape != t.shape {
		m.locate(t, set)
	}
	lowest := uint64(Never)
	for _, p := range m.parts {
		switch c := p.leaf; {
		case c.lowestResolved() >= lowest:
		case p.partial == nil:
			lowest = c.lowest
		default:
			for _, run := range p.partial.runsIn(c) {
				lowest = min(lowest, lowestOf(c.resolved[run.from:run.to]))
			}
		}
	}
	if lowest == Never {
		return 0 // nothing is known of keys that are not followed
	}
	return lowest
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

func (m *Minimum[E]) locate(t *Table[E], set keys.Set) {
	m.shape, m.parts = t.shape, m.parts[:0]
	for c, ranges := range t.overlapping(set) {
		part := leafPart[E]{leaf: c}
		if ranges != nil {
			part.partial = &partialLeaf[E]{ranges: ranges}
		}
		m.parts = append(m.parts, part)
	}
}

// lowestOf is slices.Min, but with four comparisons that do not wait for each other.
func lowestOf(all []uint64) uint64 {
	var a, b, c, d uint64 = Never, Never, Never, Never
	for ; len(all) >= 4; all = all[4:] {
		a, b, c, d = min(a, all[0]), min(b, all[1]), min(c, all[2]), min(d, all[3])
	}
	for _, ts := range all {
		a = min(a, ts)
	}
	return min(a, b, c, d)
}
