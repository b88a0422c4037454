package catalog

import (
	"cmp"
	"context"
	"errors"
	"path"
	"slices"
	"strconv"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

const (
	// A round makes at most roundCalls of each kind of call: moving or renewing
	// a hold, releasing one, and changing a failure.
	roundInterval = time.Second
	roundCalls    = 200
	concurrency   = 16

	// moveInterval is how often a hold follows an advancing position.
	moveInterval = 5 * time.Second
	// renewInterval is how often every hold is written again regardless: holds
	// cannot be read back, and a late writer may have changed one.
	renewInterval = time.Minute
	// retireGrace is how long after its end a hold is released once more, in
	// case a write to it was still on its way.
	retireGrace = time.Minute
)

// keeper reconciles the store's GC holds with the catalog. It tells time by the store's clock.
type keeper struct {
	*Catalog
	// written is the holds that this puller has set or tried to, by accept timestamp.
	written map[uint64]writtenHold
}

func newKeeper(c *Catalog) *keeper { return &keeper{c, map[uint64]writtenHold{}} }

type writtenHold struct {
	name string
	// advanceTS is that of the position held, and at the time of the write. Both
	// are 0 until a write is known to have worked.
	advanceTS, at uint64
}

// RunHolds keeps every subscription's GC hold and failure up to date whenever
// leading reports true. Two leaders at once do no harm. It returns nil when ctx ends.
func (c *Catalog) RunHolds(ctx context.Context, leading func() bool) error {
	k := newKeeper(c)
	failing := false
	for wait.Sleep(ctx, min(roundInterval, max(c.holdTTL/8, roundInterval/10))) {
		err := k.round(ctx, leading())
		if err != nil && !failing && ctx.Err() == nil {
			c.logger.Warn("cannot maintain GC holds; retrying", "error", err)
		}
		failing = err != nil
	}
	return nil
}

func (k *keeper) round(ctx context.Context, leading bool) error {
	if err := k.releaseOrphans(ctx); err != nil {
		return err
	}
	if !leading {
		for acceptTS, hold := range k.written {
			k.written[acceptTS] = writtenHold{name: hold.name} // Another leader may overwrite it.
		}
		return nil
	}
	now, err := k.now(ctx)
	if err != nil {
		return err
	}
	safepoint, err := k.safepoint(ctx)
	if err != nil {
		return err
	}
	var (
		due       []renewal
		misjudged []*entry
	)
	entries := k.snapshot()
	for i := range entries {
		e := &entries[i]
		if e.misjudged(safepoint) {
			misjudged = append(misjudged, e)
		}
		if last := k.written[e.sub.head.AcceptTs]; e.progress.Slowest().TS >= safepoint && k.isDue(e.progress, last, now) {
			due = append(due, renewal{e, last.at})
		}
	}
	return errors.Join(k.renew(ctx, due, now), k.reviewAll(ctx, misjudged), k.sweep(ctx, now))
}

// releaseOrphans releases the holds that this puller may have written after
// their release. It runs on a former leader too: that is who wakes up late.
func (k *keeper) releaseOrphans(ctx context.Context) error {
	var orphans []uint64
	for acceptTS, hold := range k.written {
		if sub := k.lookup(hold.name); len(orphans) < roundCalls && (sub == nil || sub.head.AcceptTs != acceptTS) {
			orphans = append(orphans, acceptTS)
		}
	}
	if err := forEach(ctx, orphans, k.release); err != nil {
		return err
	}
	for _, acceptTS := range orphans {
		delete(k.written, acceptTS)
	}
	return nil
}

func (k *keeper) isDue(progress Progress, last writtenHold, now uint64) bool {
	if !k.HoldExpiry(progress).After(tso.Time(now)) {
		return false // The store ends the hold by itself.
	}
	interval := renewInterval
	if last.advanceTS != progress.Slowest().advanceTS {
		interval = moveInterval
	}
	return tso.Sub(now, last.at) >= min(interval, k.holdTTL/4)
}

// renewal is a hold that is due, with the time of its last write.
type renewal struct {
	*entry
	at uint64
}

// renew writes the holds that have waited longest.
func (k *keeper) renew(ctx context.Context, due []renewal, now uint64) error {
	slices.SortFunc(due, func(a, b renewal) int { return cmp.Compare(a.at, b.at) })
	var mu sync.Mutex
	return forEach(ctx, due[:min(len(due), roundCalls)], func(ctx context.Context, r renewal) error {
		acceptTS, slowest := r.sub.head.AcceptTs, r.progress.Slowest()
		lowest, err := k.setHold(ctx, acceptTS, slowest.TS, k.HoldExpiry(r.progress).Sub(tso.Time(now)))
		mu.Lock()
		defer mu.Unlock()
		if err != nil {
			k.written[acceptTS] = writtenHold{name: r.sub.Name} // It may have been written all the same.
			return err
		}
		if lowest > slowest.TS && k.written[acceptTS].advanceTS != slowest.advanceTS {
			k.logger.Warn("the store refused a GC hold: its history is about to go",
				"subscription", r.sub.Name, "position", slowest.TS, "oldest_usable", lowest)
		}
		k.written[acceptTS] = writtenHold{r.sub.Name, slowest.advanceTS, now}
		return nil
	})
}

func (k *keeper) reviewAll(ctx context.Context, misjudged []*entry) error {
	return forEach(ctx, misjudged[:min(len(misjudged), roundCalls)], func(ctx context.Context, e *entry) error {
		if err := k.review(ctx, e.sub.Name); status.Code(err) != codes.NotFound {
			return err
		}
		return nil
	})
}

// sweep finishes what deletes, seeks and dead pullers left behind.
func (k *keeper) sweep(ctx context.Context, now uint64) error {
	return errors.Join(
		k.sweepMarkers(ctx, retiredPrefix, tso.Add(now, -retireGrace), func(ctx context.Context, key string, acceptTS uint64) error {
			if err := k.release(ctx, acceptTS); err != nil {
				return err
			}
			_, err := k.commit(ctx, nil, clientv3.OpDelete(key))
			return err
		}),
		k.sweepMarkers(ctx, uploadsPrefix, tso.Add(now, -provisionalTTL), func(ctx context.Context, _ string, acceptTS uint64) error {
			return k.dropUpload(ctx, acceptTS)
		}))
}

// sweepMarkers calls clean for the markers under prefix that are older than before.
func (k *keeper) sweepMarkers(ctx context.Context, prefix string, before uint64, clean func(context.Context, string, uint64) error) error {
	resp, err := k.get(ctx, prefix, clientv3.WithRange(prefix+sortable(before)), clientv3.WithLimit(roundCalls))
	if err != nil {
		return err
	}
	return forEach(ctx, resp.Kvs, func(ctx context.Context, kv *mvccpb.KeyValue) error {
		acceptTS, err := strconv.ParseUint(path.Base(string(kv.Key)), 10, 64)
		if err != nil {
			return damaged(string(kv.Key))
		}
		return clean(ctx, string(kv.Key), acceptTS)
	})
}

// forEach calls do on a few items at a time, and starts no more after an error.
// Calls under way are left to finish, so that their outcome is known.
func forEach[T any](ctx context.Context, items []T, do func(context.Context, T) error) error {
	group, failed := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for _, item := range items {
		group.Go(func() error {
			if failed.Err() != nil {
				return status.FromContextError(failed.Err()).Err()
			}
			return do(ctx, item)
		})
	}
	return group.Wait()
}
