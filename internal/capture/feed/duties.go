package feed

import "github.com/fairfeed/fairfeed/internal/model/keys"

// duties is what the layout asks of this puller. It never changes.
type duties struct {
	// unread is the keys that another puller owns, and that no stream reads here.
	unread keys.Set
	// awaited is the keys that are being handed over to this one.
	awaited keys.Set
}

// SetDuties says which keys this puller owns, and which it is to take over. Until the first call it owns all.
func (f *Feed) SetDuties(owned, awaited keys.Set) {
	f.mu.Lock()
	changed := f.setDutiesLocked(duties{unread: f.unwatchedLocked(keys.Set{keys.Everything}.Subtract(owned)), awaited: awaited})
	f.mu.Unlock()
	f.reclassify(changed, nil)
}

func (f *Feed) setDutiesLocked(next duties) (changed keys.Set) {
	old := f.duties.Swap(&next)
	return inOnlyOne(old.unread, next.unread).Union(inOnlyOne(old.awaited, next.awaited))
}

func (f *Feed) unread(s *shard) bool { return s.within(f.duties.Load().unread) }

func (s *shard) within(set keys.Set) bool {
	rest := set.From(s.Span().Start)
	return len(rest) > 0 && rest[0].Intersect(s.Span()) == s.Span()
}
