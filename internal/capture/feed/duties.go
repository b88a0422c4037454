package feed

import (
	"time"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// inheritFor is long enough to look up the shards of a puller that has failed.
const inheritFor = 30 * time.Second

// duties is what the layout asks of this puller. It never changes.
type duties struct {
	// unread is the keys that another puller owns, and that no stream reads here.
	unread keys.Set
	// awaited is the keys that are being handed over to this one.
	awaited keys.Set
	// inherited is the keys that came from another puller with no hand-over, up to inheritFor before inheritedUntil.
	inherited      keys.Set
	inheritedUntil time.Time
}

// SetDuties says which keys this puller owns, and which it is to take over. Until the first call it owns all.
func (f *Feed) SetDuties(owned, awaited keys.Set) {
	f.mu.Lock()
	changed := f.setDutiesLocked(duties{unread: f.unwatchedLocked(keys.Set{keys.Everything}.Subtract(owned)), awaited: awaited})
	f.mu.Unlock()
	f.reclassify(changed, nil)
}

func (f *Feed) setDutiesLocked(next duties) (changed keys.Set) {
	old, now := f.duties.Load(), time.Now()
	if now.Before(old.inheritedUntil) {
		next.inherited, next.inheritedUntil = old.inherited, old.inheritedUntil
	}
	if gained := old.unread.Subtract(next.unread).Subtract(old.awaited); len(gained) > 0 {
		next.inherited, next.inheritedUntil = next.inherited.Union(gained), now.Add(inheritFor)
	}
	f.duties.Store(&next)
	return inOnlyOne(old.unread, next.unread).Union(inOnlyOne(old.awaited, next.awaited))
}

func (f *Feed) unread(s *shard) bool { return s.within(f.duties.Load().unread) }

func (s *shard) within(set keys.Set) bool {
	rest := set.From(s.Span().Start)
	return len(rest) > 0 && rest[0].Intersect(s.Span()) == s.Span()
}
