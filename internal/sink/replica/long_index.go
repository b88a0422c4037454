package replica

import (
	"cmp"
	"math"
	"slices"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// EntryLimit says how long a server lets an index's entry be.
type EntryLimit struct {
	Bytes int
	// Width returns the most bytes that a value takes, and what a string takes more for each character.
	Width func(*fairfeedv1.Column) (fixed, perCharacter int)
}

func mostCharacters(c *fairfeedv1.Column) uint32 {
	switch c.Type {
	case fairfeedv1.Column_CHAR, fairfeedv1.Column_VARCHAR, fairfeedv1.Column_BINARY, fairfeedv1.Column_VARBINARY:
		return c.GetLength()
	default:
		return math.MaxUint16
	}
}

// Shorten cuts an index off where a row could pass the limit, and reports whether it had to. What is left is
// not unique, which the source sees to. A key stays whole. sources has the origin of each of the table's columns.
func (l EntryLimit) Shorten(t *Table, index Index, sources []*fairfeedv1.Column) (Index, bool) {
	if index.Primary || index.Name == t.Key {
		return index, false
	}
	room := l.Bytes
	for i, part := range index.Parts {
		c := first(sources, func(c *fairfeedv1.Column) bool { return c.Id == part.Column })
		if c == nil {
			continue
		}
		fixed, perCharacter := l.Width(c)
		if needed := fixed + perCharacter*int(cmp.Or(part.Prefix, mostCharacters(c))); needed <= room {
			room -= needed
			continue
		}
		index.Unique, index.Parts = false, slices.Clone(index.Parts[:i])
		if perCharacter > 0 && fixed+perCharacter <= room {
			index.Parts = append(index.Parts, IndexPart{Column: c.Id, Prefix: uint32((room - fixed) / perCharacter)})
		}
		return index, true
	}
	return index, false
}
