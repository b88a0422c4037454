package queue

import "cmp"

// Priority orders the lanes of a class. The lowest number goes first.
type Priority int8

// The priorities. Normal is the zero value.
const (
	// Aged is for work that has waited as long as it may.
	Aged Priority = iota - 2
	High
	Normal
	Low

	// Priorities is their number, for sizing arrays.
	Priorities = 4
)

// TurnsInARow is how many turns a priority takes before a lower one gets one. So none starves.
const TurnsInARow = 31

// Index numbers the priorities from 0, highest first.
func (p Priority) Index() int { return int(p - Aged) }

// streaks counts the turns that each priority has had since a lower one had any.
type streaks [Priorities]uint8

// compare puts the higher priority first, unless it owes a turn.
func (s *streaks) compare(a, b Priority) int {
	if s[min(a, b).Index()] == TurnsInARow {
		return cmp.Compare(b, a)
	}
	return cmp.Compare(a, b)
}

func (s *streaks) take(p Priority) {
	clear(s[:p.Index()])
	s[p.Index()] = min(s[p.Index()]+1, TurnsInARow)
}
