package keyspace

import (
	"iter"
	"math/bits"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// Clock names a resolved timestamp that many entries share, so that one write advances them all. 0 is none.
type Clock uint32

// clocks has each Clock's timestamp.
type clocks []uint64

// NewClock returns one at timestamp 0.
func (t *Table[E]) NewClock() Clock {
	*t.clocks = append(*t.clocks, 0)
	return Clock(len(*t.clocks) - 1)
}

// Advance publishes resolved for every entry that is on clock.
func (t *Table[E]) Advance(clock Clock, resolved uint64) { (*t.clocks)[clock] = resolved }

// CountByClock counts the entries that overlap set and are on each clock, without a visit to any. It returns those that are on none.
func (t *Table[E]) CountByClock(set keys.Set) (counts []uint64, others []E) {
	counts = make([]uint64, len(*t.clocks))
	for c, ranges := range t.overlapping(set) {
		for from, to := range runs(c, ranges) {
			for i, clock := range c.on[from:to] {
				if counts[clock]++; clock == 0 {
					others = append(others, c.entries[from+i])
				}
			}
		}
	}
	return counts, others
}

// below is overlapping for the leaves with an entry that is resolved below *bar, which may fall meanwhile.
// A leaf is on nearly every node's clock, so the clocks are compared with bar once, and not for each leaf.
func (t *Table[E]) below(set keys.Set, bar *uint64) iter.Seq2[*leaf[E], keys.Set] {
	return func(yield func(*leaf[E], keys.Set) bool) {
		late, lateBelow := make([]uint64, len(*t.clocks)/64+1), uint64(0)
		for c, ranges := range t.overlapping(set) {
			if lateBelow != *bar {
				clear(late)
				lateBelow = *bar
				for clock, ts := range *t.clocks {
					if ts < lateBelow {
						late[clock/64] |= 1 << (clock % 64)
					}
				}
			}
			floor := c.wholeFloor()
			lower := floor.own < lateBelow
			for word, clocks := range floor.clocks {
				lower = lower || clocks&late[word] != 0
			}
			if lower && !yield(c, ranges) {
				return
			}
		}
	}
}

// floor sums up the timestamps of some entries, in a form that stays true as clocks advance.
type floor struct {
	// own is the lowest of those that are on no clock, and clocks has a bit for each clock of the others.
	own    uint64
	clocks []uint64
}

func (f *floor) reset() {
	f.own = Never
	clear(f.clocks)
}

func (f *floor) addClocks(word int, set uint64) {
	for len(f.clocks) <= word {
		f.clocks = append(f.clocks, 0)
	}
	f.clocks[word] |= set
}

// add takes the same slots of a leaf's two arrays.
func (f *floor) add(on []Clock, own []uint64) {
	for slot, clock := range on {
		if clock != 0 {
			f.addClocks(int(clock/64), 1<<(clock%64))
		} else if f.own = min(f.own, own[slot]); f.own == 0 {
			return // No clock can be lower.
		}
	}
}

func (f *floor) join(other *floor) {
	f.own = min(f.own, other.own)
	for word, set := range other.clocks {
		f.addClocks(word, set)
	}
}

// onClocks yields the timestamp of each of its clocks.
func (f *floor) onClocks(timestamps clocks) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for word, set := range f.clocks {
			for ; set != 0; set &= set - 1 {
				if !yield(timestamps[64*word+bits.TrailingZeros64(set)]) {
					return
				}
			}
		}
	}
}

func (f *floor) lowest(timestamps clocks) uint64 {
	lowest := f.own
	for ts := range f.onClocks(timestamps) {
		lowest = min(lowest, ts)
	}
	return lowest
}
