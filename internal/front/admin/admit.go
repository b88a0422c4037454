package admin

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

const (
	// A snapshot of over tinyShards is worth waiting to hear of every puller's costs.
	tinyShards = 32
	// briefPatience is all that a frozen puller adds to any other create.
	briefPatience = 200 * time.Millisecond
)

// snapshotRequest is a snapshot that asks to be admitted.
type snapshotRequest struct {
	ranges        keys.Set
	rolling       bool
	rowsPerSecond uint64
	priority      catalog.Priority
}

// admit takes a snapshot's census. It refuses an exact one that would outlast its GC hold; a rolling one's moves along.
func (s *Service) admit(ctx context.Context, request snapshotRequest) (admission.Census, error) {
	census, err := s.takeCensus(ctx, request.ranges)
	if err != nil {
		return census, err
	}
	s.refreshReports(ctx, census)
	if request.rolling {
		return census, nil
	}
	// A seek counts as the last of its priority too: what it passes must still end within the hold.
	last := admission.Ticket{Priority: subscription.ScanPriority(request.priority), Shards: census.Shards, Nodes: len(census.ByNode)}
	holdTTL := s.cfg.Catalog.LongestHold()
	err = cmp.Or(s.scanPlan(last, census, float64(census.Shards), 0).Forecast().Admit(holdTTL),
		census.AdmitRate(len(request.ranges), request.rowsPerSecond, holdTTL))
	if err != nil {
		return census, status.Error(codes.ResourceExhausted, err.Error())
	}
	return census, nil
}

// refreshReports refreshes what the pullers say of their costs and capacity, unless that is recent.
func (s *Service) refreshReports(ctx context.Context, census admission.Census) {
	if s.reports.recent() != nil {
		return
	}
	if census.Shards <= tinyShards {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, briefPatience)
		defer cancel()
	}
	s.inspect(ctx, &peerv1.InspectRequest{ScanCosts: true})
}

func (s *Service) scanPlan(ticket admission.Ticket, census admission.Census, left float64, spent time.Duration) admission.Scan {
	plan := admission.Scan{Census: census, Left: left, Spent: spent, Rivals: s.cfg.Catalog.Rivals(ticket), Cap: s.pageCap(), Reserved: s.scanCap() - s.pageCap()}
	plan.Costs, plan.Loads = s.reports.nodes()
	return plan
}

// takeCensus fails with a gRPC status.
func (s *Service) takeCensus(ctx context.Context, ranges keys.Set) (admission.Census, error) {
	census, err := s.censuses.Take(ctx, ranges)
	if err != nil {
		return census, catalog.Unreachable(ctx, catalog.Placement, err)
	}
	return census, nil
}
