package puller

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/front/security"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// Pages and slices end at the keys of rows, whether or not the rules send those.

// Open admits a consumer.
func (c consumers) Open(ctx context.Context, request *fairfeedv1.SubscribeRequest) (*pullerv1.Plan, error) {
	plan, err := c.open(ctx, request)
	if !plan.GetNarrowed() {
		return plan, err
	}
	sub, err := c.catalog.Get(ctx, plan.Reader.Name)
	switch {
	case err != nil:
		return nil, err
	case sub.ID != plan.Reader.SubscriptionId || sub.Epoch != plan.Reader.Epoch:
		return nil, status.Errorf(codes.Unavailable, "subscription %q has just changed; try again", sub.Name)
	case !sub.Rules().WithholdRows():
		return plan, nil
	}
	seal, err := c.catalog.Sealer(ctx, sub)
	if err != nil {
		return nil, err
	}
	plan.Unscanned, plan.Layout = row.WidenAll(keys.SetFromProto(plan.Unscanned)).Proto(), addressesIn(plan.Layout)
	plan.Position, err = seal(plan.Position)
	return plan, err
}

// GetLayout shows the slices to a consumer only if it may read legs.
func (c consumers) GetLayout(ctx context.Context, request *pullerv1.GetLayoutRequest) (*pullerv1.Layout, error) {
	layout, err := c.Service.GetLayout(ctx, request)
	if err != nil || !security.CallerIs(ctx, security.Consumer) {
		return layout, err
	}
	if sub := c.catalog.Cached(request.Name); sub == nil || sub.Rules().WithholdRows() {
		return addressesIn(layout), nil
	}
	return layout, nil
}

func addressesIn(layout *pullerv1.Layout) *pullerv1.Layout {
	var all []string
	for _, slice := range layout.GetSlices() {
		all = append(all, slice.Pullers...)
	}
	slices.Sort(all)
	return &pullerv1.Layout{Zones: layout.GetZones(), Slices: []*fairfeedv1.Slice{{Range: keys.Everything.Proto(), Pullers: slices.Compact(all)}}}
}
