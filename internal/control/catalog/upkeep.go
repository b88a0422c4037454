package catalog

import (
	"context"
	"errors"
	"path"
	"slices"
	"strconv"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/backend"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/fail"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
	"github.com/fairfeed/fairfeed/internal/control/gchold"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

const (
	roundInterval = time.Second
	// A round changes at most roundCalls failures, and sweeps as many markers of each kind.
	roundCalls = 1000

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
	u.keeper.AssumedSafepoint = u.Owner.AssumedSafepoint()
	holdErr := u.keeper.Lead(ctx, now, safepoint)
	return errors.Join(holdErr, u.updateFailures(ctx, safepoint), u.sweep(ctx, now), u.Owner.ForgetReleased(ctx, now, safepoint))
}

func (u *upkeep) updateFailures(ctx context.Context, safepoint uint64) error {
	stale := slices.DeleteFunc(u.snapshot(), func(e Standing) bool { return !hasStaleFailure(e, safepoint) })
	// After a restore it may be about to be held, and the seek that a failure advises would be refused.
	stale = slices.DeleteFunc(stale, func(e Standing) bool { return u.Owner.AwaitsMend(e.Subscription) })
	return backend.ForEach(ctx, stale[:min(len(stale), roundCalls)], func(ctx context.Context, e Standing) error {
		return fail.UnlessDeleted(u.updateFailure(ctx, e.Name))
	})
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
		u.sweepMarkers(ctx, backend.RetiredPrefix, tso.Add(now, -retireGrace), func(key string, _ uint64) error {
			_, err := u.etcd.Txn(ctx, nil, clientv3.OpDelete(key))
			return err
		}),
		u.sweepMarkers(ctx, backend.UploadsPrefix, tso.Add(now, -provisionalTTL), func(_ string, acceptTS uint64) error { return u.dropUpload(ctx, acceptTS) }))
}

// sweepMarkers releases the hold of each marker under prefix that is older than before, and then calls clean.
func (u *upkeep) sweepMarkers(ctx context.Context, prefix string, before uint64, clean func(string, uint64) error) error {
	resp, err := u.etcd.Get(ctx, prefix, clientv3.WithRange(prefix+backend.Sortable(before)), clientv3.WithLimit(roundCalls))
	if err != nil {
		return err
	}
	return backend.ForEach(ctx, resp.Kvs, func(ctx context.Context, kv *mvccpb.KeyValue) error {
		acceptTS, err := strconv.ParseUint(path.Base(string(kv.Key)), 10, 64)
		if err != nil {
			return backend.Damaged(string(kv.Key))
		}
		if err := u.pd.Holds.Release(ctx, acceptTS); err != nil {
			return err
		}
		return clean(string(kv.Key), acceptTS)
	})
}

// updateFailure sets or clears name's failure, by whether its slowest position is usable now.
func (c *Catalog) updateFailure(ctx context.Context, name string) error {
	next, err := backend.Retry(ctx, func() (*Subscription, error) {
		e, err := c.read(ctx, name)
		if err != nil {
			return nil, err
		}
		safepoint, err := c.pd.Safepoint(ctx)
		if err != nil || !hasStaleFailure(e, safepoint) {
			return nil, err
		}
		head := proto.CloneOf(e.Head)
		head.Failure = ""
		var unmoved []clientv3.Cmp
		for part, progress := range e.Progress {
			if progress.TS < safepoint {
				head.Failure = fail.HistoryGone(e.Progress.Slowest().TS, safepoint) + "; seek to go on"
				unmoved = backend.Conditions(backend.RevisionIs(backend.PartKey(name, part), progress.Revision))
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
func hasStaleFailure(e Standing, safepoint uint64) bool {
	return !e.Lost && (e.Progress.Slowest().TS < safepoint) != (e.Failure != "")
}

// Suspend stops sub, and fences its consumers. If sub is outdated, it only brings the cache up to date.
func (c *Catalog) Suspend(ctx context.Context, sub *Subscription, reason string) error {
	now, err := c.Now(ctx) // A backup does not know what was numbered after it.
	if err != nil {
		return err
	}
	head := proto.CloneOf(sub.Head)
	head.Held = reason
	for part, session := range head.Sessions {
		head.Sessions[part] = subscription.NextSession(session, now)
	}
	if _, err = c.swapHead(unbudgeted(unconditional(ctx)), sub, head, nil); errors.Is(err, fail.ErrConflict) {
		_, err = c.Refresh(ctx, sub.Name)
		if err = fail.UnlessDeleted(err); err == nil && c.Cached(sub.Name) == sub {
			err = c.Owner.StopForRestore()
		}
	}
	return err
}
