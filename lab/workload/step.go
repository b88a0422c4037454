package workload

import "iter"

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
	return h.quietDuring(h.clock.around(h.stream, from, to))
}

// around returns the stream's work at the first and last moments at which a commit could disturb [from, to].
func (c clock) around(s *stream, from, to uint64) (first, last float64) {
	const margin = maxApplyDelay + 8 // and rounding
	return c.work(max(from, margin) - margin), c.work(to + 2*s.open + margin)
}

func (h *History) quietDuring(firstWork, lastWork float64) bool {
	first, last := firstWork*h.share, lastWork*h.share
	n := int64(first-h.shift) - h.skip
	commit := h.periods(n)
	return int64(last-h.shift)-h.skip == n && oneIf(commit < first)|oneIf(commit > last) == 1
}

// ActiveRows yields the background rows of a span that are not Quiet in [from, to]. The History is reused.
func (w *Workload) ActiveRows(rows Span, from, to uint64) iter.Seq[*History] {
	return func(yield func(*History) bool) {
		var h History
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
			for first, last := h.clock.around(z.stream, from, to); row < end; row++ {
				if h.moveTo(z, row); h.stream != nil && !h.quietDuring(first, last) && !yield(&h) {
					return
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
	v, held := h.Value(n+1), h.held(previous, commit)
	luck := Hash(h.draw(n+1), 0)
	// A doomed transaction runs just before the real one, in the first half of the gap.
	if rollback := commit - held - held/4; after < rollback && held >= 8 && unit(luck>>32) < h.stream.RollbackShare {
		v.StartTS, v.CommitTS, v.seed = rollback-held/2, Never, ^v.seed
		if after < v.StartTS {
			return Step{v.StartTS, Prewrite, v}
		}
		return Step{rollback, Rollback, v}
	}
	v.StartTS, v.CommitTS = commit-held, commit
	switch {
	case luck%onePhaseOneIn == 0:
		return Step{commit, OnePhase, v}
	case after < v.StartTS:
		return Step{v.StartTS, Prewrite, v}
	}
	return Step{h.applied(n+1, commit, h.CommitTS(n+2)), Commit, v}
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
