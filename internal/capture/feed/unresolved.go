package feed

import (
	"context"
	"slices"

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

// Settle reports whether the store's history of set is final up to ts. Where only open transactions keep a shard
// from being resolved that far, it has them commit later. That changes nothing in the feed, whose log may yet lack some changes.
func (f *Feed) Settle(ctx context.Context, set keys.Set, ts uint64) bool {
	routes, onlyLocks := f.heldByLocks(set, ts)
	return onlyLocks && !slices.ContainsFunc(routes, func(route tikv.Route) bool { return !f.resolver.Push(ctx, route, ts) })
}

// heldByLocks returns the shards of set that are not resolved up to ts, if each has caught up behind a lock.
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
		if s.State() < live || s.caughtUpTS <= s.Published() {
			return nil, false
		}
		routes = append(routes, s.route)
	}
	return routes, true
}
