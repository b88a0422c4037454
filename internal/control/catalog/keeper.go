package catalog

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"path"
	"slices"
	"strconv"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

const (
	roundInterval = time.Second
	// A round makes at most roundCalls of each kind of call: releasing a hold, and changing a failure.
	roundCalls  = 1000
	concurrency = 16

	// moveInterval is how often the hold follows advancing positions.
	moveInterval = 5 * time.Second
	// renewInterval is how often it is written again regardless: a hold cannot be read back.
	renewInterval = time.Minute
	// retireGrace is how long after its end a hold is released once more, in
	// case a write to it was still on its way.
	retireGrace = time.Minute
)

// keeper keeps one GC hold, at the lowest position that has not expired. It tells time by the store's clock.
//
// The store takes the last write to a hold, however late, and no write is conditional. So each
// leader writes a hold of its own, and etcd's record says whose counts:
//
//  1. A leader records its term, and waits until its cache has all that came before.
//  2. It places its hold, and records that if its term still stands.
//  3. Only then does it release the holds of earlier terms, and of the acceptances that its own covers.
type keeper struct {
	*Catalog
	// term is 0 unless this puller has recorded one. formerTerms are its earlier ones, whose holds a late write may have placed again.
	term        uint64
	formerTerms []uint64
	// placedAt is when the term's hold was last placed, or 0.
	placedAt uint64
	// doubtful is the highest timestamp among the term's failed writes, any of which may still land.
	doubtful uint64
	// released is the acceptances whose holds this puller has released.
	released map[uint64]bool
	// sawUpgrade says that no puller of format 1 is left, which could place those holds again.
	sawUpgrade bool
}

func newKeeper(c *Catalog) *keeper { return &keeper{Catalog: c, released: map[uint64]bool{}} }

// RunHolds keeps the cluster's GC hold and every subscription's failure up to date whenever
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
	if placed, _ := k.placedHold(); k.term != 0 && placed.TermTs != k.term {
		k.endTerm()
	}
	if err := k.releaseFormerTerms(ctx); err != nil || !leading {
		return err
	}
	now, err := k.Now(ctx)
	if err != nil {
		return err
	}
	safepoint, err := k.safepoint(ctx)
	if err != nil {
		return err
	}
	holdErr := k.keepHold(ctx, now, safepoint)
	stale := slices.DeleteFunc(k.snapshot(), func(e entry) bool { return !e.hasStaleFailure(safepoint) })
	return errors.Join(holdErr, k.updateFailures(ctx, stale), k.sweep(ctx, now))
}

func (k *keeper) endTerm() {
	k.formerTerms = append(k.formerTerms, k.term)
	k.term, k.placedAt, k.doubtful = 0, 0, 0
}

// releaseFormerTerms undoes what this puller may have written after a successor's release.
func (k *keeper) releaseFormerTerms(ctx context.Context) error {
	placed, _ := k.placedHold()
	for len(k.formerTerms) > 0 {
		term := k.formerTerms[0]
		if term == placed.TermTs || slices.Contains(placed.EarlierTerms, term) {
			return nil // Nothing has replaced its hold yet.
		}
		if err := k.release(ctx, term); err != nil {
			return err
		}
		k.formerTerms = k.formerTerms[1:]
	}
	return nil
}

func (k *keeper) keepHold(ctx context.Context, now, safepoint uint64) error {
	if k.term == 0 {
		if err := k.beginTerm(ctx, now); err != nil || k.term == 0 {
			return err
		}
	}
	if !k.sawUpgrade && k.upgrade(ctx) == nil {
		k.sawUpgrade = true
		clear(k.released)
	}
	placed, _ := k.placedHold()
	entries := k.snapshot()
	covered := k.unreleased(entries, now, k.sawUpgrade && !placed.Sole)
	next := &catalogv1.Hold{TermTs: k.term, Sole: placed.Sole || k.sawUpgrade && len(covered) == 0}
	next.Ts, next.ExpireTs = k.needed(entries, now, safepoint)
	if len(covered) == 0 && !k.isDue(placed, next, now) {
		return nil
	}
	if err := k.place(ctx, next, entries, now); err != nil || k.term == 0 {
		return err
	}
	var retire []clientv3.Op
	for _, term := range placed.EarlierTerms[:min(len(placed.EarlierTerms), batchWrites)] {
		retire = append(retire, retireHoldOp(term, now))
	}
	if stored, err := k.record(ctx, placed, next, retire...); !stored {
		return err
	}
	k.placedAt = now
	covered = covered[:min(len(covered), roundCalls)]
	if err := forEach(ctx, slices.Concat(placed.EarlierTerms, covered), k.release); err != nil {
		return err
	}
	for _, acceptTS := range covered {
		k.released[acceptTS] = true
	}
	return nil
}

func (k *keeper) beginTerm(ctx context.Context, now uint64) error {
	placed, _ := k.placedHold()
	next := proto.CloneOf(placed)
	next.TermTs = now
	if placed.TermTs != 0 {
		next.EarlierTerms = append(next.EarlierTerms, placed.TermTs)
	}
	if stored, err := k.record(ctx, placed, next); !stored {
		return err
	}
	_, revision := k.placedHold()
	if err := k.awaitRevision(ctx, revision); err != nil {
		return err
	}
	k.term = now
	return nil
}

// record replaces the hold's record, if it is still previous.
func (k *keeper) record(ctx context.Context, previous, next *catalogv1.Hold, also ...clientv3.Op) (stored bool, _ error) {
	unchanged := clientv3.Compare(clientv3.Value(holdKey), "=", string(marshal(previous)))
	if previous.TermTs == 0 {
		unchanged = revisionIs(holdKey, 0)
	}
	resp, err := k.commit(ctx, conditions(unchanged), append(also, putOp(holdKey, next))...)
	if err != nil || !resp.Succeeded {
		return false, err
	}
	k.apply(update{revision: resp.Header.Revision, hold: next})
	return true, nil
}

// unreleased returns the acceptances that may still have a hold. Under format 1, any may.
func (k *keeper) unreleased(entries []entry, now uint64, format1 bool) (acceptances []uint64) {
	young := func(acceptTS uint64) bool { return format1 || tso.Sub(now, acceptTS) < k.provisionalTTL() }
	maps.DeleteFunc(k.released, func(acceptTS uint64, _ bool) bool { return !young(acceptTS) })
	for _, e := range entries {
		if acceptTS := e.sub.head.AcceptTs; young(acceptTS) && !k.released[acceptTS] {
			acceptances = append(acceptances, acceptTS)
		}
	}
	return acceptances
}

// needed returns the lowest position at or above floor that has not expired, and the last expiry. Both are 0 if there is none.
func (k *keeper) needed(entries []entry, now, floor uint64) (ts, expireTS uint64) {
	for _, e := range entries {
		for _, p := range e.progress {
			if expiry := k.expiry(e.sub, p); expiry > now && p.TS >= floor && !e.sub.Lost {
				ts, expireTS = min(cmp.Or(ts, p.TS), p.TS), max(expireTS, expiry)
			}
		}
	}
	return ts, expireTS
}

func (k *keeper) isDue(placed, next *catalogv1.Hold, now uint64) bool {
	interval := renewInterval
	switch {
	case k.placedAt == 0 || next.Sole != placed.Sole || next.Ts < placed.Ts || placed.ExpireTs <= now && next.Ts != 0:
		return true
	case !proto.Equal(placed, next):
		interval = moveInterval
	case next.Ts == 0:
		return false
	}
	return tso.Sub(now, k.placedAt) >= min(interval, k.holdTTL/8)
}

// place writes the term's hold. If the store says that it is too late for some positions, it holds the rest.
func (k *keeper) place(ctx context.Context, hold *catalogv1.Hold, entries []entry, now uint64) error {
	for {
		reach := cmp.Or(hold.Ts, math.MaxUint64) // A release holds nothing at all.
		if reach < k.doubtful {
			k.endTerm() // A late write could undo this one.
			return nil
		}
		lowest, err := k.setHold(ctx, k.term, hold.Ts, max(tso.Sub(hold.ExpireTs, now), 0))
		if err != nil {
			k.doubtful = reach
			return err
		}
		if lowest <= reach {
			return nil
		}
		hold.Ts, hold.ExpireTs = k.needed(entries, now, lowest)
	}
}

func (k *keeper) updateFailures(ctx context.Context, stale []entry) error {
	return forEach(ctx, stale[:min(len(stale), roundCalls)], func(ctx context.Context, e entry) error {
		if err := k.updateFailure(ctx, e.sub.Name); status.Code(err) != codes.NotFound {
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
