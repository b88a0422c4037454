package sink

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

// clearTimeout is short, since the request still has its own work to do.
const clearTimeout = 3 * time.Second

// CheckClear fails if a clear is known to stop the sink at uri. Changes and seeks must work while a
// destination is down, so silence is no failure. The sink looks again before it clears.
func (h *Host) CheckClear(ctx context.Context, uri string) error {
	if expiring(uri) == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, clearTimeout)
	defer cancel()
	runners, _ := h.roster.Read(ctx)
	for _, runner := range runners {
		reply, err := peerv1.NewSinksClient(h.Peer(runner.Address)).CheckClear(ctx, &peerv1.CheckClearRequest{Uri: uri})
		if reply.GetProblem() != "" {
			return status.Errorf(codes.FailedPrecondition, "that needs a clear of the sink's topic, but %s", reply.Problem)
		}
		if err == nil {
			break
		}
	}
	return nil
}

func expiring(uri string) destination.Expiring {
	target, _ := Parse(uri)
	found, _ := target.Destination.(destination.Expiring)
	return found
}

func (c checker) CheckClear(ctx context.Context, request *peerv1.CheckClearRequest) (*peerv1.CheckClearResponse, error) {
	var err error
	if target := expiring(request.GetUri()); target != nil {
		err = target.CheckClear(ctx, c.env)
	}
	if destination.IsPermanent(err) {
		return &peerv1.CheckClearResponse{Problem: describe(err)}, nil
	}
	return new(peerv1.CheckClearResponse), err
}
