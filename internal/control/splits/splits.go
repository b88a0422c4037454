// Package splits remembers, in etcd, the keys whose shards have been split or merged.
//
// A key's shard never returns to version 1, unless an unsafe recovery makes a new and empty one in its
// place. With this record a puller can tell, even if it was not following those keys at the time.
package splits

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

const (
	syncInterval = time.Second
	// pausePerByte spaces the writes of a large record.
	pausePerByte = time.Millisecond
	// pausePerRange keeps the exchanges of a record of very many tables to a few hundredths of a core.
	pausePerRange = 5 * time.Microsecond
	callTimeout   = 5 * time.Second
)

// Feed is the puller's side of the record.
type Feed interface {
	// TakeSplit returns the keys that have been routed to a shard past version 1 since the last call.
	TakeSplit() keys.Set
	SetSplit(keys.Set)
	Unfollowed(keys.Set) keys.Set
}

// Store is tikv.Store.
type Store interface {
	Lookup(ctx context.Context, set keys.Set, limit int) (routes []tikv.Route, rest keys.Set, _ error)
}

// Record is safe for concurrent use.
type Record struct {
	Etcd  *clientv3.Client
	Feed  Feed
	Store Store
	// Subscribed returns the keys of all subscriptions, or nil until they are known. No other key is
	// remembered, or a loss that nobody was there to notice would fail a later subscription.
	Subscribed func() *keys.Set

	known atomic.Pointer[keys.Set]

	mu sync.Mutex
	// followed is the keys that the feed has now at a shard past version 1. It has no news of them
	// when they are subscribed anew, or when etcd loses the record, so they are offered at every exchange.
	followed keys.Set
	pages    pages
}

// Known returns the record as of the last exchange.
func (r *Record) Known() keys.Set { return *cmp.Or(r.known.Load(), new(keys.Set)) }

// Unsplit asks the store for the shards at version 1 that overlap set.
func (r *Record) Unsplit(ctx context.Context, set keys.Set) (keys.Set, error) {
	var unsplit []keys.Range
	for len(set) > 0 {
		call, cancel := context.WithTimeout(ctx, callTimeout)
		routes, rest, err := r.Store.Lookup(call, set, tikv.MaxLookup)
		if cancel(); err != nil {
			return nil, err
		}
		for _, route := range routes {
			if route.Version <= 1 {
				unsplit = append(unsplit, route.Range)
			}
		}
		set = rest
	}
	return keys.NewSet(unsplit...), nil
}

// Run exchanges news between the feed and etcd until ctx ends, and once more then.
func (r *Record) Run(ctx context.Context) {
	for pause := time.Duration(0); wait.Sleep(ctx, pause); {
		written, _ := r.Sync(ctx, nil) // What fails is tried again, and others report an outage of etcd.
		pause = syncInterval + time.Duration(min(written, pageBytes))*pausePerByte + time.Duration(len(r.Known()))*pausePerRange
	}
	last, cancel := context.WithTimeout(context.WithoutCancel(ctx), syncInterval)
	defer cancel()
	_, _ = r.Sync(last, nil)
}

// Sync stores the feed's news, forgets the keys of shards that are known to be rebuilt, and gives the feed the result.
func (r *Record) Sync(ctx context.Context, rebuilt keys.Set) (writtenBytes int, _ error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	r.followed = r.followed.Union(r.Feed.TakeSplit()).Subtract(rebuilt)
	r.followed = r.followed.Subtract(r.Feed.Unfollowed(r.followed))
	for {
		if err := r.pages.read(ctx, r.Etcd); err != nil {
			return writtenBytes, err
		}
		next := r.pages.keys().Subtract(rebuilt)
		if subscribed := r.Subscribed(); subscribed != nil {
			next = next.Union(r.followed).Intersect(*subscribed)
		}
		written, err := r.pages.write(ctx, r.Etcd, next)
		if writtenBytes += written; errors.Is(err, errOvertaken) {
			continue
		}
		if err == nil {
			r.Feed.SetSplit(next)
			r.known.Store(&next)
		}
		return writtenBytes, err
	}
}
