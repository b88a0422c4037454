package ownership

import "context"

// FindClaim asks the registry whether it has ever had a name, and whether another catalog has the subscription of that name and id.
// That may be paused, or far behind, or its cluster stopped.
func (o *Owner) FindClaim(ctx context.Context, name string, id uint64) (known, elsewhere bool, _ error) {
	err := o.withRegistry(ctx, func(reg *registry) error {
		claim := reg.get(NamesDir + name)
		known, elsewhere = claim.Claim != nil, claim.isLive() && claim.SubscriptionId == id && claim.CatalogId != o.ID()
		return nil
	})
	if err != nil || known {
		return known, elsewhere, err
	}
	left, err := o.etcd.Get(ctx, leftKey(name))
	return err == nil && len(left.Kvs) > 0, false, err
}
