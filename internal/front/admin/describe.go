package admin

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
	"github.com/fairfeed/fairfeed/internal/front/monitor"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

const (
	defaultSlowest = 5
	maxSlowest     = 1000
)

// DescribeSubscription answers from the cache while etcd does not, and says so.
func (s *Service) DescribeSubscription(ctx context.Context, req *fairfeedv1.DescribeSubscriptionRequest) (*fairfeedv1.Subscription, error) {
	if req.GetSlowest() > maxSlowest {
		return nil, status.Errorf(codes.InvalidArgument, "%d slowest shards is over the limit of %d", req.Slowest, maxSlowest)
	}
	reading, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	sub, err := s.cfg.Catalog.Refresh(reading, req.GetName())
	cached := status.Code(err) == codes.Unavailable || status.Code(err) == codes.DeadlineExceeded
	if cached {
		sub, err = s.cfg.Catalog.Get(ctx, req.Name)
	}
	if err != nil {
		return nil, err
	}
	describe := s.describe
	if req.WithoutKeys {
		describe = s.describeWithoutKeys
	}
	knowsImports := s.knowsImports(reading, sub)
	out := describe(ctx, sub, cmp.Or(req.Slowest, defaultSlowest))
	if !knowsImports && out.State == fairfeedv1.Subscription_RUNNING {
		out.AwaitsImport, out.WatermarkTs = true, 0
		out.StateReason = join(out.StateReason, "this puller has yet to read TiDB's definitions, which tell whether an import is running")
	}
	if req.WithTables && len(sub.Tables) > 0 {
		s.addTableNames(out, sub)
	} else if req.WithTables && s.cfg.Tables != nil {
		out.SqlKeysOnly = s.cfg.Tables.OmitsKeys(reading, sub.Ranges)
	}
	if cached {
		out.EtcdError = cmp.Or(out.EtcdError, "etcd did not answer in time") + "; this answer is from the puller's cache, and may be old"
	}
	return out, nil
}

// ListSubscriptions answers from the cache, by name.
func (s *Service) ListSubscriptions(ctx context.Context, req *fairfeedv1.ListSubscriptionsRequest) (*fairfeedv1.ListSubscriptionsResponse, error) {
	if req.GetAwaitPullers() {
		if err := s.awaitAllHeard(ctx); err != nil {
			return nil, err
		}
	}
	return s.list(ctx, subscription.SortByName(s.cfg.Catalog.All())), nil
}

func (s *Service) list(ctx context.Context, subs []*catalog.Subscription) *fairfeedv1.ListSubscriptionsResponse {
	out := &fairfeedv1.ListSubscriptionsResponse{}
	if len(subs) == 0 {
		return out
	}
	standings, in := s.inspectSubscriptions(ctx, subs, 0)
	for _, standing := range standings {
		out.Subscriptions = append(out.Subscriptions, s.status(standing, in, 0))
	}
	return out
}

func (s *Service) describe(ctx context.Context, sub *catalog.Subscription, slowest uint32) *fairfeedv1.Subscription {
	standings, in := s.inspectSubscriptions(ctx, []*catalog.Subscription{sub}, slowest)
	return withRanges(s.status(standings[0], in, slowest), standings[0].Subscription)
}

func (s *Service) describeWithoutKeys(ctx context.Context, sub *catalog.Subscription, slowest uint32) *fairfeedv1.Subscription {
	standings, in := s.inspectSubscriptions(ctx, []*catalog.Subscription{sub}, slowest)
	return s.status(standings[0], in, slowest)
}

// describeAccepted describes a generation that no consumer can have opened yet.
func (s *Service) describeAccepted(ctx context.Context, sub *catalog.Subscription) *fairfeedv1.Subscription {
	s.refreshReports(ctx, sub.Census)
	in := &inspection{now: max(sub.StartTS, tso.FromTime(sub.StartTime)), members: s.reports.recent()}
	standing := catalog.Standing{Subscription: sub, Progress: s.cfg.Catalog.Progress(sub)}
	return withRanges(s.status(standing, in, 0), sub)
}

func withRanges(out *fairfeedv1.Subscription, sub *catalog.Subscription) *fairfeedv1.Subscription {
	out.Spec.Ranges = sub.SpecRanges()
	for i, part := range sub.Parts {
		followed := part.Territory.Intersect(sub.Ranges)
		out.Parts[i].Ranges, out.Parts[i].HashedRanges = followed.Ranges.Proto(), followed.HashedRanges.Proto()
	}
	return out
}

var _ monitor.Sessions = (*Service)(nil)

// LatestSession returns the highest of a subscription's parts, or 0.
func (s *Service) LatestSession(name string) uint64 {
	if sub := s.cfg.Catalog.Cached(name); sub != nil {
		return slices.Max(sub.Head.Sessions)
	}
	return 0
}
