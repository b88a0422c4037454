package sched

import "time"

// pick returns the task that is due first.
func (q *Queue[T]) pick(time.Duration) *Task[T] { return q.earliest() }
