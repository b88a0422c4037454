package feed

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/capture/locks"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// maxLossChecks is how many outdated routes are asked about at once.
const maxLossChecks = 8

// SetOldShards says that no shard up to that id is a loss. It comes before Run.
func (f *Feed) SetOldShards(lastID uint64) { f.lastOldShard = lastID }

// isNewlyRebuiltLocked reports whether an unsafe recovery has made a shard, and Config.Lost has yet to be told.
// Nothing else makes one at version 1, but for a store's first.
func (f *Feed) isNewlyRebuiltLocked(route tikv.Route) bool {
	return route.Version == 1 && route.Shard > f.lastOldShard && !f.rebuilt[route.Shard]
}

// suspectLossLocked is called when a look-up gives s an older route than its keys have had. Usually the placement server
// is only behind, so the route goes to detectLoss only if that lasts. But a rebuilt shard goes at once:
// it is empty, so the store may soon merge it away, and no sign of the loss is left then.
func (f *Feed) suspectLossLocked(s *shard, route tikv.Route) {
	if _, known := f.suspects[route]; known || s.State() != lookingUp {
		return
	}
	if f.isNewlyRebuiltLocked(route) || time.Since(s.attempt.began) > flapWindow {
		f.suspects[route] = false
		f.wakeDetector.Raise()
	}
}

// detectLoss asks the nodes about outdated routes. A key's version never falls, so if a leader
// serves such a route, an unsafe recovery has put a new or an older shard in place of a lost one.
// One recovery replaces many, so no question waits for the failing of another's subscriptions.
func (f *Feed) detectLoss(ctx context.Context) {
	var (
		checks  sync.WaitGroup
		failing = semaphore.NewWeighted(1)
		asking  = semaphore.NewWeighted(maxLossChecks)
	)
	defer checks.Wait()
	for f.wakeDetector.Wait(ctx) {
		for _, route := range f.takeSuspects() {
			if asking.Acquire(ctx, 1) != nil {
				return
			}
			checks.Go(func() {
				limited, cancel := context.WithTimeout(ctx, locks.Lifetime)
				_, _, err := f.store.ScanLocks(limited, route, 0)
				cancel()
				asking.Release(1)
				if err != nil {
					wait.Sleep(ctx, retryBackoff.Max)
				} else if failing.Acquire(ctx, 1) == nil {
					f.startOver(ctx, route)
					failing.Release(1)
				}
				f.mu.Lock()
				defer f.mu.Unlock()
				delete(f.suspects, route)
			})
		}
	}
}

func (f *Feed) takeSuspects() (routes []tikv.Route) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for route, begun := range f.suspects {
		if !begun {
			f.suspects[route], routes = true, append(routes, route)
		}
	}
	return routes
}

// startOver fails the subscriptions of route's keys, which ends their streams, and only then lets those keys advance again.
func (f *Feed) startOver(ctx context.Context, route tikv.Route) {
	now := f.Now()
	for failures := 1; f.lost(ctx, route, now) != nil; failures++ {
		if !retryBackoff.Sleep(ctx, failures) {
			return
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.rebuilt[route.Shard] = true
	for _, s := range f.table.Find(keys.Set{route.Range}, nil) {
		if s.State() < queued && s.route.Version > route.Version {
			s.route = tikv.Route{Range: s.Span()}
			if s.State() != unfollowed {
				f.interruptLocked(s)
				f.backOffLocked(s, time.Now())
			}
		}
	}
}
