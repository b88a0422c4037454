package feed

import (
	"context"

	"github.com/fairfeed/fairfeed/internal/capture/locks"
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

// Settle has the open transactions that keep shards of set from being resolved up to ts commit later. If there are any, it returns the keys
// whose history in the store is then final up to ts. That changes nothing in the feed, whose log may yet lack some changes.
func (f *Feed) Settle(ctx context.Context, set keys.Set, ts uint64) keys.Set {
	routes, unsettled := f.heldByLocks(set, ts)
	if len(routes) == 0 {
		return nil
	}
	heldKeys := 0
	for _, route := range routes {
		held := f.resolver.Push(ctx, route, ts)
		if heldKeys += len(held); heldKeys > locks.MaxHeldKeys {
			held = keys.NewSet(held.Span())
		}
		unsettled = append(unsettled, held...)
	}
	return set.Subtract(keys.NewSet(unsettled...))
}

// heldByLocks returns the shards of set that are not resolved up to ts, and are in a transaction's group or have caught up
// behind a lock. others is the keys that are not resolved that far for any other reason.
func (f *Feed) heldByLocks(set keys.Set, ts uint64) (routes []tikv.Route, others []keys.Range) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if ts > f.Now() {
		return nil, set
	}
	others = f.unfollowedLocked(set)
	for _, s := range f.table.Find(set, nil) {
		switch {
		case s.Published() >= ts:
		case s.State() < live || s.caughtUpTS <= s.Published() && (s.State() != live || s.group == sharedGroup):
			others = append(others, s.Span())
		default:
			routes = append(routes, s.route)
		}
	}
	return routes, others
}
