package puller

import (
	"context"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
)

// sinkTables answers the sinks of any process.
type sinkTables struct {
	peerv1.UnimplementedSinkTablesServer
	puller *Puller
}

func (s sinkTables) ledBy(ctx context.Context, leader *peerv1.Leader) (*catalog.Subscription, error) {
	sub, err := s.puller.catalog.Refresh(ctx, leader.GetSubscription())
	if err == nil && (sub.ID != leader.SubscriptionId || int(leader.Part) >= len(sub.Parts) || sub.Parts[leader.Part].Session != leader.Session) {
		err = errOtherOwner
	}
	return sub, err
}

func (s sinkTables) FindOwed(ctx context.Context, request *peerv1.FindOwedRequest) (*peerv1.FindOwedResponse, error) {
	c := s.puller.catalog
	sub, err := s.ledBy(ctx, request.Leader)
	if err != nil || len(sub.Parts) > 1 && c.Progress(sub)[0].Follows(sub) {
		return new(peerv1.FindOwedResponse), err
	}
	owed := sub.Ranges
	for number, part := range sub.Parts {
		start, err := c.Resume(sub, uint32(number), nil, 0)
		if err == nil {
			start, err = c.ApplyRules(ctx, sub, uint32(number), start)
		}
		if err != nil {
			return nil, err
		}
		owed = owed.Subtract(part.Ranges.Subtract(start.At.Unscanned))
	}
	return &peerv1.FindOwedResponse{Owed: owed.Proto()}, nil
}
