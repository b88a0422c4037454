package catalog

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// RefillHeirs must follow a change, a seek or an import of sub. If sub's sink clears keys that another sink delivers to the same place,
// that one is owed their rows again, and an epoch above the clear's, under which its changes would lose for good. It may be repeated.
func (c *Catalog) RefillHeirs(ctx context.Context, sub *Subscription, count CountShards) error {
	place, editions := sub.SinkIdentity().GetPlace(), sub.shape.editions
	if cleared, _ := editions.since(0); place == "" || sub.head.Spec.Sink == "" || len(cleared) == 0 {
		return nil
	}
	ctx = context.WithValue(ctx, epochKey{}, nil) // That condition was sub's.
	acked := c.Progress(sub).oldestEdition()
	voided := func(heir *Subscription) keys.Set {
		if heir.Epoch >= sub.Epoch || heir.Failure != "" || heir.head.Spec.Sink == "" || heir.SinkIdentity().GetPlace() != place {
			return nil
		}
		cleared, _ := editions.since(min(acked, heir.Epoch))
		return cleared.Subtract(sub.Ranges).Intersect(heir.Ranges)
	}
	if err := c.Confirm(ctx); err != nil {
		return err
	}
	for _, heir := range c.All() {
		lost := voided(heir)
		if len(lost) == 0 {
			continue
		}
		if _, err := c.Change(ctx, Change{Name: heir.Name, Rescan: lost}, count); err != nil && status.Code(err) != codes.NotFound {
			return status.Errorf(status.Code(err), "subscription %q now clears keys that %q delivers to the same place, and their rescan failed; repeat this request: %s",
				sub.Name, heir.Name, status.Convert(err).Message())
		}
	}
	return nil
}
