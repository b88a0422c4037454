package workload

import (
	"iter"
	"math/bits"
)

// StepKind is what a step does to its key.
type StepKind uint8

// The kinds of step.
const (
	Prewrite StepKind = iota + 1
	Commit
	Rollback
	// OnePhase commits without a lock.
	OnePhase
)

// Step is one write to a key, as the key's leader applies it.
type Step struct {
	// At is when it is applied, or Never. It increases strictly for one key.
	At   uint64
	Kind StepKind
	// Version is what the transaction writes. Its CommitTS is Never if it rolls back.
	Version Version
}

const (
	// maxApplyDelay bounds the time from a commit timestamp to its COMMIT,
	// which is what puts commits on different keys out of order.
	maxApplyDelay = Millisecond
	onePhaseOneIn = 8
)

// Quiet reports cheaply that a background row has no change committed and no
// lock held in [from, to]. It may say false of a row that is quiet.
func (h *History) Quiet(from, to uint64) bool {
	if h.definition != nil {
		return h.definitionIsQuiet(from, to)
	}
	if h.stream == nil {
		return h.puts == nil
	}
	first, last := h.clock.around(h.stream, from, to)
	return disturbs(h.seed, first*h.share, last*h.share) == 0
}

// around returns the stream's work at the first and last moments at which a commit could disturb [from, to].
func (c clock) around(s *stream, from, to uint64) (first, last float64) {
	const margin = maxApplyDelay + 8 // and rounding
	return c.work(max(from, margin) - margin), c.work(to + 2*s.open + margin)
}

// disturbs is 1 if a row may commit between two numbers of its periods, and otherwise 0. It has no branch.
func disturbs(seed uint64, first, last float64) int64 {
	shift := shiftOf(seed)
	n := int64(first - shift)
	commit := periodsTo(seed, shift, n)
	return 1 ^ oneIf(int64(last-shift) == n)&(oneIf(commit < first)|oneIf(commit > last))
}

// ActiveRows yields the background rows of a span that are not Quiet in [from, to]. The History is reused.
func (w *Workload) ActiveRows(rows Span, from, to uint64) iter.Seq[*History] {
	return func(yield func(*History) bool) {
		var h History
		var block [blockRows]float64
		for row := rows.Lo; row < rows.Hi; {
			z := w.zoneOf(row)
			end := min(rows.Hi, z.Hi)
			if w.defining.Contains(row) && !w.activeDefinitions(&h, Span{row, end}, from, to, yield) {
				return
			}
			if z.stream == nil {
				row = end
				continue
			}
			w.enter(&h, z)
			first, last := h.clock.around(z.stream, from, to)
			for ; row < end; row = min(row+blockRows, end) {
				var active uint64
				for i, share := range z.shares(&block, row, end) {
					active |= uint64(disturbs(Hash(w.seed, uint64(row)+uint64(i)), first*share, last*share)) << (i % blockRows)
				}
				for ; active != 0; active &= active - 1 {
					i := bits.TrailingZeros64(active)
					if h.moveTo(z, row+Row(i), block[i]); h.stream != nil && !yield(&h) {
						return
					}
				}
			}
		}
	}
}

// Next returns the first step of a background row after the given time.
func (h *History) Next(after uint64) Step {
	if h.definition != nil {
		return h.nextOfDefinition(after)
	}
	if h.stream == nil {
		return Step{At: Never}
	}
	n := h.At(after)
	previous, commit := h.CommitTS(n), h.CommitTS(n+1)
	if n > 0 && after < previous+maxApplyDelay {
		if at := h.applied(n, previous, commit); at > after {
			return Step{at, Commit, h.Version(n)}
		}
	}
	if commit == Never {
		return Step{At: Never}
	}
	v, t := h.Value(n+1), h.transaction(n+1, previous, commit)
	if t.doomedTS != Never && after < t.rollbackAt {
		v.StartTS, v.CommitTS, v.seed = t.doomedTS, Never, ^v.seed
		if after < v.StartTS {
			return Step{v.StartTS, Prewrite, v}
		}
		return Step{t.rollbackAt, Rollback, v}
	}
	v.StartTS, v.CommitTS = t.startTS, commit
	switch {
	case t.onePhase:
		return Step{commit, OnePhase, v}
	case after < v.StartTS:
		return Step{v.StartTS, Prewrite, v}
	}
	return Step{h.applied(n+1, commit, h.CommitTS(n+2)), Commit, v}
}

// transaction is how a version of a background row is written.
type transaction struct {
	startTS  uint64
	onePhase bool
	// A doomed transaction may run just before the real one, in the first half of the gap. If none does, doomedTS is Never.
	doomedTS, rollbackAt uint64
}

func (h *History) transaction(n int64, previous, commit uint64) transaction {
	held, luck := h.held(previous, commit), Hash(h.draw(n), 0)
	t := transaction{startTS: commit - held, onePhase: luck%onePhaseOneIn == 0, doomedTS: Never, rollbackAt: commit - held - held/4}
	if held >= 8 && unit(luck>>32) < h.stream.RollbackShare {
		t.doomedTS = t.rollbackAt - held/2
	}
	return t
}

// applied returns when version n's commit is applied, which is before any step of the next version.
func (h *History) applied(n int64, commit, next uint64) uint64 {
	luck := Hash(h.draw(n), 0)
	if luck%onePhaseOneIn == 0 {
		return commit
	}
	room := (next - commit - min(2*h.stream.open, (next-commit)/8*7)) / 2
	return commit + min(luck>>8%maxApplyDelay, room)
}

// Holds reports whether the key is locked until s is applied.
func (s Step) Holds() bool { return s.Kind == Commit || s.Kind == Rollback }

// Lock is an open transaction's claim on a computed key.
type Lock struct {
	Version Version
	// Run and Index name the key if a transaction event locked it. A
	// background transaction has one row, which is its own primary.
	Run   *Run
	Index int64
}

// Lock returns the lock on the key at a time. An abandoned transaction's
// locks never end here: the store records which of them readers have cleared.
func (h *History) Lock(at uint64) (Lock, bool) {
	if h.Quiet(at, at) {
		return Lock{}, false
	}
	if h.puts == nil {
		step := h.Next(at)
		return Lock{Version: step.Version}, step.Holds()
	}
	for n := int64(1); n <= 2; n++ {
		if run, i := h.writer(n); run != nil && run.Finished(at) <= i && i < run.Prewritten(at) {
			return Lock{h.Version(n), run, i}, true
		}
	}
	return Lock{}, false
}
