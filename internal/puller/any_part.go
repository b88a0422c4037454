package puller

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
)

// searchTime leaves a consumer's patience room for the takeover. A part that is still in doubt then counts as taken.
const searchTime = 2 * time.Second

// openAnyPart admits a consumer to a part that has none, or fails with ALREADY_EXISTS.
func (c consumers) openAnyPart(ctx context.Context, request *fairfeedv1.SubscribeRequest) (*pullerv1.Plan, error) {
	if request.Peek || len(request.Position) > 0 {
		return nil, status.Error(codes.InvalidArgument, "any_part goes with no peek, and with a position only beside its session")
	}
	sub, err := c.catalog.Refresh(ctx, request.Name)
	if err == nil {
		err = sub.AdmitConsumer()
	}
	if err != nil {
		return nil, err
	}
	for _, part := range c.freeParts(ctx, sub) {
		// Of those who have found the same part free, only the first replaces this session.
		pinned := proto.CloneOf(request)
		pinned.Part, pinned.ReplacesSession, pinned.LastWatermark = part, new(sub.Parts[part].Session), 0
		plan, err := c.Service.Open(ctx, pinned)
		if now := c.catalog.Cached(sub.Name); err != nil && now != nil && now.Division != sub.Division {
			return c.openAnyPart(ctx, request) // The part may have gone during the search.
		}
		if err != nil || plan.CurrentSession == nil {
			return plan, err
		}
	}
	return nil, status.Errorf(codes.AlreadyExists, "every part of subscription %q has a consumer", sub.Name)
}

// freeParts shuffles them, so that consumers who start together seldom try the same.
func (c consumers) freeParts(ctx context.Context, sub *catalog.Subscription) (parts []uint32) {
	ctx, cancel := context.WithTimeout(ctx, searchTime)
	defer cancel()
	free := make([]bool, len(sub.Parts))
	var asking sync.WaitGroup
	for part := range free {
		asking.Go(func() { free[part] = !c.leases.Alive(ctx, sub, uint32(part)) && ctx.Err() == nil })
	}
	asking.Wait()
	for _, part := range rand.Perm(len(free)) {
		if free[part] {
			parts = append(parts, uint32(part))
		}
	}
	return parts
}
