package catalog

import (
	"context"
	"time"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// Renew gives reader's consumer the next session, which fences the acknowledgements that it has on their way.
// A repeat changes nothing, whether its first try went unanswered or it arrives late.
func (c *Catalog) Renew(ctx context.Context, reader *pullerv1.Reader) (*Subscription, error) {
	return c.modify(ctx, reader.Name, func(sub *Subscription, head *catalogv1.Head) error {
		if sub.SessionOf(reader.Part, reader.Session) != reader.Session {
			return nil
		}
		if err := sub.checkReader(reader); err != nil {
			return err
		}
		if head.RenewedFrom == nil {
			head.RenewedFrom = map[uint32]uint64{}
		}
		head.RenewedFrom[reader.Part] = reader.Session
		head.Sessions[reader.Part]++
		return c.admitTakeover(sub)
	})
}

// SessionOf returns the session of the consumer that had session: the same, unless Renew has just replaced it.
func (s *Subscription) SessionOf(part uint32, session uint64) uint64 {
	if session != 0 && s.head.RenewedFrom[part] == session && s.IsCurrent(part, session+1) {
		return session + 1
	}
	return session
}

// IsCurrent reports whether s has that part, and session is its consumer's.
func (s *Subscription) IsCurrent(part uint32, session uint64) bool {
	return int(part) < len(s.Parts) && s.Parts[part].Session == session
}

// Takeover is the first revision with a part's present session that this puller knew of, and when it learned of that.
type Takeover struct {
	Revision int64
	Learned  time.Time
}

// TakeoverOf returns that of a part. Other parts' takeovers, and pauses, do not move it.
func (s *Subscription) TakeoverOf(part uint32) Takeover {
	if int(part) < len(s.takeovers) {
		return s.takeovers[part]
	}
	return Takeover{s.revision, s.Learned}
}

// inheritTakeovers keeps those of an earlier revision whose sessions still stand. Nobody may have seen s yet.
func (s *Subscription) inheritTakeovers(earlier *Subscription) {
	takeovers := make([]Takeover, len(s.Parts))
	for i, part := range s.Parts {
		source := s
		if earlier.ID == s.ID && earlier.Division == s.Division && earlier.IsCurrent(uint32(i), part.Session) {
			source = earlier
		}
		takeovers[i] = source.TakeoverOf(uint32(i))
	}
	s.takeovers = takeovers
}

// OutlastsDivision reports whether a part had better resume from its position of an earlier division than from the acknowledged
// one. The position is exact for the keys that stayed. It says nothing of the others, so those must all be scanned again.
func (s *Subscription) OutlastsDivision(part uint32, edition uint64) bool {
	editions := s.shape.editions
	if int(part) >= len(s.Parts) || !editions.knows(edition) {
		return false
	}
	var moved keys.Set
	for _, edit := range editions.edits {
		switch {
		case edit.edition <= edition:
		case edit.scansMoved:
			moved = moved.Union(edit.clear)
		case edit.divided || edit.reassigns: // A merged edit may stand for a division.
			return false
		}
	}
	return len(s.Parts[part].Ranges.Subtract(moved)) > 0
}
