package queue

import "time"

// Queue is one storage node's backlog and slots.
type Queue[T any] struct {
	Backlog[T]

	cap     int
	running [Classes]int
	// excess is how many tasks run beyond the cap because it was lowered or
	// they were adopted. Running() <= cap + excess.
	excess int
	// afterRecovery is set if the task started last was a recovery.
	afterRecovery bool
	// outOfTurn counts each class's latest starts that passed the owner in turn.
	outOfTurn [Classes]int
}

// NewQueue returns an empty queue with the given number of slots.
func NewQueue[T any](slots int) *Queue[T] { return &Queue[T]{cap: slots} }

// SetCap changes the number of slots. Running tasks are never interrupted: after
// a cut, nothing starts until enough of them have finished.
func (q *Queue[T]) SetCap(slots int) {
	q.cap = slots
	q.excess = max(0, q.Running()-q.cap)
}

// Running returns the number of slots in use.
func (q *Queue[T]) Running() int {
	total := 0
	for _, n := range q.running {
		total += n
	}
	return total
}

// Next gives a free slot to a waiting task and returns it. It returns nil if no
// slot is free or nothing waits.
func (q *Queue[T]) Next(now time.Duration) *Task[T] {
	if q.Running() >= q.cap {
		return nil
	}
	t := q.pick(now)
	if t == nil {
		return nil
	}
	if q.outOfTurn[t.Class]++; t == q.inTurnOf(t.Class) {
		q.outOfTurn[t.Class] = 0
	}
	q.Take(t)
	q.running[t.Class]++
	q.afterRecovery = t.Class == Recovery
	return t
}

// Divert gives a slot that Next just gave to one class to the task in turn of another, which must have one.
func (q *Queue[T]) Divert(from, to Class) *Task[T] {
	t := q.inTurnOf(to)
	q.Take(t)
	q.running[from]--
	q.running[to]++
	return t
}

// Adopt counts n tasks that already run, such as those started by the node's
// previous scheduler.
func (q *Queue[T]) Adopt(class Class, n int) {
	q.running[class] += n
	q.excess = min(q.excess+n, max(0, q.Running()-q.cap))
}

// Finish frees the slots of n running tasks.
func (q *Queue[T]) Finish(class Class, n int) {
	if n > q.running[class] {
		panic("sched: more tasks finished than started")
	}
	q.running[class] -= n
	q.excess = max(0, q.excess-n)
}
