package feed

import "github.com/fairfeed/fairfeed/internal/model/keys"

// Unresolved returns the keys of set that the store has not resolved past ts, or that are not followed.
func (f *Feed) Unresolved(set keys.Set, ts uint64) keys.Set {
	f.mu.Lock()
	spans := f.unfollowedLocked(set)
	if f.table.LowestResolved(set) <= ts {
		for _, s := range f.table.Find(set, nil) {
			if s.Published() <= ts {
				spans = append(spans, s.Span())
			}
		}
	}
	f.mu.Unlock()
	return set.Intersect(keys.NewSet(spans...))
}
