package pipeline

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
)

// spareRest spaces a spare's searches, each of which asks every puller about every part.
const spareRest = 750 * time.Millisecond

// AwaitPlan returns a stream's first plan. A consumer that asks for any part waits until one is free, and send gets heartbeats meanwhile.
func AwaitPlan(ctx context.Context, request *fairfeedv1.SubscribeRequest, open Open, send func(*fairfeedv1.SubscribeResponse) error) (*pullerv1.Plan, error) {
	for {
		plan, err := open(ctx, request)
		if !request.AnyPart || status.Code(err) != codes.AlreadyExists {
			return plan, err
		}
		if err := send(Heartbeat("a part to become free")); err != nil {
			return nil, err
		}
		if !wait.Sleep(ctx, spareRest) {
			return nil, status.FromContextError(ctx.Err()).Err()
		}
	}
}
