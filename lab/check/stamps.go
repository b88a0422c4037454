package check

import "slices"

// stamps remembers the timestamp of each key's latest snapshot row on this
// stream. The rows of a page are neighbours with one timestamp, so it keeps
// runs of slots, and 100 million rows take a few megabytes.
type stamps struct {
	// blocks holds the runs within each blockSlots slots, oldest first.
	blocks  map[uint32][]stampRun
	highest uint64
}

const blockSlots = 1024

// stampRun gives the half-open range of slots from lo to hi one timestamp.
type stampRun struct {
	lo, hi uint32
	ts     uint64
}

func (s *stamps) set(slot uint32, ts uint64) {
	runs := s.blocks[slot/blockSlots]
	if last := len(runs) - 1; last >= 0 && runs[last].hi == slot && runs[last].ts == ts {
		runs[last].hi++
		return
	}
	if s.blocks == nil {
		s.blocks = map[uint32][]stampRun{}
	}
	s.blocks[slot/blockSlots], s.highest = append(runs, stampRun{slot, slot + 1, ts}), max(s.highest, ts)
}

// above returns the slot's timestamp if that is above ts, and otherwise 0.
func (s *stamps) above(slot uint32, ts uint64) uint64 {
	if ts >= s.highest {
		return 0
	}
	for _, run := range slices.Backward(s.blocks[slot/blockSlots]) {
		if run.lo <= slot && slot < run.hi {
			if run.ts <= ts {
				break
			}
			return run.ts
		}
	}
	return 0
}

// erase forgets the timestamps of some slots.
func (s *stamps) erase(slots slotSet) {
	for _, r := range slots {
		for block := r[0] / blockSlots; block*blockSlots < r[1]; block++ {
			if r[0] <= block*blockSlots && (block+1)*blockSlots <= r[1] {
				delete(s.blocks, block)
			} else if runs := s.blocks[block]; runs != nil {
				s.blocks[block] = append(runs, stampRun{r[0], r[1], 0})
			}
		}
	}
}
