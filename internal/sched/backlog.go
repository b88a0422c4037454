package sched

import (
	"container/list"
	"iter"
	"time"

	"github.com/tidwall/btree"
)

// sinceResolution is how finely Oldest tells waits apart. Counting tasks per
// interval costs a burst of millions a few entries instead of a second index.
const sinceResolution = 10 * time.Millisecond

// Backlog holds one node's waiting tasks. Changes take O(log n) time. The zero
// value is empty, and must not be copied once used.
type Backlog[T any] struct {
	classes  [Classes]classBacklog[T]
	arrivals uint64
}

type classBacklog[T any] struct {
	size  int
	lanes map[uint64]*lane[T]           // by owner; none is empty
	turns list.List                     // the same lanes, next in turn first
	heads *btree.BTreeG[*Task[T]]       // each lane's first task
	since btree.Map[time.Duration, int] // how many began to wait in each interval
}

type lane[T any] struct {
	tasks *btree.BTreeG[*Task[T]]
	turn  *list.Element
}

func newDueOrder[T any]() *btree.BTreeG[*Task[T]] {
	return btree.NewBTreeGOptions((*Task[T]).before, btree.Options{NoLocks: true})
}

// Add makes a task wait. A new lane's turn comes after those already waiting.
func (b *Backlog[T]) Add(t *Task[T]) {
	if t.Waiting() {
		panic("sched: task added twice")
	}
	c := &b.classes[t.Class]
	if c.lanes == nil {
		c.lanes, c.heads = make(map[uint64]*lane[T]), newDueOrder[T]()
	}
	l := c.lanes[t.Owner]
	if l == nil {
		l = &lane[T]{tasks: newDueOrder[T]()}
		l.turn = c.turns.PushBack(l)
		c.lanes[t.Owner] = l
	}
	b.arrivals++
	t.arrival = b.arrivals
	c.insert(l, t)
}

// Remove cancels a task. It does nothing if the task is not waiting.
func (b *Backlog[T]) Remove(t *Task[T]) {
	if !t.Waiting() {
		return
	}
	c := &b.classes[t.Class]
	l := c.lanes[t.Owner]
	c.extract(l, t)
	t.arrival = 0
	if l.tasks.Len() == 0 {
		c.turns.Remove(l.turn)
		delete(c.lanes, t.Owner)
	}
}

// Take removes a waiting task in order to start it, which uses its lane's turn.
func (b *Backlog[T]) Take(t *Task[T]) {
	c := &b.classes[t.Class]
	c.turns.MoveToBack(c.lanes[t.Owner].turn)
	b.Remove(t)
}

// Reschedule changes a task's times without costing its lane a turn.
func (b *Backlog[T]) Reschedule(t *Task[T], since, due time.Duration) {
	if t.Waiting() {
		c := &b.classes[t.Class]
		l := c.lanes[t.Owner]
		c.extract(l, t)
		defer c.insert(l, t)
	}
	t.Since, t.Due = since, due
}

// Len returns the number of waiting tasks of a class.
func (b *Backlog[T]) Len(class Class) int { return b.classes[class].size }

// Oldest returns the earliest Since in a class, to within 10 ms.
func (b *Backlog[T]) Oldest(class Class) (since time.Duration, ok bool) {
	since, _, ok = b.classes[class].since.Min()
	return since, ok
}

// First returns the lane's task that is due first, or nil, and the lane's size.
func (b *Backlog[T]) First(of Lane) (*Task[T], int) {
	l := b.classes[of.Class].lanes[of.Owner]
	if l == nil {
		return nil, 0
	}
	return l.first(), l.tasks.Len()
}

// Lanes yields every lane that has a waiting task, by class and then by turn.
func (b *Backlog[T]) Lanes() iter.Seq[Lane] {
	return func(yield func(Lane) bool) {
		for class := range Classes {
			for e := b.classes[class].turns.Front(); e != nil; e = e.Next() {
				if !yield(e.Value.(*lane[T]).first().Lane) {
					return
				}
			}
		}
	}
}

// InTurn returns the first task of the lane whose turn it is in the most urgent
// class that has any, or nil.
func (b *Backlog[T]) InTurn() *Task[T] {
	for class := range Classes {
		if e := b.classes[class].turns.Front(); e != nil {
			return e.Value.(*lane[T]).first()
		}
	}
	return nil
}

// earliest returns the task that is due first, or nil. Ties go to the more
// urgent class.
func (b *Backlog[T]) earliest() *Task[T] {
	var best *Task[T]
	for class := range Classes {
		if c := &b.classes[class]; c.size > 0 {
			if t, _ := c.heads.Min(); best == nil || t.Due < best.Due {
				best = t
			}
		}
	}
	return best
}

func (l *lane[T]) first() *Task[T] {
	t, _ := l.tasks.Min()
	return t
}

func (c *classBacklog[T]) insert(l *lane[T], t *Task[T]) {
	head := l.first()
	l.tasks.Load(t) // tasks mostly arrive in due order, which Load is quick for
	c.replaceHead(head, l.first())
	c.count(t, +1)
}

func (c *classBacklog[T]) extract(l *lane[T], t *Task[T]) {
	if t == l.first() {
		l.tasks.PopMin()
		c.replaceHead(t, l.first())
	} else {
		l.tasks.Delete(t)
	}
	c.count(t, -1)
}

func (c *classBacklog[T]) replaceHead(old, head *Task[T]) {
	if old == head {
		return
	}
	if old != nil {
		c.heads.Delete(old)
	}
	if head != nil {
		c.heads.Set(head)
	}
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
