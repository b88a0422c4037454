package sorter

import (
	"cmp"
	"slices"
	"sync"

	"github.com/fairfeed/fairfeed/internal/model/change"
)

const (
	// An index takes whole runs until it has indexRows or indexedRunBytes. No budget covers it, and the caller waits while it is written out.
	indexRows, indexedRunBytes = 256 << 10, 48 << 20
	digitBits, digits          = 8, 1 << digitBits
)

// indexed is where a row is among some runs in memory.
type indexed struct {
	rank              rank
	run, offset, size uint32
}

func (i indexed) in(runs []*run) []byte { return runs[i.run].chunks[0].encoded[i.offset:][:i.size] }

// index lists the rows of some runs by rank. Sorting each run and merging them costs twice as much, most of it in cache misses.
type index struct{ rows, other []indexed }

var freeIndexes = sync.Pool{New: func() any { return new(index) }}

// build takes the held rows of the first runs, and says how many those were. Each must be one chunk in memory.
func (x *index) build(runs []*run) (taken int) {
	rows := x.rows[:0]
	var row change.Change
	for bytes := 0; taken < len(runs) && len(rows) < indexRows && bytes < indexedRunBytes; taken++ {
		r, encoded := runs[taken], runs[taken].chunks[0].encoded
		change.Warm(encoded)
		for offset, size := 0, change.Next(encoded, &row); size > 0; size = change.Next(encoded[offset:], &row) {
			if r.has(&row) {
				rows = append(rows, indexed{rankOf(&row), uint32(taken), uint32(offset), uint32(size)})
			}
			offset += size
		}
		bytes += len(encoded)
	}
	rows, x.other = byCommit(rows, x.other)
	for from, to := 0, 1; from < len(rows); from, to = to, to+1 {
		for to < len(rows) && rows[to].rank.commitTS == rows[from].rank.commitTS {
			to++
		}
		slices.SortStableFunc(rows[from:to], func(a, b indexed) int { return cmp.Compare(a.rank.tie, b.rank.tie) })
	}
	x.rows = rows
	return taken
}

// byCommit is a stable radix sort, with other as work space.
func byCommit(rows, other []indexed) (sorted, spare []indexed) {
	var differing uint64
	for _, row := range rows {
		differing |= row.rank.commitTS ^ rows[0].rank.commitTS
	}
	other = slices.Grow(other[:0], len(rows))[:len(rows)]
	for shift := 0; differing>>shift != 0; shift += digitBits {
		if differing>>shift%digits == 0 {
			continue
		}
		var next [digits + 1]uint32
		for _, row := range rows {
			next[row.rank.commitTS>>shift%digits+1]++
		}
		for digit := range digits {
			next[digit+1] += next[digit]
		}
		for _, row := range rows {
			digit := row.rank.commitTS >> shift % digits
			other[next[digit]] = row
			next[digit]++
		}
		rows, other = other, rows
	}
	return rows, other
}
