package catalog

import (
	"context"
	"slices"
	"strings"
	"time"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/backend"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/convert"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/fail"
	"github.com/fairfeed/fairfeed/internal/control/catalog/ownership"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// Splits is the record of the keys whose shards are past version 1. Only an unsafe recovery takes a key back there.
type Splits interface {
	Known() keys.Set
	// Unsplit asks the store for the shards at version 1 that overlap set.
	Unsplit(ctx context.Context, set keys.Set) (keys.Set, error)
}

func (c *Catalog) splits() Splits {
	if c.config.Splits == nil {
		return nil
	}
	return c.config.Splits()
}

// FailLost fails the subscriptions that follow keys whose data the store has lost, and ends their
// streams with reason. Only a seek clears that. It spares those created or sought after noticedTS, so it may be repeated.
func (c *Catalog) FailLost(ctx context.Context, lost keys.Range, noticedTS uint64, reason string) error {
	affected := func(sub *Subscription) bool {
		beganLater := sub.PlacedTS() > noticedTS && sub.PlacedTS() != sub.ImportTS()
		return !sub.Lost && !beganLater && sub.KeysAtStake().Overlaps(lost)
	}
	if err := c.Sync(ctx); err != nil {
		return err
	}
	return backend.ForEach(ctx, c.All(), func(ctx context.Context, sub *Subscription) error {
		if !affected(sub) {
			return nil
		}
		_, err := c.Modify(ctx, sub.Name, func(current *Subscription, head *catalogv1.Head) error {
			if !affected(current) {
				return nil
			}
			reason := reason
			if current.Rules().WithholdRows() {
				reason = strings.ReplaceAll(reason, lost.String(), row.Widen(lost).String())
			}
			head.Lost, head.Failure = true, strings.ToValidUTF8(reason, "?")+"; seek with a snapshot to go on"
			if c.Owner.VerdictOf(current) >= ownership.NeedsEpoch {
				return nil
			}
			err := c.Owner.Restamp(ctx, head, current, 0)
			head.LossStamp = head.Stamp
			return err
		})
		if err != nil {
			return fail.UnlessDeleted(err)
		}
		return c.Owner.Settle(ctx, sub.Name)
	})
}

// surveySplits returns a function that covers a subscription's keys whose shards are past version 1.
// The record has only those that are followed, and a DDL may give the subscription's tables any others.
func (c *Catalog) surveySplits(ctx context.Context, subs []*Subscription) func(*Subscription) keys.Set {
	splits := c.splits()
	if splits == nil {
		return func(*Subscription) keys.Set { return nil }
	}
	var others keys.Set
	known := splits.Known()
	if i := slices.IndexFunc(subs, func(sub *Subscription) bool { return len(sub.Tables) > 0 }); i >= 0 {
		others = subs[i].KeysAtStake().Subtract(known) // They all have the same.
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	unsplit, err := splits.Unsplit(ctx, others)
	surveyed := known.Union(others.Subtract(unsplit))
	return func(sub *Subscription) keys.Set {
		switch {
		case err == nil:
			return surveyed
		// The store is away, or large. It began as one shard, so its other keys are taken to be like those that are followed.
		case len(sub.Tables) > 0 && len(known) > 0 && c.definitions() != nil && len(c.definitions().Narrow(sub).Ranges.Subtract(known)) == 0:
			return known.Union(sub.Ranges)
		}
		return known
	}
}

// findRebuilt looks for the losses that no puller could notice, since the subscription was in no catalog.
func (c *Catalog) findRebuilt(ctx context.Context, all []*restoring) error {
	splits := c.splits()
	if splits == nil {
		return nil
	}
	rebuilt, err := splits.Unsplit(ctx, keys.NewSet(slices.Concat(convert.Each(all, func(in *restoring) keys.Set { return in.Split })...)...))
	if err != nil {
		return fail.Unavailable("%v", err)
	}
	return backend.ForEach(ctx, all, func(ctx context.Context, in *restoring) error {
		in.IsRebuilt = slices.ContainsFunc(in.Split, rebuilt.Overlaps) && c.mayHaveHad(ctx, in.Exported, in.Split.Intersect(rebuilt))
		return nil
	})
}

// mayHaveHad is false if the definitions show that e's tables have had none of some of its keys since its position.
func (c *Catalog) mayHaveHad(ctx context.Context, e Standing, set keys.Set) bool {
	if len(e.Tables) == 0 || c.definitions() == nil || set.Overlaps(schema.Keys) {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, subscription.DefinitionsPatience)
	defer cancel()
	now, err := c.pd.Store.Now(ctx)
	if err != nil {
		return true
	}
	picked, err := c.definitions().Picked(ctx, e.Tables, min(e.Progress.Slowest().TS, now), now)
	return err != nil || slices.ContainsFunc(set, picked.Overlaps)
}
