package catalog

import (
	"context"
	"slices"
	"strings"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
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
		beganLater := sub.placedTS() > noticedTS && sub.placedTS() != sub.ImportTS()
		return !sub.Lost && !beganLater && sub.Ranges.Overlaps(lost)
	}
	if err := c.Sync(ctx); err != nil {
		return err
	}
	return forEach(ctx, c.All(), func(ctx context.Context, sub *Subscription) error {
		if !affected(sub) {
			return nil
		}
		_, err := c.modify(ctx, sub.Name, func(current *Subscription, head *catalogv1.Head) error {
			if !affected(current) {
				return nil
			}
			reason := reason
			if current.Rules().WithholdRows() {
				reason = strings.ReplaceAll(reason, lost.String(), row.Widen(lost).String())
			}
			head.Lost, head.Failure = true, strings.ToValidUTF8(reason, "?")+"; seek with a snapshot to go on"
			if c.judgementOf(current).verdict >= needsEpoch {
				return nil
			}
			err := c.restamp(ctx, head, current, 0)
			head.LossStamp = head.Stamp
			return err
		})
		if err != nil {
			return unlessDeleted(err)
		}
		return c.settle(ctx, sub.Name)
	})
}

// findRebuilt looks for the losses that no puller could notice, since the subscription was in no catalog.
func (c *Catalog) findRebuilt(ctx context.Context, all []*imported) error {
	splits := c.splits()
	if splits == nil {
		return nil
	}
	rebuilt, err := splits.Unsplit(ctx, keys.NewSet(slices.Concat(each(all, func(in *imported) keys.Set { return in.split })...)...))
	if err != nil {
		return unavailable("%v", err)
	}
	for _, in := range all {
		in.isRebuilt = slices.ContainsFunc(in.split, rebuilt.Overlaps)
	}
	return nil
}

// recallLoss fails a state from before the store lost some of its data, unless somebody has answered that loss and it sends all its rows again.
// Until then a copy may have the only rows that are left.
func (in *imported) recallLoss(claim *catalogv1.Claim) {
	var when string
	switch isKnown := claim.GetLossStamp() > in.stamp; {
	case in.head.Lost || isKnown && !claim.Lost && in.needsRefill() || !isKnown && !in.isRebuilt:
		return
	case isKnown:
		when = "at " + describeTS(claim.LossStamp)
	default:
		when = "since the export"
	}
	in.head.Lost, in.head.Failure = true, "the store was found to have lost some of its data "+when+"; seek with a snapshot to go on"
}
