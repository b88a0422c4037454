package keys

import (
	"math"
	"slices"
	"sort"
)

// Step gives a range a timestamp.
type Step struct {
	Range
	TS uint64
}

// Timeline gives every key a timestamp, by ascending steps that do not overlap.
// Keys outside them have 0. Raise and Forget work in place.
type Timeline []Step

func (t Timeline) search(key string) int {
	return sort.Search(len(t), func(i int) bool { return t[i].End > key })
}

// At returns key's timestamp.
func (t Timeline) At(key []byte) uint64 {
	i := sort.Search(len(t), func(i int) bool { return t[i].End > string(key) })
	if i < len(t) && t[i].Start <= string(key) {
		return t[i].TS
	}
	return 0
}

// Max returns the highest timestamp.
func (t Timeline) Max() (ts uint64) {
	for _, step := range t {
		ts = max(ts, step.TS)
	}
	return ts
}

// Min returns the lowest timestamp in set, which must not be empty.
func (t Timeline) Min(set Set) uint64 {
	lowest := uint64(math.MaxUint64)
	for ; len(set) > 0; set = set.From(t[0].End) {
		r := set[0]
		for t = t[t.search(r.Start):]; ; t = t[1:] {
			if len(t) == 0 || t[0].Start > r.Start {
				return 0
			}
			lowest, r.Start = min(lowest, t[0].TS), t[0].End
			if r.Empty() {
				break
			}
		}
	}
	return lowest
}

// Reached returns the keys whose timestamp is ts or later. ts must not be 0.
func (t Timeline) Reached(ts uint64) Set {
	var ranges []Range
	for _, step := range t {
		if step.TS >= ts {
			ranges = append(ranges, step.Range)
		}
	}
	return NewSet(ranges...)
}

// Cover joins neighbouring steps, at their lowest timestamp, until at most so many are left.
// It gives the other keys of span, which must hold all steps, the timestamp rest.
func (t Timeline) Cover(span Range, rest uint64, most int) (covered Timeline) {
	done := span.Start
	for neighbours := range slices.Chunk(t, max((len(t)+most-1)/most, 1)) {
		joined := neighbours[0]
		for _, step := range neighbours {
			joined.End, joined.TS = step.End, min(joined.TS, step.TS, rest)
		}
		covered.Add(Range{done, joined.Start}, rest)
		covered.Add(joined.Range, joined.TS)
		done = joined.End
	}
	covered.Add(Range{done, span.End}, rest)
	return covered
}

// Clip returns a copy of the steps inside r.
func (t Timeline) Clip(r Range) Timeline {
	var clipped Timeline
	for _, step := range t[t.search(r.Start):] {
		step.Range = step.Intersect(r)
		if step.Empty() {
			break
		}
		clipped = append(clipped, step)
	}
	return clipped
}

// Raise lifts the keys of r to at least ts.
func (t *Timeline) Raise(r Range, ts uint64) {
	if r.Empty() {
		return
	}
	// Rewrite one more step on either side, so that equal neighbours join.
	old := *t
	from, to := max(old.search(r.Start)-1, 0), min(old.search(r.End)+1, len(old))
	var fresh Timeline
	covered := r.Start
	for _, step := range old[from:to] {
		fresh.Add(Range{covered, min(step.Start, r.End)}, ts)
		fresh.Add(Range{step.Start, min(step.End, r.Start)}, step.TS)
		fresh.Add(step.Intersect(r), max(step.TS, ts))
		fresh.Add(Range{max(step.Start, r.End), step.End}, step.TS)
		covered = max(covered, step.End)
	}
	fresh.Add(Range{covered, r.End}, ts)
	*t = slices.Replace(old, from, to, fresh...)
}

// Forget drops the steps at or below ts.
func (t *Timeline) Forget(ts uint64) {
	*t = slices.DeleteFunc(*t, func(step Step) bool { return step.TS <= ts })
}

// Add appends a step, which must come after all others.
func (t *Timeline) Add(r Range, ts uint64) {
	switch last := len(*t) - 1; {
	case r.Empty():
	case last >= 0 && (*t)[last].End == r.Start && (*t)[last].TS == ts:
		(*t)[last].End = r.End
	default:
		*t = append(*t, Step{r, ts})
	}
}
