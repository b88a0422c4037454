package feed

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

const (
	// maxLivenessCheck is the longest until a live transaction is asked after again.
	maxLivenessCheck = 5 * time.Second
	// The first briefTries are brief and follow each other at once, since the transaction's primary key
	// may be on a frozen node that is just failing over. Each that fails after those gets twice as long.
	briefTries                           = 4
	minResolveTimeout, maxResolveTimeout = 250 * time.Millisecond, 30 * time.Second
	// These bound the transactions that are resolved at once, and the shards of each.
	maxInquiries, shardsPerInquiry = 64, 16
)

// inquiry is the resolver's dealings with one transaction.
type inquiry struct {
	// open says that a goroutine is at work on it, and owns the other fields.
	open    atomic.Bool
	next    time.Time
	timeout time.Duration
	// failures counts its tries that have failed.
	failures int
}

// resolveLocks clears the locks of dead transactions from the blocked shards.
// It hardly retries: a shard that is still blocked comes again, with a fresh route.
func (f *Feed) resolveLocks(ctx context.Context) {
	var running errgroup.Group
	running.SetLimit(maxInquiries)
	inquiries := make(map[uint64]*inquiry)
	for f.wakeResolver.Wait(ctx) {
		maps.DeleteFunc(inquiries, func(_ uint64, q *inquiry) bool { return !q.open.Load() && time.Since(q.next) > maxLivenessCheck })
		for startTS, routes := range f.takeBlocked() {
			q := inquiries[startTS]
			if q == nil {
				untilExpiry := min(max(resolveAfter-tso.Sub(f.Now(), startTS), 0), resolverNotice)
				q = &inquiry{next: time.Now().Add(untilExpiry), timeout: minResolveTimeout}
				inquiries[startTS] = q
			}
			if q.open.Load() || time.Until(q.next) > resolverNotice {
				continue
			}
			q.open.Store(true)
			running.Go(func() error {
				defer q.open.Store(false)
				if wait.Sleep(ctx, time.Until(q.next)) {
					if err := q.inquire(ctx, f.store.ResolveLocks, startTS, slices.Collect(maps.Values(routes))); err != nil {
						f.logger.Warn("cannot resolve a transaction's locks yet", "transaction", startTS, "error", err)
					}
				}
				return nil
			})
		}
	}
	_ = running.Wait()
}

func (f *Feed) takeBlocked() map[uint64]map[uint64]tikv.Route {
	f.mu.Lock()
	defer f.mu.Unlock()
	blocked := f.blocked
	f.blocked = nil
	return blocked
}

// resolveFunc is tikv.Store.ResolveLocks.
type resolveFunc func(ctx context.Context, route tikv.Route, startTS uint64) (alive time.Duration, _ error)

// inquire resolves a transaction's locks unless it is alive, and decides when to ask again.
func (q *inquiry) inquire(ctx context.Context, resolve resolveFunc, startTS uint64, routes []tikv.Route) error {
	for {
		began := time.Now()
		alive, err := q.try(ctx, resolve, startTS, routes)
		if q.next = time.Now().Add(min(alive, maxLivenessCheck)); err == nil {
			return nil
		}
		if q.failures++; q.failures >= briefTries {
			q.timeout = min(2*q.timeout, maxResolveTimeout)
			return err
		}
		if time.Since(began) < q.timeout { // it was refused, and would be again
			return err
		}
	}
}

// try asks one shard whether the transaction is alive, and clears the others if not.
func (q *inquiry) try(ctx context.Context, resolve resolveFunc, startTS uint64, routes []tikv.Route) (alive time.Duration, _ error) {
	resolveIn := func(route tikv.Route) (time.Duration, error) {
		ctx, cancel := context.WithTimeout(ctx, q.timeout)
		defer cancel()
		return resolve(ctx, route, startTS)
	}
	alive, err := resolveIn(routes[0])
	if err != nil {
		return 0, err
	}
	if alive > 0 {
		return alive, nil
	}
	var group errgroup.Group
	group.SetLimit(shardsPerInquiry)
	for _, route := range routes[1:] {
		group.Go(func() error { _, err := resolveIn(route); return err })
	}
	return 0, group.Wait()
}
