package changelog

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// parallelBytes is a huge page, which only one core can fault in.
const parallelBytes = 2 << 20

// usualSpread is how far apart the live changes of one block may have committed.
const usualSpread = time.Second

// sorter makes blocks, reusing its work space.
type sorter struct {
	parts        [][]byte
	unsorted     []place
	items, other []sortItem
}

// place is where a change is in parts. It has no pointer, since storing one is slow during a garbage collection.
type place struct {
	part, offset, size uint32
	commitTS           uint64
}

// sortItem has the first eight bytes after the block's prefix, and the next eight. A table's rows differ only in those.
type sortItem struct {
	abbreviation, next uint64
	row                int
}

func (s *sorter) row(i int) []byte {
	p := s.unsorted[i]
	return s.parts[p.part][p.offset : p.offset+p.size]
}

// newBlock sorts encoded changes by key, keeping the order of each key's. It uses the memory that spare gives for their size.
func (s *sorter) newBlock(parts [][]byte, spare func(size int) rows) *block {
	s.parts, s.unsorted, s.items = parts, s.unsorted[:0], s.items[:0]
	defer func() { s.parts = nil }()
	b := &block{lowTS: math.MaxUint64}
	var prefix []byte
	var c change.Change
	for i, part := range parts {
		for at, n := 0, change.Next(part, &c); n > 0; n = change.Next(part[at:], &c) {
			if len(s.unsorted) == 0 {
				prefix = c.Key
			}
			prefix = sharedPrefix(prefix, c.Key)
			b.lowTS, b.highTS = min(b.lowTS, c.CommitTS), max(b.highTS, c.CommitTS)
			b.hasPrevious = b.hasPrevious || c.HasPrevious()
			s.unsorted = append(s.unsorted, place{uint32(i), uint32(at), uint32(n), c.CommitTS})
			at, b.size = at+n, b.size+n
		}
	}
	for i := range s.unsorted {
		suffix := change.Key(s.row(i))[len(prefix):]
		s.items = append(s.items, sortItem{abbreviate(suffix), abbreviate(suffix[min(len(suffix), 8):]), i})
	}
	s.sort()

	to, count := &b.rows, len(s.items)
	*to = spare(b.size)
	if to.data == nil { // with room to spare, so that it will fit most later blocks
		to.data, to.borrowers = make([]byte, b.size+b.size/8), new(atomic.Int32)
	}
	to.data, to.prefix = to.data[:b.size], string(prefix)
	to.starts, to.abbreviations = append(slices.Grow(to.starts[:0], count+1), 0), slices.Grow(to.abbreviations[:0], count)
	for i, item := range s.items {
		to.starts, to.abbreviations = append(to.starts, to.starts[i]+s.unsorted[item.row].size), append(to.abbreviations, item.abbreviation)
	}
	if to.commitTSs = to.commitTSs[:0]; tso.Sub(b.highTS, b.lowTS) > usualSpread {
		for _, item := range s.items {
			to.commitTSs = append(to.commitTSs, s.unsorted[item.row].commitTS)
		}
	}
	s.fill(to, 0, len(s.items))
	return b
}

// fill copies the rows from first up to end, on several cores if they are large: one can
// write only about 600 MB a second to memory that a virtual machine has not touched before.
func (s *sorter) fill(to *rows, first, end int) {
	if end-first > 1 && to.starts[end]-to.starts[first] > parallelBytes {
		var half sync.WaitGroup
		half.Go(func() { s.fill(to, first, (first+end)/2) })
		s.fill(to, (first+end)/2, end)
		half.Wait()
		return
	}
	for i := first; i < end; i++ {
		copy(to.data[to.starts[i]:], s.row(s.items[i].row))
	}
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
		if x.next != y.next {
			return cmp.Compare(x.next, y.next)
		}
		return cmp.Or(bytes.Compare(change.Key(s.row(x.row)), change.Key(s.row(y.row))), x.row-y.row)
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
