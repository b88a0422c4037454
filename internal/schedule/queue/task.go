package queue

import "time"

// Ranked marks an owner that would rather finish than share. Such owners give their
// turns to the lowest of them, and so are served one after another.
const Ranked uint64 = 1 << 63

// Lane groups the tasks that take one turn together.
type Lane struct {
	Owner uint64
	Class Class
}

// Task is a request for one slot. The caller allocates it, usually inside the
// value that it stands for, and leaves its fields alone while it is waiting.
type Task[T any] struct {
	Lane
	// Since is when the wait began. It may precede Add, because retries and
	// lazy creation do not reset the clock.
	Since time.Duration
	// Due is when the task starts to pass those that are due later.
	Due   time.Duration
	Value T

	arrival uint64 // breaks ties between equal due times; 0 unless waiting
	links[T]
}

// Waiting reports whether the task is in a backlog.
func (t *Task[T]) Waiting() bool { return t.arrival != 0 }

func (t *Task[T]) before(u *Task[T]) bool {
	if t.Due != u.Due {
		return t.Due < u.Due
	}
	return t.arrival < u.arrival
}
