package puller

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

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

// FindOwed works out the start of the asker's stream as its plan did.
func (s sinkTables) FindOwed(ctx context.Context, request *peerv1.FindOwedRequest) (*peerv1.FindOwedResponse, error) {
	c := s.puller.catalog
	sub, err := s.ledBy(ctx, request.Leader)
	if err != nil {
		return nil, err
	}
	start, err := s.resume(sub, request.Leader.Part, request.Position)
	if err != nil {
		return nil, err
	}
	changed, narrowed, err := c.Reshaped(ctx, sub, start)
	found := &peerv1.FindOwedResponse{Epoch: sub.Epoch, Changed: changed.Proto(), Narrowed: narrowed.Proto()}
	if err != nil || request.Leader.Part > 0 || len(sub.Parts) > 1 && c.Progress(sub)[0].Follows(sub) {
		return found, err
	}
	owed := sub.Ranges
	for number, part := range sub.Parts {
		if number > 0 {
			start, err = s.resume(sub, uint32(number), nil)
		}
		if err == nil {
			start, err = c.ApplyRules(ctx, sub, uint32(number), start)
		}
		if err != nil {
			return nil, err
		}
		owed = owed.Subtract(part.Ranges.Subtract(start.At.Unscanned))
	}
	found.Owed = owed.Proto()
	return found, nil
}

// resume takes no token for the acknowledged position.
func (s sinkTables) resume(sub *catalog.Subscription, part uint32, token []byte) (catalog.Resumption, error) {
	if len(token) == 0 {
		return s.puller.catalog.Resume(sub, part, nil, 0)
	}
	issued, at, err := sub.PositionKey().Open(token)
	if err != nil {
		return catalog.Resumption{}, status.Error(codes.InvalidArgument, err.Error())
	}
	return s.puller.catalog.Resume(sub, part, &at, issued.Edition)
}
