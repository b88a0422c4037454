package feed

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fairfeed/fairfeed/internal/source"
	"github.com/fairfeed/fairfeed/internal/tso"
	"github.com/fairfeed/fairfeed/internal/wait"
)

const (
	// maxLivenessCheck is the longest until a live transaction is asked after again.
	maxLivenessCheck = 5 * time.Second
	// The first try at a shard is brief, since the transaction's primary key may be
	// on a node that has just frozen. Each that times out gets twice as long.
	minResolveTimeout, maxResolveTimeout = 400 * time.Millisecond, 30 * time.Second
	// These bound the transactions that are resolved at once, and the shards of each.
	maxInquiries, shardsPerInquiry = 64, 16
)

// inquiry is the resolver's dealings with one transaction.
type inquiry struct {
	// open says that a goroutine is at work on it, and owns the other fields.
	open    atomic.Bool
	next    time.Time
	timeout time.Duration
}

// resolveLocks clears the locks of dead transactions from the blocked shards.
// It does not retry: a shard that is still blocked comes again, with a fresh route.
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
					f.inquire(ctx, q, startTS, slices.Collect(maps.Values(routes)))
				}
				return nil
			})
		}
	}
	_ = running.Wait()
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
		group.SetLimit(shardsPerInquiry)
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
	q.next = time.Now().Add(min(alive, maxLivenessCheck))
}
