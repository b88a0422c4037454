package catalog

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strconv"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/control/gchold"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

const (
	roundInterval = time.Second
	// A round changes at most roundCalls failures, and sweeps as many markers of each kind.
	roundCalls  = 1000
	concurrency = 16

	// retireGrace is how long after its end a hold is released once more, in
	// case a write to it was still on its way.
	retireGrace = time.Minute
)

// upkeep is the work that one puller does for the whole cluster, in rounds.
type upkeep struct {
	*Catalog
	keeper *gchold.Keeper
	// The record of the hold has had seenRevision since the store's time seenAt.
	seenRevision int64
	seenAt       uint64
	// forgotAt is when no released claim was left to forget.
	forgotAt uint64
}

func newUpkeep(c *Catalog) *upkeep {
	return &upkeep{Catalog: c, keeper: gchold.NewKeeper(c.pd.Holds, holdLedger{c})}
}

// RunUpkeep keeps the cluster's GC hold and every subscription's failure up to date while chosen reports
// true, or while the chosen puller does not. Two leaders at once do no harm. It returns nil when ctx ends.
func (c *Catalog) RunUpkeep(ctx context.Context, chosen func() bool) error {
	u := newUpkeep(c)
	failing := false
	for wait.Sleep(ctx, min(roundInterval, max(c.pd.Holds.TTL()/8, roundInterval/10))) {
		err := u.round(ctx, chosen())
		if err != nil && !failing && ctx.Err() == nil {
			c.logger.Warn("cannot maintain GC holds; retrying", "error", err)
		}
		failing = err != nil
	}
	return nil
}

func (u *upkeep) round(ctx context.Context, chosen bool) error {
	if err := u.keeper.StepDown(ctx); err != nil {
		return err
	}
	now, err := u.Now(ctx)
	if err != nil {
		u.seenAt = 0 // The leader may be no better off.
		return err
	}
	if !chosen && !u.keeper.Leads() && !u.keeper.Neglected(now, u.unrenewedFor(now)) {
		return nil
	}
	safepoint, err := u.pd.Safepoint(ctx)
	if err != nil {
		return err
	}
	u.keeper.AssumedSafepoint = u.ledger.assumedSafepoint.Load()
	holdErr := u.keeper.Lead(ctx, now, safepoint)
	return errors.Join(holdErr, u.updateFailures(ctx, safepoint), u.sweep(ctx, now), u.forgetReleased(ctx, now, safepoint))
}

func (u *upkeep) updateFailures(ctx context.Context, safepoint uint64) error {
	stale := slices.DeleteFunc(u.snapshot(), func(e Standing) bool { return !e.hasStaleFailure(safepoint) })
	// After a restore it may be about to be held, and the seek that a failure advises would be refused.
	stale = slices.DeleteFunc(stale, func(e Standing) bool { return u.awaitsMend(e.Subscription) })
	return forEach(ctx, stale[:min(len(stale), roundCalls)], func(ctx context.Context, e Standing) error { return unlessDeleted(u.updateFailure(ctx, e.Name)) })
}

func (c *Catalog) awaitsMend(sub *Subscription) bool {
	v := c.judgementOf(sub).verdict
	return v == needsEpoch || v == pending && sub.Epoch < c.meta.RestoredTs
}

// unrenewedFor returns for how long this puller has seen the record of the hold go unwritten.
func (u *upkeep) unrenewedFor(now uint64) time.Duration {
	if _, revision := u.placedHold(); revision != u.seenRevision || u.seenAt == 0 {
		u.seenRevision, u.seenAt = revision, now
	}
	return tso.Sub(now, u.seenAt)
}

// sweep finishes what deletes, seeks and dead pullers left behind.
func (u *upkeep) sweep(ctx context.Context, now uint64) error {
	return errors.Join(
		u.sweepMarkers(ctx, retiredPrefix, tso.Add(now, -retireGrace), func(key string, _ uint64) error {
			_, err := u.etcd.Txn(ctx, nil, clientv3.OpDelete(key))
			return err
		}),
		u.sweepMarkers(ctx, uploadsPrefix, tso.Add(now, -provisionalTTL), func(_ string, acceptTS uint64) error { return u.dropUpload(ctx, acceptTS) }))
}

// forgetReleased deletes the ledger's records that were released so long ago that no position from before then is usable.
func (u *upkeep) forgetReleased(ctx context.Context, now, safepoint uint64) error {
	if tso.Sub(now, u.forgotAt) < provisionalTTL {
		return nil
	}
	return u.withLedger(ctx, func(l *ledger) error {
		var (
			batch ledgerBatch
			marks = map[string]clientv3.Op{}
		)
		for dir, records := range l.dirs {
			for name, r := range records {
				if dir != catalogsDir && r.GetReleased() && tso.Add(r.ReleasedTs, u.pd.Holds.MaxAge()) < safepoint && !batch.isFull() {
					if batch.add(r, clientv3.OpDelete(ledgerPrefix+r.key)); dir == namesDir {
						marks[leftKey(name)] = clientv3.OpPut(leftKey(name), "")
					}
				}
			}
		}
		if len(batch.ops) == 0 {
			u.forgotAt = now
			return nil
		}
		if _, err := u.etcd.Txn(ctx, nil, slices.Collect(maps.Values(marks))...); err != nil {
			return err
		}
		return l.commit(ctx, batch.when, batch.ops...)
	})
}

// sweepMarkers releases the hold of each marker under prefix that is older than before, and then calls clean.
func (u *upkeep) sweepMarkers(ctx context.Context, prefix string, before uint64, clean func(string, uint64) error) error {
	resp, err := u.etcd.Get(ctx, prefix, clientv3.WithRange(prefix+sortable(before)), clientv3.WithLimit(roundCalls))
	if err != nil {
		return err
	}
	return forEach(ctx, resp.Kvs, func(ctx context.Context, kv *mvccpb.KeyValue) error {
		acceptTS, err := strconv.ParseUint(path.Base(string(kv.Key)), 10, 64)
		if err != nil {
			return damaged(string(kv.Key))
		}
		if err := u.pd.Holds.Release(ctx, acceptTS); err != nil {
			return err
		}
		return clean(string(kv.Key), acceptTS)
	})
}

// forEach calls do on a few items at a time, and starts no more after an error.
// Calls under way are left to finish, so that their outcome is known.
func forEach[T any](ctx context.Context, items []T, do func(context.Context, T) error) error {
	group, failed := errgroup.WithContext(ctx)
	if group.SetLimit(concurrency); isStepped(ctx) {
		group.SetLimit(1)
	}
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

// updateFailure sets or clears name's failure, by whether its slowest position is usable now.
func (c *Catalog) updateFailure(ctx context.Context, name string) error {
	next, err := Retry(ctx, func() (*Subscription, error) {
		e, err := c.read(ctx, name)
		if err != nil {
			return nil, err
		}
		safepoint, err := c.pd.Safepoint(ctx)
		if err != nil || !e.hasStaleFailure(safepoint) {
			return nil, err
		}
		head := proto.CloneOf(e.head)
		head.Failure = ""
		var unmoved []clientv3.Cmp
		for part, progress := range e.Progress {
			if progress.TS < safepoint {
				head.Failure = historyGone(e.Progress.Slowest().TS, safepoint) + "; seek to go on"
				unmoved = conditions(revisionIs(partKey(name, part), progress.revision))
			}
		}
		return c.swapHead(ctx, e.Subscription, head, unmoved)
	})
	if next != nil && next.Failure != "" {
		c.logger.Warn("a subscription has failed", "subscription", name, "reason", next.Failure)
	}
	return err
}

// hasStaleFailure reports whether e's failure, or lack of one, disagrees with safepoint.
func (e Standing) hasStaleFailure(safepoint uint64) bool {
	return !e.Lost && (e.Progress.Slowest().TS < safepoint) != (e.Failure != "")
}

func historyGone(ts, oldest uint64) string {
	return fmt.Sprintf("history at %s is gone: it is before the GC safepoint, and the oldest usable timestamp is %s",
		describeTS(ts), describeTS(oldest))
}

func inFuture(ts, now uint64) error {
	return invalid("timestamp %s is in the future: the store's time is %s", describeTS(ts), describeTS(now))
}

func describeTS(ts uint64) string {
	return fmt.Sprintf("%d (%s)", ts, tso.Time(ts).UTC().Format(time.RFC3339))
}
