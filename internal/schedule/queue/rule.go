package queue

import (
	"cmp"
	"time"
)

// maxOutOfTurn is how many slots in a row overdue tasks may take out of turn. A
// paced scan is overdue for hours, and would otherwise shut out every newcomer.
const maxOutOfTurn = 2

// pick is the whole ordering rule. It returns the waiting task that deserves
// the next free slot, or nil.
//
// Plain aging would let a large scan's pages all grow old together and pass
// every fresh recovery; strict priority would let endless errors starve them.
// So tasks age by a due time, which callers spread so that few are ever overdue.
func (q *Queue[T]) pick(now time.Duration) *Task[T] {
	inTurn := q.InTurn()
	if inTurn == nil {
		return nil
	}

	// Recovery has one slot on demand, however much else is overdue. If that is
	// the only slot, it may claim it every other time.
	if inTurn.Class == Recovery && q.running[Recovery] == 0 && (q.cap > 1 || !q.afterRecovery) {
		return inTurn
	}

	// So do pages and history. Otherwise a small scan would sit out a large one's
	// registrations, and a gap in a live stream would wait for a whole scan.
	for class := Page; class < Classes; class++ {
		if t := q.inTurnOf(class); t != nil && q.running[class] == 0 && q.spares(class, inTurn.Class) {
			return t
		}
	}

	// The longest overdue goes first. Recoveries are always overdue, so a slot
	// that they win goes by turns, lest one owner's errors bury another's.
	if t := q.earliest(); t.Due <= now && t.Class != Recovery {
		if q.outOfTurn[t.Class] >= maxOutOfTurn {
			return q.inTurnOf(t.Class)
		}
		return t
	}

	// Nobody waits for a standby yet, so it leaves half of the slots to those who do wait.
	if inTurn.Class == Standby && q.running[Standby] >= max(q.cap/2, 1) {
		return cmp.Or(q.inTurnOf(Page), q.inTurnOf(History), inTurn)
	}
	return inTurn
}

// spares reports whether pages or history may have a slot on demand while urgent waits.
func (q *Queue[T]) spares(class, urgent Class) bool {
	switch {
	case urgent == Recovery:
		// Recoveries spend half of their slots' time on the wire, and lose little by this.
		return class == Page && q.cap > 2
	case class == History && urgent.Registers():
		// With two slots, both on demand would leave none for a registration.
		return q.cap > 2
	default:
		return q.cap > 1
	}
}
