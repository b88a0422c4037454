package assembly

import (
	"github.com/fairfeed/fairfeed/internal/model/seen"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// Verdict says what is to be done with a finished row.
type Verdict uint8

// After any of the last four, the changes that were passed on have a gap.
const (
	Nothing     Verdict = iota // a rollback, or a change that comes another way
	Fresh                      // the row now has its values, and is to be passed on
	Repeat                     // it was passed on before
	Inverted                   // a later change of its key was passed on
	Unannounced                // it had no prewrite
	Ambiguous                  // its prewrites do not say which value it has
	Overtaken                  // another commit of its key may have come after its previous value was read
)

// Wanted says which of a shard's changes are to be passed on, and with what.
type Wanted struct {
	// The shard has been followed since Start. Changes at or below Checkpoint are wanted no longer.
	Start, Checkpoint uint64
	// Previous is nil unless previous values are wanted.
	Previous *LastValues
}

// Finish judges a commit or a rollback. wasHeld says that the row
// came during a catch-up. The values that a Fresh row is given are valid until the next Prewrite.
func (t *Locks) Finish(s *Shard, row *tikv.Row, wanted Wanted, wasHeld bool) Verdict {
	hash, ifNew := row.KeyHash(), Fresh
	if row.Kind != tikv.Committed {
		switch l := t.take(s, hash, row); {
		case row.Kind != tikv.Commit:
			return Nothing
		case l == nil && wasHeld && !s.Shedding():
			return Nothing // its lock was gone before the scan, which therefore brought the change itself
		case l == nil:
			ifNew = Unannounced
		case !l.complete(row):
			ifNew = Ambiguous
		}
	}
	if !s.recency.note(wanted.Previous, hash, row, ifNew == Fresh, wanted.Start) && ifNew == Fresh {
		ifNew = Overtaken
	}
	if r := s.rare; r != nil {
		if r.shedding {
			r.shedCommitTS = max(r.shedCommitTS, row.CommitTS)
			return Nothing
		}
		if row.CommitTS <= r.floors.At(row.Key) {
			return Nothing
		}
	}
	if row.CommitTS <= wanted.Checkpoint {
		return Repeat
	}
	switch order := s.seen.Check(hash, row.CommitTS); {
	case order == seen.Repeat:
		return Repeat
	case order == seen.Inverted:
		return Inverted
	case ifNew == Fresh:
		s.seen.Add(hash, row.CommitTS)
	}
	return ifNew
}
