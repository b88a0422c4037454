package sorter

import (
	"math"

	"github.com/fairfeed/fairfeed/internal/base/budget"
	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/model/change"
)

// Spool is a Sorter with memory of its own, for one who adds single changes and then takes them all.
type Spool struct {
	*Sorter
	// latest has those that the sorter has yet to be given.
	latest []byte
}

// NewSpool returns an empty one. disk may be nil. Call Drop when done.
func NewSpool(memoryBytes int, disk *scratch.Disk) *Spool {
	return &Spool{Sorter: New(budget.New(int64(memoryBytes)), disk)}
}

// Add keeps a copy of c, even if it fails for want of room.
func (s *Spool) Add(c *change.Change) error {
	held := *c
	held.CommitTS++ // A sorter holds nothing at 0.
	if s.latest = change.Append(s.latest, &held); len(s.latest) < s.chunkBytes {
		return nil
	}
	latest := s.latest
	s.latest = nil
	return s.Sorter.Add(latest)
}

// Drain visits the changes in commit order, and leaves the spool empty. Their bytes are never used again.
func (s *Spool) Drain(visit func(*change.Change) error) error {
	if len(s.latest)+len(s.runs) == 0 {
		return nil
	}
	defer s.Drop()
	_ = s.Sorter.Add(s.latest) // It keeps them all the same.
	var c change.Change
	for encoded, err := range s.SortedThrough(math.MaxUint64) {
		if err == nil {
			change.Next(encoded, &c)
			c.CommitTS--
			err = visit(&c)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Drop empties the spool.
func (s *Spool) Drop() {
	s.latest = nil
	s.DropAll()
}
