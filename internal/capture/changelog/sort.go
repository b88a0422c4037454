package changelog

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/fairfeed/fairfeed/internal/model/change"
)

// sorter makes blocks, reusing its work space.
type sorter struct {
	unsorted     rows
	items, other []sortItem
}

type sortItem struct {
	abbreviation uint64
	row          int
}

// newBlock sorts encoded changes by key, keeping the order of each key's.
func (s *sorter) newBlock(encoded []byte) *block {
	b, from := &block{lowTS: math.MaxUint64}, &s.unsorted
	from.data = encoded
	from.index(func(c *change.Change) {
		b.lowTS, b.highTS = min(b.lowTS, c.CommitTS), max(b.highTS, c.CommitTS)
		b.hasPrevious = b.hasPrevious || len(c.PreviousValue) > 0
	})
	s.items = s.items[:0]
	for row, abbreviation := range from.abbreviations {
		s.items = append(s.items, sortItem{abbreviation, row})
	}
	s.sort()

	to := &b.rows
	*to = rows{data: make([]byte, 0, len(encoded)), starts: make([]uint32, len(s.items)+1), prefix: from.prefix, abbreviations: make([]uint64, len(s.items))}
	for i, item := range s.items {
		to.data = append(to.data, encoded[from.starts[item.row]:from.starts[item.row+1]]...)
		to.starts[i+1], to.abbreviations[i] = uint32(len(to.data)), item.abbreviation
	}
	from.data = nil
	return b
}

// sort orders the items by key, stably. A radix sort of the abbreviations does most of it.
func (s *sorter) sort() {
	var differing uint64
	for _, item := range s.items {
		differing |= item.abbreviation ^ s.items[0].abbreviation
	}
	s.other = slices.Grow(s.other[:0], len(s.items))[:len(s.items)]
	for shift := 0; shift < 64; shift += 8 {
		if byte(differing>>shift) == 0 {
			continue
		}
		var next [257]uint32
		for _, item := range s.items {
			next[int(byte(item.abbreviation>>shift))+1]++
		}
		for digit := range 256 {
			next[digit+1] += next[digit]
		}
		for _, item := range s.items {
			digit := byte(item.abbreviation >> shift)
			s.other[next[digit]] = item
			next[digit]++
		}
		s.items, s.other = s.other, s.items
	}

	byKey := func(x, y sortItem) int {
		return cmp.Or(bytes.Compare(s.unsorted.key(x.row), s.unsorted.key(y.row)), x.row-y.row)
	}
	for from, to := 0, 1; from < len(s.items); from, to = to, to+1 {
		for to < len(s.items) && s.items[to].abbreviation == s.items[from].abbreviation {
			to++
		}
		if to-from > 1 {
			slices.SortFunc(s.items[from:to], byKey)
		}
	}
}
