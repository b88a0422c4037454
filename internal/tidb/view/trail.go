package view

import (
	"iter"
	"slices"
)

// Trail makes each of its steps on demand, since all of them may not fit in memory.
type Trail []func() Step

// TrailOf returns one of steps that do fit.
func TrailOf(steps []Step) (trail Trail) {
	for _, step := range steps {
		trail = append(trail, func() Step { return step })
	}
	return trail
}

// Steps yields them in order of time.
func (t Trail) Steps() iter.Seq[Step] { return made(slices.All(t)) }

func (t Trail) backward() iter.Seq[Step] { return made(slices.Backward(t)) }

func made(steps iter.Seq2[int, func() Step]) iter.Seq[Step] {
	return func(yield func(Step) bool) {
		steps(func(_ int, step func() Step) bool { return yield(step()) })
	}
}
