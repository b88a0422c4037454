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
	parts        [][]byte
	items, other []sortItem
}

// sortItem is the change at parts[part][offset].
type sortItem struct {
	abbreviation uint64
	part, offset uint32
}

func (s *sorter) from(item sortItem) []byte { return s.parts[item.part][item.offset:] }

// newBlock sorts encoded changes by key, keeping the order of each key's.
func (s *sorter) newBlock(parts [][]byte) *block {
	s.parts, s.items = parts, s.items[:0]
	defer func() { s.parts = nil }()
	b := &block{lowTS: math.MaxUint64}
	var prefix []byte
	var c change.Change
	for i, part := range parts {
		for at, n := 0, change.Next(part, &c); n > 0; n = change.Next(part[at:], &c) {
			if len(s.items) == 0 {
				prefix = c.Key
			}
			prefix = sharedPrefix(prefix, c.Key)
			b.lowTS, b.highTS = min(b.lowTS, c.CommitTS), max(b.highTS, c.CommitTS)
			b.hasPrevious = b.hasPrevious || len(c.PreviousValue) > 0
			s.items = append(s.items, sortItem{part: uint32(i), offset: uint32(at)})
			at += n
		}
		b.size += len(part)
	}
	for i, item := range s.items {
		s.items[i].abbreviation = abbreviate(change.Key(s.from(item))[len(prefix):])
	}
	s.sort()

	to := &b.rows
	*to = rows{data: make([]byte, 0, b.size), starts: make([]uint32, len(s.items)+1), prefix: string(prefix), abbreviations: make([]uint64, len(s.items))}
	for i, item := range s.items {
		to.data = append(to.data, change.First(s.from(item))...)
		to.starts[i+1], to.abbreviations[i] = uint32(len(to.data)), item.abbreviation
	}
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
		return cmp.Or(bytes.Compare(change.Key(s.from(x)), change.Key(s.from(y))), cmp.Compare(x.part, y.part), cmp.Compare(x.offset, y.offset))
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
