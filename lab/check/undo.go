package check

import (
	"iter"
	"slices"
)

// undoLog lets a ledger take back the changes above a timestamp. The truth says how many of a key's changes lie
// at or below it, so the log needs only which keys have moved, and which changes they skipped.
//
// Its size is bounded by the number of keys, however long a watermark stands still.
type undoLog struct {
	// recent lists the slots that have had a change above the floor, but for those with none above unlistedTS.
	recent     []movedSlots
	listed     int
	unlistedTS uint64
	// jumps holds the changes above the floor that came before their predecessors, in order.
	jumps map[uint32][]jump
}

// movedSlots is of one batch.
type movedSlots struct {
	slots     []uint32
	highestTS uint64
}

// jump is a key's move from one change's number to another's, which commits at ts.
type jump struct {
	from, to uint32
	ts       uint64
}

// add drops the list once looking at every one of so many keys would be about as quick.
func (u *undoLog) add(moved movedSlots, keys int) {
	if len(moved.slots) == 0 {
		return
	}
	u.recent, u.listed = append(u.recent, moved), u.listed+len(moved.slots)
	if u.listed <= keys/2 {
		return
	}
	for _, dropped := range u.recent {
		u.unlistedTS = max(u.unlistedTS, dropped.highestTS)
	}
	u.recent, u.listed = nil, 0
}

func (u *undoLog) addJump(slot uint32, j jump) {
	if u.jumps == nil {
		u.jumps = map[uint32][]jump{}
	}
	u.jumps[slot] = append(u.jumps[slot], j)
}

// forget drops what no rewind can reach any more.
func (u *undoLog) forget(floor uint64) {
	u.recent = slices.DeleteFunc(u.recent, func(moved movedSlots) bool {
		if moved.highestTS <= floor {
			u.listed -= len(moved.slots)
		}
		return moved.highestTS <= floor
	})
	for slot, jumps := range u.jumps {
		if jumps[len(jumps)-1].ts <= floor {
			delete(u.jumps, slot)
		}
	}
}

// suspects yields, at least once, each of some slots that has had a change above ts.
func (u *undoLog) suspects(among slotSet, ts uint64) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		if ts < u.unlistedTS {
			for _, r := range among {
				for slot := r[0]; slot < r[1]; slot++ {
					if !yield(slot) {
						return
					}
				}
			}
			return
		}
		for _, moved := range u.recent {
			for _, slot := range moved.slots {
				if moved.highestTS > ts && among.contains(slot) && !yield(slot) {
					return
				}
			}
		}
	}
}

// undo returns the last change that a key had received among its first so many, and forgets its later jumps.
func (u *undoLog) undo(slot, changes uint32) (held uint32) {
	jumps := u.jumps[slot]
	i := slices.IndexFunc(jumps, func(j jump) bool { return j.to > changes })
	if i < 0 {
		return changes
	}
	if u.jumps[slot] = jumps[:i]; i == 0 {
		delete(u.jumps, slot)
	}
	return min(jumps[i].from, changes)
}
