package feed

import (
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fairfeed/fairfeed/internal/source"
	"github.com/fairfeed/fairfeed/internal/tso"
)

const (
	// regroupAfter is the age at which a transaction's shards stop holding back their group.
	regroupAfter = time.Second
	// resolveAfter is the age at which a transaction may be dead: the store's shortest lock lifetime.
	resolveAfter    = 3 * time.Second
	hiddenLockAfter = 30 * time.Second
	// A live transaction is asked after again within these bounds.
	minLivenessCheck, maxLivenessCheck = time.Second, 5 * time.Second

	resolveTimeout = 30 * time.Second
	resolvers      = 16
	// groupSlack allows for the groups that were skipped because their names were in use.
	groupSlack = 16

	heldByTransaction = "a long transaction holds it"
)

// examineLocksLocked moves a shard that a long transaction holds into a group
// named after that transaction, as the store gives a whole group the minimum of
// its shards. If the transaction is old enough to be dead, it tells the resolver.
func (n *node) examineLocksLocked(s *shard) {
	f, startTS := n.feed, s.oldestLock()
	if startTS == never {
		// The store hides the prewrites of some transactions, but not their hold.
		if tso.Sub(n.pulse.highTS, s.resolved) >= hiddenLockAfter {
			f.blockLocked(s, s.resolved)
		}
		return
	}
	// A stream may itself be behind, so go by its own clock, unless the lock has stopped that.
	age := tso.Sub(f.Now(), startTS)
	if n.pulse.highTS > startTS {
		age = tso.Sub(n.pulse.highTS, startTS)
	} else if age < resolveAfter || !n.pulse.stopped() {
		return
	}
	if age < regroupAfter {
		return
	}
	if s.group > groupSlack && tso.Sub(startTS, s.group) < maxLivenessCheck || tso.Sub(f.Now(), s.liveAt) < regroupAfter {
		if age >= resolveAfter {
			f.blockLocked(s, startTS)
		}
		return
	}
	f.metrics.retries.WithLabelValues("long_transaction").Inc()
	f.interruptLocked(s)
	s.group, s.attempt.cause = max(startTS, s.resolved), heldByTransaction
	f.enqueueLocked(s)
}

func (f *Feed) blockLocked(s *shard, startTS uint64) {
	if f.blocked == nil {
		f.blocked = make(map[uint64]map[uint64]source.Route)
	}
	if f.blocked[startTS] == nil {
		f.blocked[startTS] = make(map[uint64]source.Route)
	}
	f.blocked[startTS][s.route.Shard] = s.route
	f.wakeResolver.Raise()
}

// resolveLocks clears the locks of dead transactions from the blocked shards.
func (f *Feed) resolveLocks(ctx context.Context) {
	aliveUntil := make(map[uint64]time.Time)
	for f.wakeResolver.Wait(ctx) {
		for startTS, until := range aliveUntil {
			if time.Now().After(until) {
				delete(aliveUntil, startTS)
			}
		}
		for startTS, routes := range f.takeBlocked() {
			if _, known := aliveUntil[startTS]; !known {
				aliveUntil[startTS] = time.Now().Add(f.resolveTransaction(ctx, startTS, slices.Collect(maps.Values(routes))))
			}
		}
	}
}

func (f *Feed) takeBlocked() map[uint64]map[uint64]source.Route {
	f.mu.Lock()
	defer f.mu.Unlock()
	blocked := f.blocked
	f.blocked = nil
	return blocked
}

// resolveTransaction returns how long to leave it alone. One shard tells whether it is alive.
func (f *Feed) resolveTransaction(ctx context.Context, startTS uint64, routes []source.Route) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, resolveTimeout)
	defer cancel()
	resolve := func(route source.Route) time.Duration {
		alive, err := f.store.ResolveLocks(ctx, route, startTS)
		if err != nil {
			f.logger.Warn("cannot resolve a shard's locks", "shard", route.Shard, "error", err)
		}
		return alive
	}
	alive := resolve(routes[0])
	if alive == 0 {
		var group errgroup.Group
		group.SetLimit(resolvers)
		for _, route := range routes[1:] {
			group.Go(func() error { resolve(route); return nil })
		}
		_ = group.Wait()
	}
	return min(max(alive, minLivenessCheck), maxLivenessCheck)
}
