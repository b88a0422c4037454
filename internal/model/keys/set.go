package keys

import (
	"slices"
	"sort"
	"strings"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// Set is a set of keys as ascending, non-empty ranges that do not touch.
// No method changes its receiver, so sets may be shared.
type Set []Range

// NewSet returns the union of ranges.
func NewSet(ranges ...Range) Set {
	sorted := slices.Clone(ranges)
	slices.SortFunc(sorted, func(a, b Range) int { return strings.Compare(a.Start, b.Start) })
	return coalesce(sorted)
}

// coalesce joins, in place, ranges that ascend by their starts.
func coalesce(sorted []Range) Set {
	set := Set(sorted[:0])
	for _, r := range sorted {
		switch last := len(set) - 1; {
		case r.Empty():
		case last >= 0 && r.Start <= set[last].End:
			set[last].End = max(set[last].End, r.End)
		default:
			set = append(set, r)
		}
	}
	if len(set) <= len(sorted)/2 {
		return append(Set(nil), set...) // lets the rest go
	}
	return slices.Clip(set)
}

// SetFromProto returns the union of ranges from the API.
func SetFromProto(ranges []*fairfeedv1.KeyRange) Set {
	all := make([]Range, len(ranges))
	for i, r := range ranges {
		all[i] = FromProto(r)
	}
	return NewSet(all...)
}

// Proto writes s for the API.
func (s Set) Proto() []*fairfeedv1.KeyRange {
	ranges := make([]*fairfeedv1.KeyRange, len(s))
	for i, r := range s {
		ranges[i] = r.Proto()
	}
	return ranges
}

// Span returns the smallest range that covers s.
func (s Set) Span() Range {
	if len(s) == 0 {
		return Range{}
	}
	return Range{s[0].Start, s[len(s)-1].End}
}

// From returns the ranges of s that end after key.
func (s Set) From(key string) Set {
	for i := range min(len(s), 2) { // the usual cases in a walk
		if s[i].End > key {
			return s[i:]
		}
	}
	return s[sort.Search(len(s), func(i int) bool { return s[i].End > key }):]
}

// Meeting returns the ranges of s that overlap r, uncut.
func (s Set) Meeting(r Range) Set {
	rest := s.From(r.Start)
	n := sort.Search(len(rest), func(i int) bool { return rest[i].Start >= r.End })
	if n == 0 || r.Empty() {
		return nil
	}
	return rest[:n:n]
}

// SpanIn returns the smallest range that covers the part of s inside r.
func (s Set) SpanIn(r Range) Range { return s.Meeting(r).Span().Intersect(r) }

// Outline returns the fewest and narrowest ranges that select the same keys of s as part does.
func (s Set) Outline(part Set) Set {
	var outline Set
	rest := s // after the outline so far
	for _, r := range part {
		last := len(outline) - 1
		if last >= 0 && len(rest) > 0 && rest[0] == r { // This spares a million ranges a search each.
			outline[last].End, rest = r.End, rest[1:]
			continue
		}
		r = rest.SpanIn(r)
		switch {
		case r.Empty():
			continue
		case last >= 0 && !rest.Overlaps(Range{outline[last].End, r.Start}):
			outline[last].End = r.End
		default:
			outline = append(outline, r)
		}
		rest = rest.From(r.End)
	}
	return outline
}

// Contains reports whether key is in s.
func (s Set) Contains(key string) bool {
	rest := s.From(key)
	return len(rest) > 0 && rest[0].Start <= key
}

// Overlaps reports whether s and r share a key.
func (s Set) Overlaps(r Range) bool {
	rest := s.From(r.Start)
	return len(rest) > 0 && !rest[0].Intersect(r).Empty()
}

// Clip returns the part of s inside r.
func (s Set) Clip(r Range) Set {
	clipped := s.Meeting(r)
	if span := clipped.Span(); len(clipped) > 0 && span != span.Intersect(r) {
		clipped = slices.Clone(clipped)
		span = span.Intersect(r)
		clipped[0].Start, clipped[len(clipped)-1].End = span.Start, span.End
	}
	return clipped
}

// Union returns the keys in either set.
func (s Set) Union(other Set) Set {
	sorted := make([]Range, 0, len(s)+len(other))
	for len(s) > 0 && len(other) > 0 {
		if other[0].Start < s[0].Start {
			s, other = other, s
		}
		sorted, s = append(sorted, s[0]), s[1:]
	}
	return coalesce(append(append(sorted, s...), other...))
}

// Intersect returns the keys in both sets.
func (s Set) Intersect(other Set) Set {
	if len(other) > len(s) {
		s, other = other, s
	}
	if len(other) == 1 {
		return s.Clip(other[0])
	}
	var both Set
	for _, r := range other {
		if len(s) > 0 && s[0] == r { // This spares a million ranges a search each.
			both, s = append(both, r), s[1:]
			continue
		}
		both, s = append(both, s.Clip(r)...), s.From(r.End)
	}
	return both
}

// Subtract returns the keys of s that are not in other.
func (s Set) Subtract(other Set) Set {
	var rest Set
	if len(other) < len(s)/2 {
		rest = make(Set, 0, len(s))
	}
	for _, r := range s {
		if len(other) > 0 && other[0] == r { // This spares a million ranges a search each.
			other = other[1:]
			continue
		}
		other = other.From(r.Start)
		for _, hole := range other {
			if hole.Start >= r.End {
				break
			}
			if hole.Start > r.Start {
				rest = append(rest, Range{r.Start, hole.Start})
			}
			r.Start = hole.End
		}
		if !r.Empty() {
			rest = append(rest, r)
		}
	}
	if len(rest) <= cap(rest)/2 {
		return append(Set(nil), rest...) // lets the rest go
	}
	return rest
}

// After returns the part of s at or after key.
func (s Set) After(key string) Set {
	rest := s.From(key)
	if len(rest) > 0 && rest[0].Start < key {
		rest = slices.Clone(rest)
		rest[0].Start = key
	}
	return rest
}
