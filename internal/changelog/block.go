package changelog

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sort"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/fairfeed/fairfeed/internal/change"
	"github.com/fairfeed/fairfeed/internal/keys"
)

// block is guarded by Log.mu; what its fields point to never changes.
type block struct {
	// lowTS is its lowest commit timestamp; highTS is the highest of it and every block before it.
	lowTS, highTS uint64
	// stamp holds no higher than stampLimit.
	stamp       keys.Timeline
	stampLimit  uint64
	hasPrevious bool

	rows   rows // empty once on disk
	file   *pebble.DB
	chunks []chunk
}

// rows is encoded changes in key order.
type rows struct {
	data []byte
	// starts holds the offset of each change, and then len(data).
	starts []uint32
	// Every key begins with prefix. abbreviations holds the eight bytes that
	// follow it, so that sorting and searching seldom touch data.
	prefix        string
	abbreviations []uint64
}

func (r rows) count() int   { return max(len(r.starts)-1, 0) }
func (r rows) bytes() int64 { return int64(len(r.data) + 4*len(r.starts) + 8*len(r.abbreviations)) }

func (r rows) key(i int) []byte { return change.Key(r.data[r.starts[i]:]) }

func abbreviate[T string | []byte](suffix T) uint64 {
	var first [8]byte
	copy(first[:], suffix)
	return binary.BigEndian.Uint64(first[:])
}

// search returns the first row from i on whose key is not before key.
func (r rows) search(i int, key string) int {
	suffix, shares := strings.CutPrefix(key, r.prefix)
	switch {
	case !shares && key < r.prefix:
		return i
	case !shares:
		return r.count()
	}
	short := abbreviate(suffix)
	return i + sort.Search(r.count()-i, func(j int) bool {
		if own := r.abbreviations[i+j]; own != short {
			return own > short
		}
		return string(r.key(i+j)) >= key
	})
}

func (r rows) touches(span keys.Range) bool {
	from := r.search(0, span.Start)
	return r.search(from, span.End) > from
}

// pick calls emit with each run of rows in set. It leaps through rows and
// ranges in turn, so the cost follows whichever are fewer.
func (r rows) pick(set keys.Set, emit func(run []byte)) {
	for i := 0; i < r.count() && len(set) > 0; {
		from := r.search(i, set[0].Start)
		i, set = r.search(from, set[0].End), set[1:]
		if i > from {
			emit(r.data[r.starts[from]:r.starts[i]:r.starts[i]])
		} else if i < r.count() {
			key := r.key(i)
			set = set[sort.Search(len(set), func(j int) bool { return set[j].End > string(key) }):]
		}
	}
}

// index fills in the other fields for data, which need not be sorted. It calls visit with each change.
func (r *rows) index(visit func(*change.Change)) {
	r.starts, r.abbreviations = append(r.starts[:0], 0), r.abbreviations[:0]
	prefix := change.Key(r.data)
	var c change.Change
	for at, n := 0, change.Next(r.data, &c); n > 0; n = change.Next(r.data[at:], &c) {
		for !bytes.HasPrefix(c.Key, prefix) {
			prefix = prefix[:len(prefix)-1]
		}
		visit(&c)
		at += n
		r.starts = append(r.starts, uint32(at))
	}
	r.prefix = string(prefix)
	for i := range r.count() {
		r.abbreviations = append(r.abbreviations, abbreviate(r.key(i)[len(prefix):]))
	}
}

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
