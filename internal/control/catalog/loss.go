package catalog

import (
	"context"
	"strings"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// FailLost fails the subscriptions that follow keys whose data the store has lost, and ends their
// streams with reason. Only a seek clears that. It spares generations accepted after noticedTS, so it may be repeated.
func (c *Catalog) FailLost(ctx context.Context, lost keys.Range, noticedTS uint64, reason string) error {
	affected := func(sub *Subscription) bool {
		return !sub.Lost && sub.head.AcceptTs <= noticedTS && sub.Ranges.Overlaps(lost)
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

// recallLoss fails a state from before the store lost some of its data, unless somebody has answered that loss and it sends all its rows again.
// Until then a copy may have the only rows that are left.
func (in *imported) recallLoss(claim *catalogv1.Claim) {
	if in.head.Lost || claim.GetLossStamp() <= in.stamp || !claim.Lost && in.needsRefill() {
		return
	}
	in.head.Lost = true
	in.head.Failure = "the store was found to have lost some of its data at " + describeTS(claim.LossStamp) + "; seek with a snapshot to go on"
}
