package changelog

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sort"

	"github.com/fairfeed/fairfeed/internal/change"
	"github.com/fairfeed/fairfeed/internal/keys"
	"github.com/fairfeed/fairfeed/internal/scratch"
)

// block is guarded by Log.mu; what its fields point to never changes.
type block struct {
	// lowTS is its lowest commit timestamp; highTS is the highest of it and every block before it.
	lowTS, highTS uint64
	resolved      uint64
	hasPrevious   bool

	rows   rows // empty once on disk
	file   *scratch.File
	chunks []chunk
}

// rows is encoded changes in key order.
type rows struct {
	data []byte
	// starts holds the offset of each change, and then len(data).
	starts []uint32
}

func (r rows) count() int   { return max(len(r.starts)-1, 0) }
func (r rows) bytes() int64 { return int64(len(r.data) + 4*len(r.starts)) }

func (r rows) key(i int) []byte { return change.Key(r.data[r.starts[i]:]) }

// search returns the first row from i on whose key is not before key.
func (r rows) search(i int, key string) int {
	return i + sort.Search(r.count()-i, func(j int) bool { return string(r.key(i+j)) >= key })
}

// pick calls emit with each run of rows in set. It leaps through rows and
// ranges in turn, so the cost follows whichever are fewer.
func (r rows) pick(set keys.Set, emit func(run []byte)) {
	for i := 0; i < r.count(); {
		key := r.key(i)
		set = set[sort.Search(len(set), func(j int) bool { return set[j].End > string(key) }):]
		if len(set) == 0 {
			return
		}
		from := r.search(i, set[0].Start)
		i = r.search(from, set[0].End)
		if i > from {
			emit(r.data[r.starts[from]:r.starts[i]:r.starts[i]])
		}
	}
}

// index fills starts for data.
func (r *rows) index() {
	r.starts = r.starts[:0]
	var c change.Change
	for at, n := 0, 1; n > 0; at += n {
		r.starts = append(r.starts, uint32(at))
		n = change.Next(r.data[at:], &c)
	}
}

// sorter makes blocks, reusing its work space.
type sorter struct{ items []sortItem }

type sortItem struct {
	// abbreviation is the key's first eight bytes after the prefix that the whole block shares.
	abbreviation uint64
	start, end   uint32
}

// newBlock sorts encoded changes by key, keeping the order of each key's.
func (s *sorter) newBlock(encoded []byte) *block {
	b := &block{lowTS: math.MaxUint64}
	items := s.items[:0]
	prefix := change.Key(encoded)
	var c change.Change
	for at := 0; ; {
		n := change.Next(encoded[at:], &c)
		if n == 0 {
			break
		}
		for !bytes.HasPrefix(c.Key, prefix) {
			prefix = prefix[:len(prefix)-1]
		}
		b.lowTS, b.highTS = min(b.lowTS, c.CommitTS), max(b.highTS, c.CommitTS)
		b.hasPrevious = b.hasPrevious || len(c.PreviousValue) > 0
		items = append(items, sortItem{start: uint32(at), end: uint32(at + n)})
		at += n
	}
	for i := range items {
		var next [8]byte
		copy(next[:], change.Key(encoded[items[i].start:])[len(prefix):])
		items[i].abbreviation = binary.BigEndian.Uint64(next[:])
	}
	slices.SortFunc(items, func(x, y sortItem) int {
		if x.abbreviation != y.abbreviation {
			return cmp.Compare(x.abbreviation, y.abbreviation)
		}
		return cmp.Or(bytes.Compare(change.Key(encoded[x.start:]), change.Key(encoded[y.start:])), cmp.Compare(x.start, y.start))
	})

	b.rows = rows{data: make([]byte, 0, len(encoded)), starts: make([]uint32, len(items)+1)}
	for i, item := range items {
		b.rows.data = append(b.rows.data, encoded[item.start:item.end]...)
		b.rows.starts[i+1] = uint32(len(b.rows.data))
	}
	s.items = items
	return b
}
