package lease

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
)

// partingTime is how long news that a consumer has left may take to arrive.
const partingTime = 250 * time.Millisecond

// TurnWait returns the longest for which an earlier consumer may still handle reader's rows.
func (s *Service) TurnWait(reader *pullerv1.Reader) time.Duration {
	sub := s.config.Catalog.Cached(reader.Name)
	switch {
	case reader.Session == 0: // a peek
		return 0
	case sub == nil:
		return s.config.term
	case reader.Session == sub.FirstSession() && sub.ID == reader.SubscriptionId:
		return 0
	}
	return max(time.Until(sub.Learned.Add(s.config.term)), 0)
}

// AwaitTurn returns once every earlier consumer of reader's keys has stopped, or its lease has lapsed.
func (s *Service) AwaitTurn(ctx context.Context, reader *pullerv1.Reader) (*pullerv1.AwaitTurnResponse, error) {
	sub, err := s.config.Catalog.Get(ctx, reader.Name)
	if err == nil && (int(reader.Part) >= len(sub.Parts) || sub.Parts[reader.Part].Session < reader.Session) {
		sub, err = s.config.Catalog.Refresh(ctx, reader.Name)
	}
	if err != nil {
		return nil, err
	}
	deadline := time.Now().Add(s.TurnWait(reader))
	if time.Until(deadline) > 0 {
		occupied, silent := s.vacateAll(ctx, &pullerv1.VacateRequest{Fence: sub.Fence(), Part: reader.Part}, time.Until(deadline))
		if occupied || silent {
			wait.Sleep(ctx, time.Until(deadline))
		}
	}
	return &pullerv1.AwaitTurnResponse{}, status.FromContextError(ctx.Err()).Err()
}

// Connected reports whether any puller that answers has a consumer of that part.
func (s *Service) Connected(ctx context.Context, sub *catalog.Subscription, part uint32) bool {
	occupied, _ := s.vacateAll(ctx, &pullerv1.VacateRequest{Fence: sub.Fence(), Part: part, Current: true}, partingTime)
	return occupied
}

// vacateAll asks every member at once, and lets each wait for patience.
func (s *Service) vacateAll(ctx context.Context, request *pullerv1.VacateRequest, patience time.Duration) (occupied, silent bool) {
	request.WaitMs = uint32(patience.Milliseconds())
	ctx, cancel := context.WithTimeout(ctx, patience+s.period())
	defer cancel()
	var anyOccupied, anySilent atomic.Bool
	note := func(response *pullerv1.VacateResponse, err error) {
		switch {
		case response.GetOccupied():
			anyOccupied.Store(true)
		// A puller of an earlier release grants no leases.
		case err != nil && status.Code(err) != codes.Unimplemented:
			anySilent.Store(true)
		}
	}
	var group sync.WaitGroup
	for _, peer := range s.config.Peers() {
		group.Go(func() { note(s.peer(peer).Vacate(ctx, request)) })
	}
	note(s.Vacate(ctx, request))
	group.Wait()
	return anyOccupied.Load(), anySilent.Load()
}
