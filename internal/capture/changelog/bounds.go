package changelog

import (
	"sort"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// A search for one range misses the cache about as often as a look at rowsPerSearch rows does.
const rowsPerSearch = 8

// bounds finds keys among many ranges, as of tables, and seldom touches the ranges' own keys.
type bounds struct {
	set keys.Set
	// The keys within the set's span share their first prefixBytes. abbreviations has what follows those in each start and end.
	prefixBytes   int
	abbreviations []uint64
}

// use takes a set that is not empty, and does nothing if it has that one already.
func (b *bounds) use(set keys.Set) {
	if len(set) == len(b.set) && &set[0] == &b.set[0] {
		return
	}
	span := set.Span()
	b.set, b.prefixBytes, b.abbreviations = set, len(sharedPrefix([]byte(span.Start), []byte(span.End))), make([]uint64, 0, 2*len(set))
	for _, r := range set {
		b.abbreviations = append(b.abbreviations, abbreviate(r.Start[b.prefixBytes:]), abbreviate(r.End[b.prefixBytes:]))
	}
}

// upTo counts the starts and ends at or before a key within the span, which is in the set if they are odd. There are at least passed.
func (b *bounds) upTo(key []byte, passed int) int {
	short := abbreviate(key[b.prefixBytes:])
	isAfter := func(i int) bool {
		if own := b.abbreviations[i]; own != short {
			return own > short
		} else if i%2 == 0 {
			return b.set[i/2].Start > string(key)
		}
		return b.set[i/2].End > string(key)
	}
	if isAfter(passed) {
		return passed
	}
	return passed + sort.Search(len(b.abbreviations)-passed, func(i int) bool { return isAfter(passed + i) })
}

// pick is rows.pick. Where the ranges are many for the rows, it takes each row in turn, and neighbours make one run.
func (b *bounds) pick(r rows, set keys.Set, ts uint64, emit func(run []byte)) {
	span := set.Span()
	from := r.search(0, span.Start)
	end := r.search(from, span.End)
	if len(set) < 2 || end-from > rowsPerSearch*len(set) {
		r.pick(set, ts, emit)
		return
	}
	b.use(set)
	for row, passed := from, 0; row <= end; row++ {
		if row < end {
			if passed = b.upTo(r.key(row), passed); passed%2 == 1 && (len(r.commitTSs) == 0 || r.commitTSs[row] > ts) {
				continue
			}
		}
		if row > from {
			emit(r.data[r.starts[from]:r.starts[row]:r.starts[row]])
		}
		from = row + 1
	}
}
