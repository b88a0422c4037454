package check

import (
	"bytes"
	"hash/crc32"
	"slices"
	"sort"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// Keys is one part's share of some keys. Both lists are sorted and disjoint.
type Keys struct {
	Ranges []*fairfeedv1.KeyRange
	// Of the keys in Hashed it has those whose CRC-32, modulo Parts, is Part.
	Hashed      []*fairfeedv1.KeyRange
	Part, Parts uint32
}

// PartsOf returns the keys of each part of a subscription, as the product describes them.
func PartsOf(s *fairfeedv1.Subscription) (parts []Keys) {
	for i, part := range s.Parts {
		parts = append(parts, Keys{part.Ranges, part.HashedRanges, uint32(i), uint32(len(s.Parts))})
	}
	return parts
}

// Contains reports whether key is one of k.
func (k Keys) Contains(key []byte) bool {
	return inRanges(k.Ranges, key) || inRanges(k.Hashed, key) && crc32.ChecksumIEEE(key)%max(k.Parts, 1) == k.Part
}

// Within returns those of k that are in some sorted ranges, which all have an end.
func (k Keys) Within(ranges []*fairfeedv1.KeyRange) Keys {
	clip := func(own []*fairfeedv1.KeyRange) (both []*fairfeedv1.KeyRange) {
		for _, a := range own {
			for _, b := range ranges {
				r := &fairfeedv1.KeyRange{Start: slices.MaxFunc([][]byte{a.Start, b.Start}, bytes.Compare), End: b.End}
				if len(a.End) > 0 && bytes.Compare(a.End, b.End) < 0 {
					r.End = a.End
				}
				if bytes.Compare(r.Start, r.End) < 0 {
					both = append(both, r)
				}
			}
		}
		return both
	}
	return Keys{clip(k.Ranges), clip(k.Hashed), k.Part, k.Parts}
}

// Cover returns the ranges in which k has keys, in order.
func (k Keys) Cover() []*fairfeedv1.KeyRange { return sorted(slices.Concat(k.Ranges, k.Hashed)) }

func sorted(ranges []*fairfeedv1.KeyRange) []*fairfeedv1.KeyRange {
	slices.SortFunc(ranges, func(a, b *fairfeedv1.KeyRange) int { return bytes.Compare(a.Start, b.Start) })
	return ranges
}

func inRanges(ranges []*fairfeedv1.KeyRange, key []byte) bool {
	i := sort.Search(len(ranges), func(i int) bool { return bytes.Compare(ranges[i].Start, key) > 0 }) - 1
	return i >= 0 && (len(ranges[i].End) == 0 || bytes.Compare(key, ranges[i].End) < 0)
}

// Divides reports whether the parts have each key of the sorted ranges once, and no other.
func Divides(parts []Keys, ranges []*fairfeedv1.KeyRange) bool {
	var all []*fairfeedv1.KeyRange
	for i, part := range parts {
		all = append(all, part.Ranges...)
		if i == 0 {
			all = append(all, part.Hashed...)
		}
		if !SameKeys(part.Hashed, parts[0].Hashed) {
			return false
		}
	}
	return SameKeys(sorted(all), ranges)
}

// SameKeys reports whether two lists of ranges hold the same keys, each in order and once.
func SameKeys(a, b []*fairfeedv1.KeyRange) bool {
	return slices.EqualFunc(boundaries(a), boundaries(b), bytes.Equal)
}

// boundaries lists the starts and ends of ranges, leaving out where two touch.
func boundaries(ranges []*fairfeedv1.KeyRange) (keys [][]byte) {
	for _, r := range ranges {
		if last := len(keys) - 1; last >= 0 && bytes.Equal(keys[last], r.Start) {
			keys[last] = r.End
		} else {
			keys = append(keys, r.Start, r.End)
		}
	}
	return keys
}
