package ownership

import "context"

// ClaimedElsewhere asks the registry whether another catalog has a subscription. That may be paused, or far behind, or its cluster stopped.
func (o *Owner) ClaimedElsewhere(ctx context.Context, name string, id uint64) (claimed bool, _ error) {
	err := o.withRegistry(ctx, func(reg *registry) error {
		claim := reg.get(NamesDir + name)
		claimed = claim.isLive() && claim.SubscriptionId == id && claim.CatalogId != o.ID()
		return nil
	})
	return claimed, err
}
