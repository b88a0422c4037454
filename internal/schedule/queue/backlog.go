package queue

import (
	"iter"
	"slices"
	"time"

	"github.com/tidwall/btree"
)

// sinceResolution is how finely Oldest tells waits apart. Counting tasks per
// interval costs a burst of millions a few entries instead of a second index.
const sinceResolution = 10 * time.Millisecond

// Backlog holds waiting tasks. Changes take O(log n) amortized time.
// The zero value is empty, and must not be copied once used.
type Backlog[T any] struct {
	classes  [Classes]classBacklog[T]
	arrivals uint64
}

type classBacklog[T any] struct {
	size int
	// lanes is in the order of their turns. They are few, and none is empty.
	lanes   []*lane[T]
	streaks streaks
	since   btree.Map[time.Duration, int] // how many began to wait in each interval
}

type lane[T any] struct {
	Lane
	tasks *btree.BTreeG[*Task[T]]
	// ranks counts its tasks by rank. Each rank brings a turn, which goes to the lowest; taken counts those of this round.
	ranks map[uint64]int
	taken int
}

// find returns a lane and its place in its class, or nil if nothing waits in it.
func (b *Backlog[T]) find(of Lane) (*lane[T], int) {
	for i, l := range b.classes[of.Class].lanes {
		if l.Lane == of {
			return l, i
		}
	}
	return nil, 0
}

// Add makes a task wait. A new lane's turn comes after those already waiting.
func (b *Backlog[T]) Add(t *Task[T]) {
	if t.Waiting() {
		panic("queue: task added twice")
	}
	c := &b.classes[t.Class]
	l, _ := b.find(t.Lane)
	if l == nil {
		l = &lane[T]{Lane: t.Lane, tasks: btree.NewBTreeGOptions((*Task[T]).before, btree.Options{NoLocks: true}), ranks: make(map[uint64]int)}
		c.lanes = append(c.lanes, l)
	}
	b.arrivals++
	t.arrival = b.arrivals
	l.tasks.Load(t) // which is quickest for tasks that arrive in order, as a burst does
	l.ranks[t.Rank]++
	c.count(t, +1)
}

// Remove cancels a task. It does nothing if the task is not waiting.
func (b *Backlog[T]) Remove(t *Task[T]) {
	if !t.Waiting() {
		return
	}
	c := &b.classes[t.Class]
	l, i := b.find(t.Lane)
	if first, _ := l.tasks.Min(); first == t { // A search would miss the cache at each task that it compared.
		l.tasks.PopMin()
	} else {
		l.tasks.Delete(t)
	}
	c.count(t, -1)
	t.arrival = 0
	l.ranks[t.Rank]--
	if l.ranks[t.Rank] == 0 {
		delete(l.ranks, t.Rank)
	}
	if l.tasks.Len() == 0 {
		c.lanes = slices.Delete(c.lanes, i, i+1)
	}
}

// Take removes a waiting task in order to start it, which uses a turn of its lane.
func (b *Backlog[T]) Take(t *Task[T]) {
	c := &b.classes[t.Class]
	l, i := b.find(t.Lane)
	c.streaks.take(t.Priority)
	l.taken++
	if l.taken >= len(l.ranks) {
		l.taken, c.lanes = 0, append(slices.Delete(c.lanes, i, i+1), l)
	}
	b.Remove(t)
}

// Len returns the number of waiting tasks of a class.
func (b *Backlog[T]) Len(class Class) int { return b.classes[class].size }

// Oldest returns the earliest Since in a class, to within 10 ms.
func (b *Backlog[T]) Oldest(class Class) (since time.Duration, ok bool) {
	since, _, ok = b.classes[class].since.Min()
	return since, ok
}

// First returns the lane's first task, or nil, and how many tasks and ranks wait in it.
func (b *Backlog[T]) First(of Lane) (first *Task[T], tasks, ranks int) {
	l, _ := b.find(of)
	if l == nil {
		return nil, 0, 0
	}
	first, _ = l.tasks.Min()
	return first, l.tasks.Len(), len(l.ranks)
}

// Lanes yields every lane that has a waiting task, by class and then by turn.
func (b *Backlog[T]) Lanes() iter.Seq[Lane] {
	return func(yield func(Lane) bool) {
		for class := range Classes {
			for _, l := range b.classes[class].lanes {
				if !yield(l.Lane) {
					return
				}
			}
		}
	}
}

// InTurn returns the first task of the lane whose turn it is in the most urgent
// class that has any, or nil.
func (b *Backlog[T]) InTurn() (first *Task[T]) {
	for class := Class(0); class < Classes && first == nil; class++ {
		first = b.inTurnOf(class)
	}
	return first
}

func (b *Backlog[T]) inTurnOf(class Class) (first *Task[T]) {
	if c := &b.classes[class]; len(c.lanes) > 0 {
		first, _ = slices.MinFunc(c.lanes, func(a, b *lane[T]) int { return c.streaks.compare(a.Priority, b.Priority) }).tasks.Min()
	}
	return first
}

func (c *classBacklog[T]) count(t *Task[T], delta int) {
	c.size += delta
	interval := t.Since.Truncate(sinceResolution)
	if n, _ := c.since.Get(interval); n+delta > 0 {
		c.since.Set(interval, n+delta)
	} else {
		c.since.Delete(interval)
	}
}
