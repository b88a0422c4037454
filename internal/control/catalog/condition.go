package catalog

import (
	"cmp"
	"context"

	"google.golang.org/protobuf/proto"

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
	if epoch, set := ctx.Value(epochKey{}).(uint64); set && replaced != nil && replaced.namedEpoch() != epoch {
		return position.IfEpoch.Failed(epoch, replaced.namedEpoch())
	}
	return nil
}

// namedEpoch is what a request must name. Unlike the epoch, it also moves at a change that finds nothing to do.
func (s *Subscription) namedEpoch() uint64 { return max(s.Epoch, s.head.EmptyChangeTs) }

// noteEmptyChange voids the requests that such a change has overtaken, and disturbs no stream. It returns nil if sub is outdated.
func (c *Catalog) noteEmptyChange(ctx context.Context, sub *Subscription) (_ *Subscription, err error) {
	if err := checkEpoch(ctx, sub); err != nil {
		return nil, err
	}
	head := proto.CloneOf(sub.head)
	if head.EmptyChangeTs, err = c.Now(ctx); err != nil {
		return nil, err
	}
	return c.swapHead(ctx, sub, head, nil)
}

type revisionKey struct{}

// settingsRevision moves whenever a setting does, and differs from that of any other subscription of s's name.
func (s *Subscription) settingsRevision() uint64 { return cmp.Or(uint64(s.head.UpdateUnixMs), s.ID) }

// IfRevision is IfEpoch for the settings, which raise no epoch. An update may write several times under the context.
func (c *Catalog) IfRevision(ctx context.Context, name string, revision *uint64) (context.Context, error) {
	if revision == nil {
		return ctx, nil
	}
	ctx = context.WithValue(ctx, revisionKey{}, new(*revision))
	sub, err := c.Refresh(ctx, name)
	if err != nil {
		return ctx, err
	}
	return ctx, checkRevision(ctx, sub)
}

func checkRevision(ctx context.Context, replaced *Subscription) error {
	if revision, set := ctx.Value(revisionKey{}).(*uint64); set && replaced != nil && replaced.settingsRevision() != *revision {
		return position.IfRevision.Failed(*revision, replaced.settingsRevision())
	}
	return nil
}

// noteOwnWrite lets the request that has written sub go on from there.
func noteOwnWrite(ctx context.Context, sub *Subscription) {
	if revision, set := ctx.Value(revisionKey{}).(*uint64); set {
		*revision = sub.settingsRevision()
	}
}

// unconditional is for writes that a request's conditions do not concern.
func unconditional(ctx context.Context) context.Context {
	return context.WithValue(context.WithValue(ctx, revisionKey{}, nil), epochKey{}, nil)
}
