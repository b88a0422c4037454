package queue

import (
	"cmp"
	"time"
)

// Task is one request in a Backlog. The caller allocates it, usually inside the
// value that it stands for, and leaves its fields alone while it is waiting.
type Task[T any] struct {
	Order
	// Since is when the wait began. It may precede Add, because retries and
	// lazy creation do not reset the clock.
	Since time.Duration
	Value T

	arrival uint64 // breaks ties; 0 unless waiting
}

// Turn is where a job's tasks stand among those of other jobs.
type Turn struct {
	Lane
	Rank uint64
}

// Compare is negative if t is the more urgent.
func (t Turn) Compare(u Turn) int {
	return cmp.Or(cmp.Compare(t.Class, u.Class), cmp.Compare(t.Priority, u.Priority), cmp.Compare(t.Owner, u.Owner), cmp.Compare(t.Rank, u.Rank))
}

// Order is all that decides when a task's turn comes.
type Order struct {
	Lane
	// Rank orders a lane's tasks, lowest first, and Due those of one rank.
	Rank uint64
	// Due is also when the task's class begins to count as overdue.
	Due time.Duration
}

// Waiting reports whether the task is in a backlog.
func (t *Task[T]) Waiting() bool { return t.arrival != 0 }

func (t *Task[T]) before(u *Task[T]) bool {
	return cmp.Or(cmp.Compare(t.Rank, u.Rank), cmp.Compare(t.Due, u.Due), cmp.Compare(t.arrival, u.arrival)) < 0
}
