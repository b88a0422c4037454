package keys

import (
	"hash/crc32"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// Share is some keys of one part of a subscription: all of Ranges, and those of
// HashedRanges whose CRC-32, modulo Parts, is Part. Stored subscriptions rely on that hash.
type Share struct {
	Ranges, HashedRanges Set
	Part, Parts          uint32
}

// ShareFromProto reads a share from the API.
func ShareFromProto(wire *fairfeedv1.PartKeys) Share {
	return Share{SetFromProto(wire.GetRanges()), SetFromProto(wire.GetHashedRanges()), wire.GetPart(), wire.GetParts()}
}

// Proto writes s for the API.
func (s Share) Proto() *fairfeedv1.PartKeys {
	return &fairfeedv1.PartKeys{Ranges: s.Ranges.Proto(), HashedRanges: s.HashedRanges.Proto(), Part: s.Part, Parts: s.Parts}
}

// Contains reports whether key is in s.
func (s Share) Contains(key []byte) bool {
	if s.HashedRanges.Contains(string(key)) {
		return crc32.ChecksumIEEE(key)%max(s.Parts, 1) == s.Part
	}
	return s.Ranges.Contains(string(key))
}

// Bounds returns the ranges in which s may have keys.
func (s Share) Bounds() Set {
	if len(s.HashedRanges) == 0 {
		return s.Ranges
	}
	return s.Ranges.Union(s.HashedRanges)
}

// Intersect returns the keys of s that are in set.
func (s Share) Intersect(set Set) Share {
	return Share{s.Ranges.Intersect(set), s.HashedRanges.Intersect(set), s.Part, s.Parts}
}

// EventSized returns s in pieces that each fit an event.
func (s Share) EventSized() (pieces []*fairfeedv1.PartKeys) {
	if bounds := s.Bounds(); len(bounds) > 0 {
		for _, some := range bounds.EventSized() {
			pieces = append(pieces, s.Intersect(some).Proto())
		}
	}
	return pieces
}

// Subtract returns the keys of s that are not in set.
func (s Share) Subtract(set Set) Share { return s.Intersect(Set{Everything}.Subtract(set)) }
