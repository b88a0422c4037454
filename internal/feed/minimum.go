package feed

import (
	"slices"

	"github.com/fairfeed/fairfeed/internal/keys"
)

// minimum finds the lowest resolved timestamp of a fixed set of keys, many times
// a second. It remembers where in the table they are, so that it compares no keys.
type minimum struct {
	// shape is the table's when parts was made.
	shape uint64
	parts []chunkPart
}

// chunkPart is the slots of one chunk that one range overlaps.
type chunkPart struct {
	chunk *chunk
	// partial is nil if that is all of them. If not, from and to hold for the chunk's shape.
	partial  *keys.Range
	shape    uint32
	from, to uint16
}

func (m *minimum) compute(t *table, set keys.Set) uint64 {
	if m.shape != t.shape {
		m.locate(t, set)
	}
	lowest := uint64(never)
	for i := range m.parts {
		switch p, c := &m.parts[i], m.parts[i].chunk; {
		case c.lowestResolved() >= lowest:
		case p.partial == nil:
			lowest = c.lowest
		default:
			if p.shape != c.shape {
				from, to := c.slots(*p.partial)
				p.shape, p.from, p.to = c.shape, uint16(from), uint16(to)
			}
			lowest = min(lowest, slices.Min(c.resolved[p.from:p.to]))
		}
	}
	return lowest
}

func (m *minimum) locate(t *table, set keys.Set) {
	m.shape, m.parts = t.shape, m.parts[:0]
	for c, ranges := range t.overlapping(set) {
		if c.inside(ranges[0]) {
			m.parts = append(m.parts, chunkPart{chunk: c})
			continue
		}
		for i := range ranges {
			m.parts = append(m.parts, chunkPart{chunk: c, partial: &ranges[i]})
		}
	}
}
