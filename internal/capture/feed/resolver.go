package feed

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/schedule/queue"
	"github.com/fairfeed/fairfeed/internal/schedule/slots"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// maxResolving bounds the transactions that are resolved at once, and the shards of each.
const maxResolving = 32

// lockTimeout starts short, since a transaction's primary key may be on a frozen node that is just failing over.
var lockTimeout = wait.Backoff{First: 250 * time.Millisecond, Max: 30 * time.Second}

// blocker is a transaction that holds shards back.
type blocker struct {
	// busy says that a goroutine is resolving it, and owns the other fields.
	busy atomic.Bool
	// next is when to ask after it again.
	next     time.Time
	failures int
}

// resolveLocks clears the locks of dead transactions from the blocked shards.
// It does not retry: a shard that is still blocked comes again, with a fresh route.
func (f *Feed) resolveLocks(ctx context.Context) {
	var running errgroup.Group
	running.SetLimit(maxResolving)
	blockers := make(map[uint64]*blocker)
	for f.wakeResolver.Wait(ctx) {
		maps.DeleteFunc(blockers, func(_ uint64, b *blocker) bool { return !b.busy.Load() && time.Since(b.next) > resolveAfter })
		for startTS, routes := range f.takeBlocked(blockers) {
			b := blockers[startTS]
			if b == nil {
				b = new(blocker)
				blockers[startTS] = b
			}
			if time.Until(b.next) > 0 {
				continue
			}
			b.busy.Store(true)
			running.Go(func() error {
				defer f.wakeResolver.Raise()
				defer b.busy.Store(false)
				alive, err := f.resolveTransaction(ctx, startTS, slices.Collect(maps.Values(routes)), lockTimeout.Delay(b.failures+1))
				b.next = time.Now().Add(min(alive, resolveAfter))
				if err != nil && ctx.Err() == nil {
					b.failures++
					f.logger.Warn("cannot resolve a transaction's locks yet", "transaction", startTS, "error", err)
				}
				return nil
			})
		}
	}
	_ = running.Wait()
}

// takeBlocked leaves the shards of busy blockers for their next turn.
func (f *Feed) takeBlocked(blockers map[uint64]*blocker) map[uint64]map[uint64]tikv.Route {
	f.mu.Lock()
	defer f.mu.Unlock()
	taken := make(map[uint64]map[uint64]tikv.Route)
	for startTS, routes := range f.blocked {
		if b := blockers[startTS]; b == nil || !b.busy.Load() {
			taken[startTS] = routes
			delete(f.blocked, startTS)
		}
	}
	return taken
}

// resolveTransaction asks one shard whether the transaction is alive, and clears the others if not.
func (f *Feed) resolveTransaction(ctx context.Context, startTS uint64, routes []tikv.Route, timeout time.Duration) (alive time.Duration, _ error) {
	alive, err := f.clearShard(ctx, routes[0], startTS, timeout)
	if err != nil || alive > 0 {
		return alive, err
	}
	var group errgroup.Group
	group.SetLimit(maxResolving)
	for _, route := range routes[1:] {
		group.Go(func() error { _, err := f.clearShard(ctx, route, startTS, timeout); return err })
	}
	return 0, group.Wait()
}

// clearShard resolves a shard's locks at or below startTS, and stops if it finds the transaction alive.
func (f *Feed) clearShard(ctx context.Context, route tikv.Route, startTS uint64, timeout time.Duration) (alive time.Duration, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for err == nil && alive == 0 && !route.Range.Empty() {
		var locks []*tikv.Lock
		locks, route.Range, err = f.scanLocks(ctx, route, startTS)
		if len(locks) > 0 {
			alive, err = f.store.ClearLocks(ctx, locks, startTS)
		}
	}
	return alive, err
}

// scanLocks waits for a slot, like every read of a shard.
func (f *Feed) scanLocks(ctx context.Context, route tikv.Route, ts uint64) (locks []*tikv.Lock, rest keys.Range, _ error) {
	ticket, err := f.slots.Acquire(ctx, slots.Task{Node: route.Node, Class: queue.Recovery, Owner: heldShards})
	if err != nil {
		return nil, rest, err
	}
	defer ticket.Release()
	return f.store.ScanLocks(ctx, route, ts)
}
