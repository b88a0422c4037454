package admission

import (
	"encoding/binary"
	"fmt"
	"sort"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// Cut divides set into contiguous, non-empty parts of about equal shard count,
// and returns the first key of each part but the first.
func (c Census) Cut(set keys.Set, parts int) ([]string, error) {
	var cuts []string
	// Each cut takes a later mark than the last, and leaves enough for the rest.
	for i, next := 1, 1; i < parts && next < len(c.Marks); i++ {
		want := c.Shards * uint64(i) / uint64(parts)
		best := sort.Search(len(c.Marks), func(m int) bool { return c.Marks[m].Before >= want })
		next = max(next, min(best, len(c.Marks)-(parts-i)))
		cuts = append(cuts, c.Marks[next].Key)
		next++
	}
	for len(cuts) < parts-1 {
		before := len(cuts)
		for _, piece := range Parts(set, cuts) {
			if key, ok := halve(piece); ok && len(cuts) < parts-1 {
				cuts = append(cuts, key)
			}
		}
		if len(cuts) == before {
			return nil, fmt.Errorf("the ranges hold too few keys for %d parts", parts)
		}
		sort.Strings(cuts)
	}
	return cuts, nil
}

// Parts returns the pieces of set between cuts.
func Parts(set keys.Set, cuts []string) []keys.Set {
	if len(cuts) == 0 {
		return []keys.Set{set}
	}
	parts := make([]keys.Set, 0, len(cuts)+1)
	start := ""
	for _, cut := range cuts {
		parts = append(parts, set.Clip(keys.Range{Start: start, End: cut}))
		start = cut
	}
	return append(parts, set.Clip(keys.Range{Start: start, End: keys.Infinity}))
}

// halve returns a key of set other than its first, near the middle.
func halve(set keys.Set) (string, bool) {
	if len(set) > 1 {
		return set[len(set)/2].Start, true
	}
	r := set[0]
	shared := 0
	for shared < len(r.Start) && r.Start[shared] == r.End[shared] {
		shared++
	}
	low, high := leadingBytes(r.Start[shared:]), leadingBytes(r.End[shared:])
	middle := binary.BigEndian.AppendUint64([]byte(r.Start[:shared]), low+(high-low)/2)
	for _, key := range []string{string(middle), keys.Next(r.Start)} {
		if r.Start < key && key < r.End && len(key) <= keys.MaxKeyBytes {
			return key, true
		}
	}
	return "", false
}

func leadingBytes(key string) uint64 {
	var padded [8]byte
	copy(padded[:], key)
	return binary.BigEndian.Uint64(padded[:])
}
