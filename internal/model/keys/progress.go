package keys

import (
	"iter"
	"maps"
	"math"
	"slices"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
)

// Progress says how far each key's changes have been delivered: up to TS, or up to Ahead where that is later.
// Its methods change nothing in place, so copies may be shared between goroutines.
type Progress struct {
	TS    uint64
	Ahead Timeline
}

// ProgressOf returns the progress that a stream has reported for a leg.
func ProgressOf(leg *pullerv1.Leg) Progress {
	return Progress{}.Advance(leg.GetProgressTs(), TimelineFromProto(leg.GetAhead()))
}

// SpansOf returns where a leg has keys.
func SpansOf(leg *pullerv1.Leg) Set {
	if len(leg.Spans) == 0 {
		return NewSet(FromProto(leg.Span))
	}
	return SetFromProto(leg.Spans).Clip(FromProto(leg.Span))
}

// OfLeg returns those of the keys that a leg has.
func (s Set) OfLeg(leg *pullerv1.Leg) Set {
	if len(leg.Spans) == 0 {
		return s.Clip(FromProto(leg.Span)) // which may share the memory of s
	}
	return s.Intersect(SpansOf(leg))
}

// At returns how far key has come.
func (p Progress) At(key []byte) uint64 { return max(p.TS, p.Ahead.At(key)) }

// Min returns how far all of set has come. The set must not be empty.
func (p Progress) Min(set Set) uint64 { return max(p.TS, p.Ahead.Min(set)) }

// Behind returns the keys of set that have not reached ts.
func (p Progress) Behind(set Set, ts uint64) Set {
	if p.TS >= ts {
		return nil
	}
	return set.Subtract(p.Ahead.Clip(set.Span()).Reached(ts))
}

// Within returns the timestamp of every key in r.
func (p Progress) Within(r Range) Timeline { return p.Ahead.Clip(r).Join(Timeline{{r, p.TS}}) }

// Advance returns p with all keys at ts or later, and at ahead or later.
func (p Progress) Advance(ts uint64, ahead Timeline) Progress {
	if ts <= p.TS && len(ahead) == 0 {
		return p
	}
	p.TS = max(p.TS, ts)
	p.Ahead = p.Ahead.Combine(ahead, func(old, added uint64) uint64 {
		if later := max(old, added); later > p.TS {
			return later
		}
		return 0
	})
	return p
}

// After returns the progress of a stream that has taken one more message of a leg. Both ends of a leg
// keep their account with it, so they cannot disagree.
func (p Progress) After(message *pullerv1.ReadResponse) Progress {
	ahead := TimelineFromProto(message.Ahead)
	if !message.Snapshot {
		for _, page := range message.Pages {
			ahead.Raise(FromProto(page.Range), page.Ts)
		}
	}
	return p.Advance(message.ResolvedTs, ahead)
}

// Join returns the later of the two timestamps of every key.
func (t Timeline) Join(other Timeline) Timeline {
	return t.Combine(other, func(a, b uint64) uint64 { return max(a, b) })
}

// Earliest returns the earlier of the two timestamps of every key. A key that only one of them has keeps that one's.
func (t Timeline) Earliest(other Timeline) Timeline {
	return t.Combine(other, func(a, b uint64) uint64 {
		if a == 0 || b == 0 {
			return a + b
		}
		return min(a, b)
	})
}

// Earliest is Timeline.Earliest of them all. It joins halves, so that many small timelines cost little more than their steps.
func Earliest(timelines []Timeline) Timeline {
	switch half := len(timelines) / 2; len(timelines) {
	case 0:
		return nil
	case 1:
		return timelines[0]
	default:
		return Earliest(timelines[:half]).Earliest(Earliest(timelines[half:]))
	}
}

// AtMost returns t with no timestamp above ts.
func (t Timeline) AtMost(ts uint64) Timeline {
	return t.Combine(nil, func(own, _ uint64) uint64 { return min(own, ts) })
}

// Only returns the steps of t within set.
func (t Timeline) Only(set Set) Timeline {
	mask := make(Timeline, len(set))
	for i, r := range set {
		mask[i] = Step{r, math.MaxUint64}
	}
	return t.Combine(mask, func(a, b uint64) uint64 { return min(a, b) })
}

// Combine gives each key the timestamp that pick makes of its two. It takes time in proportion to their steps.
func (t Timeline) Combine(other Timeline, pick func(a, b uint64) uint64) (combined Timeline) {
	a, b := t, other
	// look returns the timestamp of key, and the next key at which that changes.
	look := func(t Timeline, key string) (ts uint64, until string) {
		switch {
		case len(t) == 0:
			return 0, Infinity
		case key < t[0].Start:
			return 0, t[0].Start
		}
		return t[0].TS, t[0].End
	}
	for key := ""; len(a)+len(b) > 0; {
		tsA, endA := look(a, key)
		tsB, endB := look(b, key)
		r := Range{key, min(endA, endB)}
		if ts := pick(tsA, tsB); ts != 0 {
			combined.Add(r, ts)
		}
		key = r.End
		if len(a) > 0 && a[0].End <= key {
			a = a[1:]
		}
		if len(b) > 0 && b[0].End <= key {
			b = b[1:]
		}
	}
	return combined
}

// Outline returns fewer steps that give the keys of set the same timestamps. They say nothing true of other keys.
func (t Timeline) Outline(set Set) (outline Timeline) {
	for _, step := range t {
		if !set.Overlaps(step.Range) {
			continue
		}
		if last := len(outline) - 1; last >= 0 {
			if between := (Range{outline[last].End, step.Start}); between.Empty() || !set.Overlaps(between) {
				step.Start = between.Start
			}
		}
		outline.Add(step.Range, step.TS)
	}
	return outline
}

// ByTS yields each timestamp, in ascending order, with its keys.
func (t Timeline) ByTS() iter.Seq2[uint64, Set] {
	sets := make(map[uint64]Set)
	for _, step := range t {
		sets[step.TS] = append(sets[step.TS], step.Range)
	}
	return func(yield func(uint64, Set) bool) {
		for _, ts := range slices.Sorted(maps.Keys(sets)) {
			if !yield(ts, sets[ts]) {
				return
			}
		}
	}
}

// Proto returns nil for an empty timeline.
func (t Timeline) Proto() *pullerv1.Timeline {
	if len(t) == 0 {
		return nil
	}
	message := new(pullerv1.Timeline)
	from := func(key string, ts uint64) {
		message.Starts, message.Ts = append(message.Starts, []byte(key)), append(message.Ts, ts)
	}
	for i, step := range t {
		from(step.Start, step.TS)
		if step.End != Infinity && (i == len(t)-1 || t[i+1].Start != step.End) {
			from(step.End, 0)
		}
	}
	return message
}

// TimelineFromProto returns an empty timeline, which claims nothing, for a message that is malformed.
func TimelineFromProto(message *pullerv1.Timeline) (t Timeline) {
	starts, timestamps := message.GetStarts(), message.GetTs()
	if len(starts) == 0 || len(starts) != len(timestamps) {
		return nil
	}
	r := Range{End: string(starts[0])}
	for i, ts := range timestamps {
		r = Range{r.End, Infinity}
		if i+1 < len(starts) {
			r.End = string(starts[i+1])
		}
		switch {
		case r.Empty():
			return nil
		case ts != 0:
			t.Add(r, ts)
		}
	}
	return t
}
