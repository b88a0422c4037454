// Package seen remembers which changes above some timestamp have been passed on,
// so that a replay from that timestamp can be stripped of them.
package seen

import (
	"hash/maphash"
	"slices"
)

// EntryBytes is the memory that one change takes, before any index.
const EntryBytes = 16

// A set this small is searched rather than indexed.
const maxUnindexed = 64

var seed = maphash.MakeSeed()

// Hash stands for a key. Mistaking one change for another takes equal 64-bit
// hashes, under a random seed, and equal commit timestamps as well.
func Hash(key []byte) uint64 { return maphash.Bytes(seed, key) }

// Verdict compares a change with those remembered.
type Verdict int

// The verdicts.
const (
	Fresh    Verdict = iota // later than every change of its key
	Repeat                  // already passed on
	Inverted                // new, but earlier than a change of its key
)

type entry struct{ hash, ts uint64 }

// Set is cheap to add to: its index is built only when a question needs it.
// The zero value is empty.
type Set struct {
	entries []entry
	maxTS   uint64
	index   *index
}

// index covers the first count entries.
type index struct {
	count  int
	latest map[uint64]uint64
	// earlier is built by the first change that is not its key's latest.
	earlier map[entry]struct{}
}

// Len returns how many changes are remembered.
func (s *Set) Len() int { return len(s.entries) }

// MaxTS returns the highest timestamp ever added.
func (s *Set) MaxTS() uint64 { return s.maxTS }

// Add remembers a change.
func (s *Set) Add(hash, ts uint64) {
	s.entries = append(s.entries, entry{hash, ts})
	s.maxTS = max(s.maxTS, ts)
}

// Warm reads the memory that the next Add will write. The caller must keep the result.
func (s *Set) Warm() (junk uint64) {
	if spare := s.entries[len(s.entries):cap(s.entries)]; len(spare) > 0 {
		return spare[0].ts
	}
	return 0
}

// AddAll remembers everything in other.
func (s *Set) AddAll(other *Set) {
	s.entries = append(s.entries, other.entries...)
	s.maxTS = max(s.maxTS, other.maxTS)
}

// Check judges a change without remembering it.
func (s *Set) Check(hash, ts uint64) Verdict {
	switch {
	case ts > s.maxTS:
		return Fresh
	case len(s.entries) > maxUnindexed:
		return s.checkIndexed(hash, ts)
	}
	verdict := Fresh
	for _, e := range s.entries {
		switch {
		case e.hash != hash || e.ts < ts:
		case e.ts == ts:
			return Repeat
		default:
			verdict = Inverted
		}
	}
	return verdict
}

func (s *Set) checkIndexed(hash, ts uint64) Verdict {
	if s.index == nil {
		s.index = &index{latest: make(map[uint64]uint64)}
	}
	x := s.index
	for _, e := range s.entries[x.count:] {
		x.latest[e.hash] = max(x.latest[e.hash], e.ts)
		if x.earlier != nil {
			x.earlier[e] = struct{}{}
		}
	}
	x.count = len(s.entries)

	switch latest := x.latest[hash]; {
	case ts > latest:
		return Fresh
	case ts == latest:
		return Repeat
	}
	if x.earlier == nil {
		x.earlier = make(map[entry]struct{}, len(s.entries))
		for _, e := range s.entries {
			x.earlier[e] = struct{}{}
		}
	}
	if _, ok := x.earlier[entry{hash, ts}]; ok {
		return Repeat
	}
	return Inverted
}

// Forget drops the changes at or below ts.
func (s *Set) Forget(ts uint64) {
	before := len(s.entries)
	if ts >= s.maxTS {
		s.entries = s.entries[:0]
	} else {
		s.entries = slices.DeleteFunc(s.entries, func(e entry) bool { return e.ts <= ts })
	}
	if len(s.entries) == before {
		return
	}
	s.index = nil
	if cap(s.entries) > 8*max(len(s.entries), 2) {
		s.entries = append([]entry(nil), s.entries...)
	}
}
