package check

import (
	"slices"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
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
	// number counts the key's changes since the start. The snapshot row is number 0.
	number uint32
	ts     uint64
}

// mark is what the consumer holds of a key: the number of its last change,
// and whether its snapshot row came.
type mark uint32

const hasSnapshot mark = 1 << 31

func (m mark) number() uint32 { return uint32(m &^ hasSnapshot) }

func (m mark) withNumber(number uint32) mark { return m&hasSnapshot | mark(number) }

// undoBatch can take back the changes of one batch. In its deliveries, number is the one held before.
type undoBatch struct {
	deliveries []delivery
	highestTS  uint64
}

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
	undo    []undoBatch
	unsaved []uint32
	// snapshotOver holds for this stream, and snapshotSaved for all later ones.
	snapshotOver, snapshotSaved bool
}

func newLedger(keys keySet, config *Config, tally *Tally) *ledger {
	return &ledger{keys: keys, config: config, tally: tally, marks: make([]mark, keys.len()), gaps: map[uint32]uint64{}, floor: config.StartTS}
}

func (l *ledger) violate(slot uint32, ts uint64, format string, args ...any) {
	l.tally.Violate("key %q at %d: "+format, append([]any{l.keys.key(slot), ts}, args...)...)
}

// receive takes over the slice of deliveries.
func (l *ledger) receive(deliveries []delivery, receivedTS uint64) {
	undo := undoBatch{deliveries: deliveries[:0]}
	for _, d := range deliveries {
		if d.number == 0 {
			l.receiveSnapshotRow(d)
		} else if before := l.marks[d.slot].number(); l.receiveChange(d, before, receivedTS) {
			undo.deliveries = append(undo.deliveries, delivery{d.slot, before, d.ts})
			undo.highestTS = max(undo.highestTS, d.ts)
		}
	}
	if len(undo.deliveries) < cap(deliveries)/2 {
		undo.deliveries = slices.Clone(undo.deliveries)
	}
	if len(undo.deliveries) > 0 {
		l.undo = append(l.undo, undo)
	}
}

func (l *ledger) receiveSnapshotRow(d delivery) {
	held := l.marks[d.slot]
	if l.snapshotOver {
		l.violate(d.slot, d.ts, "a snapshot row after the snapshot's end")
	} else if held.number() > 0 {
		l.violate(d.slot, d.ts, "a snapshot row after a change to its key")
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
	switch {
	case d.number <= held && d.ts <= l.replayFloor:
		l.violate(d.slot, d.ts, "replayed, though at or below the saved position %d", l.replayFloor)
	case d.number < held:
		l.violate(d.slot, d.ts, "out of order, after the key's change at %d", l.keys.commitTS(d.slot, l.config.StartTS, held))
	case d.number > held && d.ts <= l.floor:
		l.violate(d.slot, d.ts, "first came after the watermark %d", l.floor)
	case d.number > held+1 && l.gaps[d.slot] == 0:
		l.gaps[d.slot] = l.keys.commitTS(d.slot, l.config.StartTS, held+1)
	}
	if d.number <= max(held, l.forgottenOf(d.slot).number()) {
		l.tally.Duplicates++
	} else {
		l.config.FirstReceipt(d.ts, receivedTS)
	}
	l.marks[d.slot] = l.marks[d.slot].withNumber(max(d.number, held))
	return d.number > held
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
		l.forgotten = make([]mark, len(l.marks))
	}
	held, old := l.marks[slot], l.forgotten[slot]
	l.marks[slot], l.forgotten[slot] = to, (held | old).withNumber(max(held.number(), old.number()))
}

func (l *ledger) checkpoint(floor uint64, wholeSnapshot bool) {
	l.unsaved = l.unsaved[:0]
	if wholeSnapshot {
		l.snapshotOver, l.snapshotSaved = true, true
	}
	if floor <= l.floor {
		return
	}
	l.floor = floor
	l.undo = slices.DeleteFunc(l.undo, func(b undoBatch) bool { return b.highestTS <= floor })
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

// rewind takes back the changes above ts in the ranges, newest first.
func (l *ledger) rewind(ranges []*fairfeedv1.KeyRange, ts uint64) {
	l.replayFloor, ts = l.floor, max(ts, l.floor)
	slots := slotsIn(l.keys, ranges)
	for i := len(l.undo) - 1; i >= 0; i-- {
		for j := len(l.undo[i].deliveries) - 1; j >= 0; j-- {
			if d := &l.undo[i].deliveries[j]; d.ts > ts && slots.contains(d.slot) {
				l.takeBack(d.slot, l.marks[d.slot].withNumber(d.number))
				d.ts = 0 // never to be undone again
				l.forgiveGap(d.slot, d.number)
			}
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
		if exists && l.config.Snapshot {
			l.tally.SnapshotSize++
			if l.snapshotSaved && held&hasSnapshot == 0 {
				l.violate(slot, start, "missing from the snapshot")
			}
		}
	}
}
