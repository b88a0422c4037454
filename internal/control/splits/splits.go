// Package splits remembers, in etcd, the keys whose shards have been split or merged.
//
// A key's shard never returns to version 1, unless an unsafe recovery makes a new and empty one in its
// place. With this record a puller can tell, even if it was not following those keys at the time.
package splits

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

const (
	key = "/fairfeed/splits"
	// maxBytes bounds the record. Keys that do not fit are left out, so their loss is noticed only by a puller that follows them.
	maxBytes, rangeOverheadBytes = 16 << 10, 8
	syncInterval                 = time.Second
	// pausePerByte spaces the writes of a large record.
	pausePerByte = time.Millisecond
	callTimeout  = 5 * time.Second
)

// Feed is the puller's side of the record.
type Feed interface {
	// TakeSplit returns the keys that have been routed to a shard past version 1 since the last call.
	TakeSplit() keys.Set
	SetSplit(keys.Set)
	Unfollowed(keys.Set) keys.Set
}

// Record is safe for concurrent use.
type Record struct {
	Etcd *clientv3.Client
	Feed Feed
	// Subscribed returns the keys of all subscriptions, or nil until they are known. No other key is
	// remembered, or a loss that nobody was there to notice would fail a later subscription.
	Subscribed func() *keys.Set

	mu sync.Mutex
	// followed is the keys that the feed has now at a shard past version 1. It has no news of them
	// when they are subscribed anew, or when etcd loses the record, so they are offered at every exchange.
	followed keys.Set
}

// Run exchanges news between the feed and etcd until ctx ends, and once more then.
func (r *Record) Run(ctx context.Context) {
	for pause := time.Duration(0); wait.Sleep(ctx, pause); {
		written, _ := r.Sync(ctx, nil) // What fails is tried again, and others report an outage of etcd.
		pause = syncInterval + time.Duration(written)*pausePerByte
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
		stored, revision, err := r.read(ctx)
		if err != nil {
			return 0, err
		}
		next := stored.Subtract(rebuilt)
		if subscribed := r.Subscribed(); subscribed != nil {
			next = shorten(next.Union(r.followed).Intersect(*subscribed))
		}
		if !slices.Equal(next, stored) {
			if writtenBytes, err = r.write(ctx, next, revision); err != nil {
				return 0, err
			} else if writtenBytes == 0 {
				continue
			}
		}
		r.Feed.SetSplit(next)
		return writtenBytes, nil
	}
}

func (r *Record) read(ctx context.Context) (_ keys.Set, revision int64, _ error) {
	response, err := r.Etcd.Get(ctx, key)
	if err != nil {
		return nil, 0, fmt.Errorf("read %s from etcd: %w", key, err)
	}
	if len(response.Kvs) == 0 {
		return nil, 0, nil
	}
	stored := new(fairfeedv1.Keys)
	if proto.Unmarshal(response.Kvs[0].Value, stored) != nil {
		stored.Reset() // It is learned again.
	}
	return keys.SetFromProto(stored.Ranges), response.Kvs[0].ModRevision, nil
}

// write returns 0 if the record has changed since revision.
func (r *Record) write(ctx context.Context, set keys.Set, revision int64) (bytes int, _ error) {
	value, err := proto.Marshal(&fairfeedv1.Keys{Ranges: set.Proto()})
	if err != nil {
		return 0, err
	}
	response, err := r.Etcd.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision(key), "=", revision)).Then(clientv3.OpPut(key, string(value))).Commit()
	if err != nil || !response.Succeeded {
		return 0, err
	}
	return len(key) + len(value), nil
}

func shorten(set keys.Set) keys.Set {
	size := 0
	for i, r := range set {
		if size += len(r.Start) + len(r.EndBytes()) + rangeOverheadBytes; size > maxBytes {
			return set[:i]
		}
	}
	return set
}
