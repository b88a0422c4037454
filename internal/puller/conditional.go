package puller

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
)

// ifUnmoved handles a request only at the epoch and the revision that it names, if any.
func ifUnmoved[Request interface{ GetName() string }, Reply any](
	ctx context.Context, c *catalog.Catalog, request Request, epoch, revision *uint64, handle func(context.Context, Request) (*Reply, error),
) (*Reply, error) {
	ctx, err := c.If(ctx, request.GetName(), epoch, revision)
	if err != nil {
		return nil, err
	}
	return handle(ctx, request)
}

func (g *gateway) SeekSubscription(ctx context.Context, request *fairfeedv1.SeekSubscriptionRequest) (*fairfeedv1.Subscription, error) {
	return ifUnmoved(ctx, g.consumers.catalog, request, request.IfEpoch, nil, g.Service.SeekSubscription)
}

func (g *gateway) ChangeSubscription(ctx context.Context, request *fairfeedv1.ChangeSubscriptionRequest) (*fairfeedv1.Subscription, error) {
	return ifUnmoved(ctx, g.consumers.catalog, request, request.IfEpoch, nil, g.Service.ChangeSubscription)
}

func (g *gateway) UpdateSubscription(ctx context.Context, request *fairfeedv1.UpdateSubscriptionRequest) (*fairfeedv1.Subscription, error) {
	return ifUnmoved(ctx, g.consumers.catalog, request, request.IfEpoch, request.IfRevision, g.Service.UpdateSubscription)
}

func (g *gateway) DeleteSubscription(ctx context.Context, request *fairfeedv1.DeleteSubscriptionRequest) (*fairfeedv1.DeleteSubscriptionResponse, error) {
	// A damaged record has no epoch to compare, and deleting it is the cure.
	ctx, err := g.consumers.catalog.If(ctx, request.GetName(), request.IfEpoch, nil)
	if err != nil && status.Code(err) != codes.DataLoss {
		return nil, err
	}
	return g.Service.DeleteSubscription(ctx, request)
}
