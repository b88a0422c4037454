package queue

import (
	"time"

	"github.com/tidwall/btree"
)

// Repairs may always have one part in reserveParts of a Budget's memory, if need be on top of it.
const reserveParts = 8

// LessReserve returns the memory to give a Budget so that it lends no more than bytes, the repairs' reserve included.
func LessReserve(bytes int64) int64 { return bytes / (reserveParts + 1) * reserveParts }

// memory is what a Budget lends.
type memory[T Costly] struct {
	// forRepairs is the part of used that repairs hold.
	limit, used, forRepairs int64
	// needless has the waiting tasks that ask for none, unless there is none to lend.
	needless *btree.BTreeG[*Task[T]]
	// short says that a class has lacked memory since shortSince, and got none.
	short      [Classes]bool
	shortSince [Classes]time.Duration
}

func newMemory[T Costly](limit int64) memory[T] {
	return memory[T]{limit: limit, needless: btree.NewBTreeGOptions((*Task[T]).before, btree.Options{NoLocks: true})}
}

func (m *memory[T]) add(t *Task[T]) {
	if m.limit > 0 && t.Value.Cost().Memory == 0 {
		m.needless.Set(t)
	}
}

func (m *memory[T]) remove(t *Task[T]) {
	if t.Waiting() {
		m.needless.Delete(t)
	}
}

func (m *memory[T]) settle(extra Cost) {
	m.used += extra.Memory
	if extra.Repair {
		m.forRepairs += extra.Memory
	}
}

// assured reports whether t may go whatever others hold, which with a huge row can be more than all there is.
func (m *memory[T]) assured(t *Task[T]) bool {
	cost := t.Value.Cost()
	return cost.Memory == 0 || cost.Repair && m.forRepairs < m.limit/reserveParts
}

func (m *memory[T]) fits(t *Task[T]) bool {
	return m.assured(t) || m.used+min(t.Value.Cost().Memory, m.limit/2) <= m.limit // a huge row need not wait for all of it
}

// passer returns a task that may go while the one in turn lacks memory, or nil. Only the assured
// may: if any that fitted could, small tasks would keep a large one from ever having room.
func (b *Budget[T]) passer() *Task[T] {
	if t := b.inTurnOf(History); t != nil && b.memory.assured(t) {
		return t
	}
	if t, ok := b.memory.needless.Min(); ok && (t.Class != Page || b.pageBytes.wait() == 0) {
		return t
	}
	return nil
}

func (b *Budget[T]) lacksMemory(class Class) bool {
	t := b.inTurnOf(class)
	return t != nil && !b.memory.fits(t)
}

func (b *Budget[T]) noteShortage(now time.Duration) {
	for class := range Classes {
		switch m := &b.memory; {
		case b.Len(class) == 0:
			m.short[class] = false
		case !m.short[class] && b.lacksMemory(class):
			m.short[class], m.shortSince[class] = true, now
		}
	}
}

// MemoryShortage reports whether some class's next task lacks memory, and for how long such a class has got none.
func (b *Budget[T]) MemoryShortage(now time.Duration) (short bool, lasted time.Duration) {
	for class := range Classes {
		if b.memory.short[class] && b.lacksMemory(class) {
			short, lasted = true, max(lasted, now-b.memory.shortSince[class])
		}
	}
	return short, lasted
}
