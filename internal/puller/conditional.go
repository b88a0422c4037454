package puller

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
)

// ifEpoch handles a request only at the epoch that it names, if it names one.
func ifEpoch[Request interface{ GetName() string }, Reply any](
	ctx context.Context, c *catalog.Catalog, request Request, epoch *uint64, handle func(context.Context, Request) (*Reply, error),
) (*Reply, error) {
	ctx, err := c.IfEpoch(ctx, request.GetName(), epoch)
	if err != nil {
		return nil, err
	}
	return handle(ctx, request)
}

func (g *gateway) SeekSubscription(ctx context.Context, request *fairfeedv1.SeekSubscriptionRequest) (*fairfeedv1.Subscription, error) {
	return ifEpoch(ctx, g.consumers.catalog, request, request.IfEpoch, g.Service.SeekSubscription)
}

func (g *gateway) ChangeSubscription(ctx context.Context, request *fairfeedv1.ChangeSubscriptionRequest) (*fairfeedv1.Subscription, error) {
	return ifEpoch(ctx, g.consumers.catalog, request, request.IfEpoch, g.Service.ChangeSubscription)
}

func (g *gateway) UpdateSubscription(ctx context.Context, request *fairfeedv1.UpdateSubscriptionRequest) (*fairfeedv1.Subscription, error) {
	ctx, err := g.consumers.catalog.IfRevision(ctx, request.GetName(), request.IfRevision)
	if err != nil {
		return nil, err
	}
	return ifEpoch(ctx, g.consumers.catalog, request, request.IfEpoch, g.Service.UpdateSubscription)
}

func (g *gateway) DeleteSubscription(ctx context.Context, request *fairfeedv1.DeleteSubscriptionRequest) (*fairfeedv1.DeleteSubscriptionResponse, error) {
	// A damaged record has no epoch to compare, and deleting it is the cure.
	ctx, err := g.consumers.catalog.IfEpoch(ctx, request.GetName(), request.IfEpoch)
	if err != nil && status.Code(err) != codes.DataLoss {
		return nil, err
	}
	return g.Service.DeleteSubscription(ctx, request)
}
