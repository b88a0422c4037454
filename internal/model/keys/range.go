// Package keys is the algebra of key ranges: ranges, sets of them, and
// timestamps that vary by range. Keys are raw bytes held in strings.
package keys

import (
	"fmt"
	"strings"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// MaxKeyBytes is twice the longest key that the store accepts by default.
const MaxKeyBytes = 16 << 10

// Infinity sorts after every key. It stands for an unbounded end, which is
// empty on the wire, so that comparisons need no special case.
var Infinity = strings.Repeat("\xff", MaxKeyBytes+1)

// Everything is the whole key space.
var Everything = Range{End: Infinity}

// Range is the keys from Start up to, but not including, End.
type Range struct{ Start, End string }

// NewRange reads a range whose empty end means unbounded.
func NewRange(start, end []byte) Range {
	if len(end) == 0 {
		return Range{string(start), Infinity}
	}
	return Range{string(start), string(end)}
}

// Prefix returns the range of the keys that begin with prefix.
func Prefix(prefix []byte) Range {
	for i := len(prefix) - 1; i >= 0; i-- {
		if prefix[i] != 0xff {
			return NewRange(prefix, append(prefix[:i:i], prefix[i]+1))
		}
	}
	return NewRange(prefix, nil)
}

// Next returns the first key after key.
func Next(key string) string { return key + "\x00" }

// FromProto reads a range from the API.
func FromProto(r *fairfeedv1.KeyRange) Range { return NewRange(r.GetStart(), r.GetEnd()) }

// Proto writes r for the API.
func (r Range) Proto() *fairfeedv1.KeyRange {
	return &fairfeedv1.KeyRange{Start: []byte(r.Start), End: r.EndBytes()}
}

// EndBytes returns End, or nil if r is unbounded.
func (r Range) EndBytes() []byte {
	if r.End == Infinity {
		return nil
	}
	return []byte(r.End)
}

// Empty reports whether r holds no key.
func (r Range) Empty() bool { return r.Start >= r.End }

// Contains reports whether key is in r.
func (r Range) Contains(key string) bool { return r.Start <= key && key < r.End }

// Intersect returns the keys in both ranges.
func (r Range) Intersect(other Range) Range {
	return Range{max(r.Start, other.Start), min(r.End, other.End)}
}

func (r Range) String() string {
	if r.End == Infinity {
		return fmt.Sprintf("[%q, end)", r.Start)
	}
	return fmt.Sprintf("[%q, %q)", r.Start, r.End)
}
