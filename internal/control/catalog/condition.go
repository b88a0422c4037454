package catalog

import (
	"context"

	"github.com/fairfeed/fairfeed/internal/model/position"
)

type epochKey struct{}

// IfEpoch fails unless name has that epoch, or that is nil. Under the context that it returns, a seek, change or delete
// fails too if the epoch has moved by the time that it writes. So a request that was held up undoes nothing that came after it.
// The context is valid with an error too.
func (c *Catalog) IfEpoch(ctx context.Context, name string, epoch *uint64) (context.Context, error) {
	if epoch == nil {
		return ctx, nil
	}
	ctx = context.WithValue(ctx, epochKey{}, *epoch)
	sub, err := c.Refresh(ctx, name)
	if err != nil {
		return ctx, err
	}
	return ctx, checkEpoch(ctx, sub)
}

// checkEpoch is for a write that is conditional on the revision of replaced.
func checkEpoch(ctx context.Context, replaced *Subscription) error {
	if epoch, set := ctx.Value(epochKey{}).(uint64); set && replaced != nil && replaced.Epoch != epoch {
		return position.OtherEpoch(epoch, replaced.Epoch)
	}
	return nil
}
