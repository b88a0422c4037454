package view

import (
	"iter"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// Step is what one commit does to the store's tables, followed or not. A table that comes has Snapshot set unless
// it is new. One that a flashback or a restore puts in another's place has Replaced.
type Step struct {
	TS      uint64
	Changes []*fairfeedv1.TableChange
}

// Trail makes each of its steps on demand, since all of them may not fit in memory.
// The first creates the tables that it begins with, and the last only says where it ends.
type Trail []func() Step

// TrailOf returns one of steps that do fit.
func TrailOf(steps ...Step) (trail Trail) {
	for _, step := range steps {
		trail = append(trail, func() Step { return step })
	}
	return trail
}

// Steps yields them in order of time.
func (t Trail) Steps() iter.Seq[Step] {
	return func(yield func(Step) bool) {
		for _, step := range t {
			if !yield(step()) {
				return
			}
		}
	}
}
