package lease

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
)

// A puller serves legs only while it is listed among the grantors. So once each of those has heard
// of a change in place, no stream can get any further without knowing of it.

var errUnlisted = status.Error(codes.Unavailable, "this puller is out of touch with etcd, and cannot tell whether the subscription has changed")

// CheckListed fails unless the puller is sure to be among the grantors. It takes no lock, since a leg calls it for each message.
func (s *Service) CheckListed() error {
	if until := s.listedUntil.Load(); until == nil || time.Until(*until) <= 0 {
		return errUnlisted
	}
	return nil
}

// AwaitFirstListing gives a puller that has just started some time to get among the grantors.
func (s *Service) AwaitFirstListing(ctx context.Context) {
	const patience, poll = 10 * time.Second, 10 * time.Millisecond
	for began := time.Now(); s.listedUntil.Load() == nil && time.Since(began) < patience; {
		if !wait.Sleep(ctx, poll) {
			return
		}
	}
}

// Hear returns once the puller's catalog has a revision.
func (s *Service) Hear(ctx context.Context, request *pullerv1.HearRequest) (*pullerv1.HearResponse, error) {
	return &pullerv1.HearResponse{}, s.config.Catalog.AwaitRevision(ctx, request.Revision)
}

// AwaitHeard returns once every puller that may serve legs knows of sub. If ctx ends first, the error names those that may not.
func (s *Service) AwaitHeard(ctx context.Context, sub *catalog.Subscription) error {
	var heard sync.Map
	hasHeard := func(address string) bool { _, found := heard.Load(address); return found }
	for awaited := "etcd"; ; {
		// A puller that is listed later reads the catalog first.
		if grantors, err := s.registry.list(ctx); err == nil {
			pullers := slices.DeleteFunc(unsettled(grantors, sub.Revision()), hasHeard)
			var group sync.WaitGroup
			for _, address := range pullers {
				group.Go(func() {
					if s.tell(ctx, address, &pullerv1.HearRequest{Revision: sub.Revision()}) == nil {
						heard.Store(address, true)
					}
				})
			}
			group.Wait()
			if pullers = slices.DeleteFunc(pullers, hasHeard); len(pullers) == 0 {
				return nil
			}
			awaited = "puller " + strings.Join(slices.Sorted(slices.Values(pullers)), " and puller ")
		}
		if !wait.Sleep(ctx, partingTime) {
			return status.Errorf(codes.Unavailable, "%s has not answered", awaited)
		}
	}
}

func (s *Service) tell(ctx context.Context, address string, request *pullerv1.HearRequest) (err error) {
	ctx, cancel := context.WithTimeout(ctx, s.period())
	defer cancel()
	if address == s.config.Self {
		_, err = s.Hear(ctx, request)
	} else {
		_, err = s.peer(address).Hear(ctx, request)
	}
	return err
}
