package sched

import "time"

// pick returns the most urgent class, with owners taking turns.
func (q *Queue[T]) pick(time.Duration) *Task[T] { return q.InTurn() }
