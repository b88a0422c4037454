package feed

import (
	"cmp"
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
	resolveAfter = 3 * time.Second
	// hiddenLockAfter is how far a shard with no known lock may trail before one is looked for.
	hiddenLockAfter = 30 * time.Second
	// A live transaction is asked after again within these bounds.
	minLivenessCheck, maxLivenessCheck = 250 * time.Millisecond, 5 * time.Second

	// The first try at a shard is brief, since the transaction's primary key may be
	// on a node that has just frozen. Each that times out gets twice as long.
	minResolveTimeout, maxResolveTimeout = 400 * time.Millisecond, 30 * time.Second
	// resolvers is how many transactions are resolved at once, and how many shards of each.
	resolvers = 16
	// reregisterAfter is the least time between registrations behind a lock: five seconds, by a clock that is read ten times a second.
	reregisterAfter = 5500 * time.Millisecond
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
		// The store hides the prewrites of some transactions, but not their hold. A
		// shard that has only just caught up is as far behind, and a slow start has millions.
		if n.heldForLocked(s.resolved) >= hiddenLockAfter && n.heldForLocked(s.liveAt) >= resolveAfter {
			f.blockLocked(s, s.resolved)
		}
		return
	}
	age := n.heldForLocked(startTS)
	if age < regroupAfter {
		return
	}
	apart, liveFor := s.group > groupSlack, tso.Sub(f.Now(), s.liveAt)
	groupFits := apart && tso.Sub(startTS, s.group) < reregisterAfter
	tooSoon := liveFor < regroupAfter || (apart || s.recovered || startTS < s.liveAt) && liveFor < reregisterAfter
	if groupFits || tooSoon {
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

// heldForLocked returns the age of ts. A stream may itself be behind, so it goes
// by the stream's own clock, unless a lock has stopped that.
func (n *node) heldForLocked(ts uint64) time.Duration {
	if age := tso.Sub(n.feed.Now(), ts); age >= resolveAfter && n.pulse.stopped() {
		return age
	}
	return tso.Sub(n.pulse.highTS, ts)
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

// inquiry is the resolver's dealings with one transaction.
type inquiry struct {
	next    time.Time
	timeout time.Duration
}

// resolveLocks clears the locks of dead transactions from the blocked shards.
func (f *Feed) resolveLocks(ctx context.Context) {
	inquiries := make(map[uint64]*inquiry)
	for f.wakeResolver.Wait(ctx) {
		maps.DeleteFunc(inquiries, func(_ uint64, q *inquiry) bool { return time.Since(q.next) > maxLivenessCheck })
		var group errgroup.Group
		group.SetLimit(resolvers)
		for startTS, routes := range f.takeBlocked() {
			q := cmp.Or(inquiries[startTS], &inquiry{timeout: minResolveTimeout})
			if inquiries[startTS] = q; time.Now().After(q.next) {
				group.Go(func() error { f.inquire(ctx, q, startTS, slices.Collect(maps.Values(routes))); return nil })
			}
		}
		_ = group.Wait()
	}
}

func (f *Feed) takeBlocked() map[uint64]map[uint64]source.Route {
	f.mu.Lock()
	defer f.mu.Unlock()
	blocked := f.blocked
	f.blocked = nil
	return blocked
}

// inquire resolves a transaction's locks unless it is alive, which one shard tells.
func (f *Feed) inquire(ctx context.Context, q *inquiry, startTS uint64, routes []source.Route) {
	resolve := func(route source.Route) (time.Duration, error) {
		ctx, cancel := context.WithTimeout(ctx, q.timeout)
		defer cancel()
		return f.store.ResolveLocks(ctx, route, startTS)
	}
	alive, err := resolve(routes[0])
	if alive == 0 && err == nil {
		var group errgroup.Group
		group.SetLimit(resolvers)
		for _, route := range routes[1:] {
			group.Go(func() error { _, err := resolve(route); return err })
		}
		err = group.Wait()
	}
	if err != nil {
		f.logger.Warn("cannot resolve a transaction's locks yet", "transaction", startTS, "error", err)
		q.next, q.timeout = time.Now(), min(2*q.timeout, maxResolveTimeout)
		return
	}
	q.next = time.Now().Add(min(max(alive, minLivenessCheck), maxLivenessCheck))
}
