// Package locks clears the locks of dead transactions. The store's feed never does,
// and until someone has, they hold their shards' resolved timestamps.
package locks

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/schedule/queue"
	"github.com/fairfeed/fairfeed/internal/schedule/slots"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

const (
	// Lifetime is the store's shortest for a lock, and so the age at which its transaction may be dead.
	Lifetime = 3 * time.Second
	// maxResolving bounds the transactions that are resolved at once, and the shards of each.
	maxResolving = 32
	// MaxHeldKeys is how many locked keys are worth telling apart, since each is a step in a stream's progress. No async commit has more.
	MaxHeldKeys = 256
)

// Timeout is for a scan for locks, by the number of the try. It starts short, since the node may be frozen and just failing over.
var Timeout = wait.Backoff{First: 250 * time.Millisecond, Max: 30 * time.Second}

// Store is the part of tikv.Store that a Resolver uses.
type Store interface {
	Lookup(ctx context.Context, set keys.Set, limit int) (routes []tikv.Route, rest keys.Set, _ error)
	ScanLocks(ctx context.Context, route tikv.Route, ts uint64) (locks []*tikv.Lock, rest keys.Range, _ error)
	ClearLocks(ctx context.Context, locks []*tikv.Lock, ts uint64) (alive time.Duration, _ error)
	PushLocks(ctx context.Context, locks []*tikv.Lock, ts uint64) (unpushed []*tikv.Lock, _ error)
}

// Config connects a Resolver to its surroundings.
type Config struct {
	Store Store
	Slots *slots.Broker
	// Owner is whom its scans take turns for at the scheduler.
	Owner uint64
	// NoLocks, if set, is told of each reported shard that has no lock at or below startTS.
	NoLocks func(route tikv.Route, startTS uint64)
	Logger  *slog.Logger
}

// Resolver does not retry: a shard that is still blocked is reported again, with the feed's latest route. It is safe for concurrent use.
type Resolver struct {
	config Config
	wake   wait.Signal

	mu           sync.Mutex
	transactions map[uint64]*transaction // by start timestamp
}

type transaction struct {
	// blocked is the shards that have been reported since its last try began.
	blocked map[uint64]tikv.Route
	busy    bool
	// aliveUntil is when its locks could expire at the soonest. Reports before then are ignored.
	aliveUntil time.Time
	failures   int
}

// NewResolver returns a resolver that starts nothing before Run.
func NewResolver(config Config) *Resolver {
	return &Resolver{config: config, wake: wait.NewSignal(), transactions: make(map[uint64]*transaction)}
}

// Report says that locks at or below startTS have held route's shard for long. It never blocks.
func (r *Resolver) Report(route tikv.Route, startTS uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	t := r.transactions[startTS]
	if t == nil {
		t = &transaction{blocked: make(map[uint64]tikv.Route)}
		r.transactions[startTS] = t
	}
	if time.Until(t.aliveUntil) <= 0 {
		t.blocked[route.Name()] = route
		r.wake.Raise()
	}
}

// Run works until ctx ends.
func (r *Resolver) Run(ctx context.Context) {
	var running errgroup.Group
	running.SetLimit(maxResolving)
	for r.wake.Wait(ctx) {
		for _, try := range r.takeTries(ctx) {
			running.Go(func() error { try(); return nil })
		}
	}
	_ = running.Wait()
}

// takeTries returns one for each reported transaction that has none under way, and forgets those that are no longer reported.
func (r *Resolver) takeTries(ctx context.Context) (tries []func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for startTS, t := range r.transactions {
		switch {
		case t.busy:
		case len(t.blocked) > 0:
			routes, timeout := slices.Collect(maps.Values(t.blocked)), Timeout.Delay(t.failures+1)
			t.busy, t.blocked = true, make(map[uint64]tikv.Route)
			tries = append(tries, func() {
				alive, err := r.resolve(ctx, startTS, routes, timeout)
				if err != nil && ctx.Err() == nil {
					r.config.Logger.Warn("cannot resolve a transaction's locks yet", "transaction", startTS, "error", err)
				}
				r.finish(t, alive, err)
			})
		case time.Since(t.aliveUntil) > Lifetime:
			delete(r.transactions, startTS)
		}
	}
	return tries
}

func (r *Resolver) finish(t *transaction, alive time.Duration, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	t.busy, t.aliveUntil = false, time.Now().Add(min(alive, Lifetime))
	if err != nil {
		t.failures++
	}
	if alive > 0 {
		clear(t.blocked)
	}
	r.wake.Raise()
}

// resolve asks one shard whether the transaction is alive, and clears the others if not.
func (r *Resolver) resolve(ctx context.Context, startTS uint64, routes []tikv.Route, timeout time.Duration) (alive time.Duration, _ error) {
	alive, err := r.clearShard(ctx, routes[0], startTS, timeout)
	if err != nil || alive > 0 {
		return alive, err
	}
	var group errgroup.Group
	group.SetLimit(maxResolving)
	for _, route := range routes[1:] {
		group.Go(func() error { _, err := r.clearShard(ctx, route, startTS, timeout); return err })
	}
	return 0, group.Wait()
}

// clearShard resolves a shard's locks at or below startTS, and stops if it finds the transaction alive.
func (r *Resolver) clearShard(ctx context.Context, route tikv.Route, startTS uint64, timeout time.Duration) (alive time.Duration, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	whole, found := route, false
	for err == nil && alive == 0 && !route.Range.Empty() {
		var locks []*tikv.Lock
		locks, err = r.nextLocks(ctx, &route, startTS)
		if len(locks) > 0 {
			found = true
			alive, err = r.config.Store.ClearLocks(ctx, locks, startTS)
		}
	}
	if err == nil && !found && r.config.NoLocks != nil {
		r.config.NoLocks(whole, startTS)
	}
	return alive, err
}

// Push has the transactions that are open in a shard commit above ts, which the placement server must have passed.
// The shard's history is then final up to there, but for the keys that it returns.
func (r *Resolver) Push(ctx context.Context, route tikv.Route, ts uint64) (held keys.Set) {
	whole := keys.Set{route.Range}
	for !route.Range.Empty() {
		limited, cancel := context.WithTimeout(ctx, Lifetime)
		locks, err := r.nextLocks(limited, &route, ts)
		if len(locks) > 0 {
			locks, err = r.config.Store.PushLocks(limited, locks, ts)
		}
		cancel()
		if err != nil {
			return whole
		}
		for _, l := range locks {
			held = append(held, keys.Range{Start: string(l.Key), End: keys.Next(string(l.Key))})
		}
		if held = keys.NewSet(held...); len(held) > MaxHeldKeys {
			held = keys.Set{held.Span()}
		}
	}
	return held
}

// nextLocks returns the first of route's locks at or below ts, and takes their keys off its range.
func (r *Resolver) nextLocks(ctx context.Context, route *tikv.Route, ts uint64) ([]*tikv.Lock, error) {
	locks, rest, err := r.scan(ctx, *route, ts)
	if r.renewPeer(ctx, route, err) {
		locks, rest, err = r.scan(ctx, *route, ts)
	}
	route.Range = rest
	return locks, err
}

// renewPeer reports whether err came of a peer that has left its node and returned under another id, and mends route if so.
// A registration names no peer, so the feed never learns of that.
func (r *Resolver) renewPeer(ctx context.Context, route *tikv.Route, err error) bool {
	if refusal, ok := errors.AsType[*tikv.ShardError](err); !ok || refusal.Reason != tikv.PeerMismatch {
		return false
	}
	routes, _, err := r.config.Store.Lookup(ctx, keys.Set{route.Range}, 1)
	if err != nil || len(routes) == 0 || routes[0].Shard != route.Shard || routes[0].Node != route.Node || routes[0].Peer == route.Peer {
		return false
	}
	route.Peer = routes[0].Peer
	return true
}

// scan waits for a slot, like every read of a shard.
func (r *Resolver) scan(ctx context.Context, route tikv.Route, ts uint64) (locks []*tikv.Lock, rest keys.Range, _ error) {
	ticket, err := r.config.Slots.Acquire(ctx, slots.Task{Node: route.Node, Class: queue.Recovery, Owner: r.config.Owner})
	if err != nil {
		return nil, rest, err
	}
	defer ticket.Release()
	return r.config.Store.ScanLocks(ctx, route, ts)
}
