package check

import (
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/lab/proc"
)

// keySet is the truth about some keys, which it numbers densely in key order.
type keySet interface {
	len() uint32
	key(slot uint32) []byte
	// ceil returns the first slot whose key is at least key, or len.
	ceil(key []byte) uint32
	// between says whether a key has a value at from, and counts its changes in (from, to].
	between(slot uint32, from, to uint64) (exists bool, changes uint32)
	// commitTS returns when a key's number-th change after from commits.
	commitTS(slot uint32, from uint64, number uint32) uint64
}

// delivery is a verified row.
type delivery struct {
	slot uint32
	// version counts the key's changes from the start up to ts, and has hasSnapshot set for a snapshot row.
	version mark
	ts      uint64
}

func newDelivery(slot, number uint32, ts uint64, snapshot bool) delivery {
	if snapshot {
		return delivery{slot, hasSnapshot.withNumber(number), ts}
	}
	return delivery{slot, mark(number), ts}
}

// mark is what the consumer holds of a key: the number of its last change,
// and whether its snapshot row came.
type mark uint32

const hasSnapshot mark = 1 << 31

func (m mark) number() uint32 { return uint32(m &^ hasSnapshot) }

func (m mark) withNumber(number uint32) mark { return m&hasSnapshot | mark(number) }

// ledger checks order and completeness.
type ledger struct {
	keys   keySet
	config *Config
	tally  *Tally

	marks []mark
	// forgotten holds the most that was ever taken back from each mark, so that
	// a replay counts as duplicates. It is nil until then.
	forgotten []mark
	// gaps holds the first change that a key skipped. That is no fault yet, as a rewind may follow.
	gaps map[uint32]uint64

	// floor is the saved position: every change at or below it must have come.
	floor uint64
	// replayFloor was the floor when the stream last opened or rewound.
	replayFloor uint64
	// undo covers the changes above floor, and unsaved the snapshot rows since the last checkpoint.
	undo    undoLog
	unsaved []uint32
	// snapshotOver holds for this stream, and snapshotSaved for all later ones.
	snapshotOver, snapshotSaved bool

	// The rest is for a rolling snapshot, in which a change may stand in for a row.
	rowStamps stamps
	// watermarked is whether a watermark has said that the copy is whole.
	watermarked bool
	// owed holds the keys that a replay has since left with neither row nor
	// change. They must have one again by the next watermark.
	owed map[uint32]bool
}

func newLedger(keys keySet, config *Config, tally *Tally) *ledger {
	return &ledger{
		keys: keys, config: config, tally: tally, marks: newMarks(keys.len()),
		gaps: map[uint32]uint64{}, owed: map[uint32]bool{}, floor: config.StartTS,
	}
}

func newMarks(keys uint32) []mark {
	marks := make([]mark, keys)
	proc.AdviseHugePages(marks)
	return marks
}

func (l *ledger) violate(slot uint32, ts uint64, format string, args ...any) {
	l.tally.Violate("key %q at %d: "+format, append([]any{l.keys.key(slot), ts}, args...)...)
}

// prefetch reads the marks of some deliveries in a loop whose cache misses overlap.
//
//go:noinline
func (l *ledger) prefetch(deliveries []delivery) (junk mark) {
	for i := range deliveries {
		junk += l.marks[deliveries[i].slot] + l.forgottenOf(deliveries[i].slot)
	}
	return junk
}

func (l *ledger) receive(deliveries []delivery, receivedTS uint64) {
	l.prefetch(deliveries)
	var moved movedSlots
	for _, d := range deliveries {
		if rowTS := l.rowStamps.above(d.slot, d.ts); rowTS != 0 {
			l.violate(d.slot, d.ts, "out of order, after the key's snapshot row at %d", rowTS)
		}
		before := l.marks[d.slot].number()
		if d.version&hasSnapshot != 0 {
			l.receiveSnapshotRow(d)
		} else if l.receiveChange(d, before, receivedTS) {
			if moved.slots == nil {
				moved.slots = make([]uint32, 0, len(deliveries))
			}
			moved.slots, moved.highestTS = append(moved.slots, d.slot), max(moved.highestTS, d.ts)
		}
	}
	l.undo.add(moved, len(l.marks))
}

func (l *ledger) receiveSnapshotRow(d delivery) {
	held := l.marks[d.slot]
	if l.snapshotOver {
		l.violate(d.slot, d.ts, "a snapshot row after the snapshot's end")
	} else if held.number() > d.version.number() {
		l.violate(d.slot, d.ts, "a snapshot row after a newer change to its key")
	}
	if l.config.Rolling {
		l.rowStamps.set(d.slot, d.ts)
	}
	if held&hasSnapshot == 0 {
		l.marks[d.slot] |= hasSnapshot
		l.unsaved = append(l.unsaved, d.slot)
	}
	if (held|l.forgottenOf(d.slot))&hasSnapshot == 0 {
		l.tally.SnapshotRows++
	} else {
		l.tally.SnapshotRepeats++
		l.tally.Duplicates++
	}
}

// receiveChange reports whether the change moved its key forward.
func (l *ledger) receiveChange(d delivery, held uint32, receivedTS uint64) bool {
	if l.watermarked && held == 0 {
		l.demandRow(d.slot)
	}
	number := d.version.number()
	switch {
	case number <= held && d.ts <= l.replayFloor:
		l.violate(d.slot, d.ts, "replayed, though at or below the saved position %d", l.replayFloor)
	case number < held:
		l.violate(d.slot, d.ts, "out of order, after the key's change at %d", l.keys.commitTS(d.slot, l.config.StartTS, held))
	case number > held && d.ts <= l.floor:
		l.violate(d.slot, d.ts, "first came after the watermark %d", l.floor)
	case number > held+1 && l.gaps[d.slot] == 0:
		l.gaps[d.slot] = l.keys.commitTS(d.slot, l.config.StartTS, held+1)
	}
	if number > held+1 {
		l.undo.addJump(d.slot, jump{held, number, d.ts})
	}
	if number <= max(held, l.forgottenOf(d.slot).number()) {
		l.tally.Duplicates++
	} else {
		l.config.FirstReceipt(d.ts, receivedTS)
	}
	l.marks[d.slot] = l.marks[d.slot].withNumber(max(number, held))
	return number > held
}

// demandRow is for a key as it stood at a watermark: if the store had a row, the consumer needed that or a change.
func (l *ledger) demandRow(slot uint32) {
	if l.marks[slot] != 0 || l.owed[slot] {
		return
	}
	if exists, _ := l.keys.between(slot, l.config.StartTS, l.config.StartTS); exists {
		l.violate(slot, l.config.StartTS, "missing from the snapshot, and no change stood in for it")
	}
}

func (l *ledger) forgottenOf(slot uint32) mark {
	if l.forgotten == nil {
		return 0
	}
	return l.forgotten[slot]
}

// takeBack lowers a mark.
func (l *ledger) takeBack(slot uint32, to mark) {
	if l.forgotten == nil {
		l.forgotten = newMarks(uint32(len(l.marks)))
	}
	if l.watermarked && to == 0 {
		l.owed[slot] = true
	}
	held, old := l.marks[slot], l.forgotten[slot]
	l.marks[slot], l.forgotten[slot] = to, (held | old).withNumber(max(held.number(), old.number()))
}

func (l *ledger) checkpoint(floor uint64, wholeSnapshot, watermark bool) {
	l.unsaved = l.unsaved[:0]
	if wholeSnapshot {
		l.snapshotOver, l.snapshotSaved = true, true
	}
	if watermark && l.config.Rolling && !l.config.later {
		l.watermarked = true
		for slot := range l.owed {
			delete(l.owed, slot)
			l.demandRow(slot)
		}
	}
	if floor <= l.floor {
		return
	}
	l.floor = floor
	l.undo.forget(floor)
	for slot, ts := range l.gaps {
		if ts <= floor {
			l.violate(slot, ts, "skipped, and missing at the watermark %d", floor)
			delete(l.gaps, slot)
		}
	}
}

func (l *ledger) reopen() {
	for _, slot := range l.unsaved {
		l.takeBack(slot, l.marks[slot]&^hasSnapshot)
	}
	l.unsaved, l.snapshotOver = l.unsaved[:0], l.snapshotSaved
	l.rewind([]*fairfeedv1.KeyRange{{}}, l.floor)
}

// rewind takes back the changes above ts in the ranges.
func (l *ledger) rewind(ranges []*fairfeedv1.KeyRange, ts uint64) {
	l.replayFloor, ts = l.floor, max(ts, l.floor)
	slots := slotsIn(l.keys, ranges)
	l.rowStamps.erase(slots)
	for slot := range l.undo.suspects(slots, ts) {
		held := l.marks[slot]
		if held.number() == 0 {
			continue
		}
		if _, changes := l.keys.between(slot, l.config.StartTS, ts); changes < held.number() {
			kept := l.undo.undo(slot, changes)
			l.takeBack(slot, held.withNumber(kept))
			l.forgiveGap(slot, kept)
		}
	}
}

// forgiveGap drops a gap that lies ahead of what the key now holds. If the
// replay skips that change again, it is found again.
func (l *ledger) forgiveGap(slot, held uint32) {
	if gap, ok := l.gaps[slot]; ok && l.keys.commitTS(slot, l.config.StartTS, held+1) <= gap {
		delete(l.gaps, slot)
	}
}

// sweep finds what the last saved position covers but never came.
func (l *ledger) sweep() {
	start := l.config.StartTS
	for slot := range l.keys.len() {
		exists, changes := l.keys.between(slot, start, l.floor)
		held := l.marks[slot]
		if held.number() < changes {
			l.violate(slot, l.keys.commitTS(slot, start, held.number()+1), "missing at the watermark %d", l.floor)
		}
		if exists && l.config.Snapshot && !l.config.later {
			l.tally.SnapshotSize++
			if l.watermarked {
				l.demandRow(slot)
			} else if l.snapshotSaved && !l.config.Rolling && held&hasSnapshot == 0 {
				l.violate(slot, start, "missing from the snapshot")
			}
		}
	}
}
