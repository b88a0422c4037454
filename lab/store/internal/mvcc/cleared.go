package mvcc

import (
	"slices"
	"sort"
)

// Stretch is the keys [Lo, Hi) of one workload.Run.
type Stretch struct {
	Run    int
	Lo, Hi int64
}

// Cleared lists the abandoned locks that readers have rolled back. It is sorted, and no two stretches touch.
type Cleared []Stretch

// touching returns the part of c that overlaps or adjoins s.
func (c Cleared) touching(s Stretch) (from, to int) {
	from = sort.Search(len(c), func(i int) bool { return c[i].Run > s.Run || c[i].Run == s.Run && c[i].Hi >= s.Lo })
	to = sort.Search(len(c), func(i int) bool { return c[i].Run > s.Run || c[i].Run == s.Run && c[i].Lo > s.Hi })
	return from, max(from, to)
}

// With returns a copy of c that includes s.
func (c Cleared) With(s Stretch) Cleared {
	from, to := c.touching(s)
	if from < to {
		s.Lo, s.Hi = min(s.Lo, c[from].Lo), max(s.Hi, c[to-1].Hi)
	}
	return slices.Concat(c[:from], Cleared{s}, c[to:])
}

// Split returns the parts of s that are cleared and those that are not.
func (c Cleared) Split(s Stretch) (cleared, left []Stretch) {
	from, to := c.touching(s)
	for _, done := range c[from:to] {
		if s.Lo < done.Lo {
			left = append(left, Stretch{s.Run, s.Lo, done.Lo})
		}
		if lo, hi := max(s.Lo, done.Lo), min(s.Hi, done.Hi); lo < hi {
			cleared = append(cleared, Stretch{s.Run, lo, hi})
		}
		s.Lo = done.Hi
	}
	if s.Lo < s.Hi {
		left = append(left, s)
	}
	return cleared, left
}

// Covers reports whether all of s is cleared.
func (c Cleared) Covers(s Stretch) bool {
	from, to := c.touching(s)
	return s.Lo >= s.Hi || from < to && c[from].Lo <= s.Lo && s.Hi <= c[from].Hi
}
