package feed

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fairfeed/fairfeed/internal/source"
	"github.com/fairfeed/fairfeed/internal/tso"
)

const (
	// regroupAfter is the age at which a transaction's shards stop holding back their group.
	regroupAfter = time.Second
	// resolveAfter is the age at which a transaction may be dead: the store's shortest lock lifetime.
	resolveAfter = 3 * time.Second
	// A live transaction is asked after again within these bounds.
	minLivenessCheck, maxLivenessCheck = time.Second, 5 * time.Second

	resolveTimeout = 30 * time.Second
	resolvers      = 16
	// groupSlack allows for the groups that were skipped because their names were in use.
	groupSlack = 16
)

// examineLocksLocked moves a shard that a long transaction holds into a group
// named after that transaction, as the store gives a whole group the minimum of
// its shards. It reports whether the transaction is old enough to be dead.
func (f *Feed) examineLocksLocked(s *shard) bool {
	startTS := s.oldestLock()
	if startTS == never {
		return false
	}
	age := tso.Sub(f.Now(), startTS)
	// Old locks prove nothing on a stream that is itself behind.
	stream := f.nodes[s.route.Node].stream
	if age < regroupAfter || tso.Sub(stream.pulse.highTS, startTS) < regroupAfter && age < resolveAfter {
		return false
	}
	if s.group > groupSlack && tso.Sub(startTS, s.group) < maxLivenessCheck {
		return age >= resolveAfter // moved not long ago
	}
	f.metrics.retries.WithLabelValues("long_transaction").Inc()
	f.interruptLocked(s)
	s.group, s.attempt.cause = max(startTS, s.resolved()), "a long transaction holds it"
	f.enqueueLocked(s)
	return false
}

// resolveLocks clears the locks of dead transactions from the blocked shards.
func (f *Feed) resolveLocks(ctx context.Context) {
	aliveUntil := make(map[uint64]time.Time)
	for f.wakeResolver.wait(ctx) {
		for startTS, until := range aliveUntil {
			if time.Now().After(until) {
				delete(aliveUntil, startTS)
			}
		}
		for startTS, routes := range f.takeBlocked() {
			if _, known := aliveUntil[startTS]; !known {
				aliveUntil[startTS] = time.Now().Add(f.resolveTransaction(ctx, startTS, routes))
			}
		}
	}
}

// takeBlocked returns the blocked shards by the transaction that holds them.
func (f *Feed) takeBlocked() map[uint64][]source.Route {
	f.mu.Lock()
	defer f.mu.Unlock()
	blocked := make(map[uint64][]source.Route)
	for _, s := range f.blocked {
		if startTS := s.oldestLock(); s.state == live && startTS != never {
			blocked[startTS] = append(blocked[startTS], s.route)
		}
	}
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
