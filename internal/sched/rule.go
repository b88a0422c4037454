package sched

import "time"

// pick returns the task that was submitted first.
func (q *Queue[T]) pick(time.Duration) *Task[T] { return q.earliest() }
