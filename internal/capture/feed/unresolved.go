package feed

import (
	"context"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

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

// Settle returns the keys of set whose history in the store is final up to ts, or none if anything but open transactions keeps
// a shard from being resolved that far. It has those commit later. That changes nothing in the feed, whose log may yet lack some changes.
func (f *Feed) Settle(ctx context.Context, set keys.Set, ts uint64) keys.Set {
	routes, onlyLocks := f.heldByLocks(set, ts)
	if !onlyLocks {
		return nil
	}
	var unyielding []keys.Range
	for _, route := range routes {
		if !f.resolver.Push(ctx, route, ts) {
			unyielding = append(unyielding, route.Range)
		}
	}
	return set.Subtract(keys.NewSet(unyielding...))
}

// heldByLocks returns the shards of set that are not resolved up to ts, if each is in a transaction's group or has caught up behind a lock.
func (f *Feed) heldByLocks(set keys.Set, ts uint64) (routes []tikv.Route, onlyLocks bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if ts > f.Now() || len(f.unfollowedLocked(set)) > 0 {
		return nil, false
	}
	for _, s := range f.table.Find(set, nil) {
		if s.Published() >= ts {
			continue
		}
		if s.State() < live || s.caughtUpTS <= s.Published() && (s.State() != live || s.group == sharedGroup) {
			return nil, false
		}
		routes = append(routes, s.route)
	}
	return routes, true
}
