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
	var set Set
	for _, r := range sorted {
		switch last := len(set) - 1; {
		case r.Empty():
		case last >= 0 && r.Start <= set[last].End:
			set[last].End = max(set[last].End, r.End)
		default:
			set = append(set, r)
		}
	}
	return set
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
	return s[sort.Search(len(s), func(i int) bool { return s[i].End > key }):]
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
	var clipped Set
	for _, own := range s.From(r.Start) {
		both := own.Intersect(r)
		if both.Empty() {
			break
		}
		clipped = append(clipped, both)
	}
	return clipped
}

// Union returns the keys in either set.
func (s Set) Union(other Set) Set { return NewSet(slices.Concat(s, other)...) }

// Intersect returns the keys in both sets.
func (s Set) Intersect(other Set) Set {
	var both Set
	for _, r := range other {
		both = append(both, s.Clip(r)...)
	}
	return both
}

// Subtract returns the keys of s that are not in other.
func (s Set) Subtract(other Set) Set {
	var rest Set
	for _, r := range s {
		for _, hole := range other.From(r.Start) {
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
