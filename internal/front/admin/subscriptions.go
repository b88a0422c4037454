package admin

import (
	"cmp"
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
	"github.com/fairfeed/fairfeed/internal/front/security"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// CreateSubscription replies with what is known at acceptance.
func (s *Service) CreateSubscription(ctx context.Context, req *fairfeedv1.CreateSubscriptionRequest) (*fairfeedv1.Subscription, error) {
	if err := checkSize(nil, req.GetSpec().GetTables(), req.GetSpec().GetColumns(), req.GetSpec().GetWhere(), req.GetSpec().GetNewTables()); err != nil {
		return nil, s.refuse(err)
	}
	if req.GetPreview() && req.Claim {
		return nil, status.Error(codes.InvalidArgument, "a create takes either preview or claim")
	} else if req.GetPreview() {
		ctx = catalog.DryRun(ctx)
	}
	s.handPartsToReplica(ctx, req.GetSpec())
	spec, err := subscription.ParseSpec(req.GetSpec())
	if err != nil {
		return nil, s.refuse(err)
	}
	sub, err := s.cfg.Catalog.Find(ctx, spec)
	if err != nil {
		return nil, s.refuse(err)
	}
	if spec.Claim = req.Claim; sub != nil && req.Claim {
		if _, err := s.cfg.Catalog.Claim(ctx, []string{sub.Name}, s.takeCensus); err != nil {
			return nil, s.refuse(err)
		}
	}
	if sub != nil {
		return s.describe(ctx, sub, defaultSlowest), nil
	}
	if err := s.checkKeys(ctx, spec.Ranges, spec.Options.StartTs, req.SqlKeysOnly || len(spec.Options.Tables) > 0); err != nil {
		return nil, s.refuse(err)
	}
	listed, err := s.listForCreate(ctx, &spec)
	if err != nil {
		return nil, s.refuse(err)
	}
	found, err := s.checkSink(ctx, req.Spec, 0, "")
	if err != nil {
		return nil, s.refuse(err)
	}
	spec.SinkPlace, spec.Folder = found.GetPlace(), folderOf(spec.Options.Sink, found)
	if err := s.checkClear(ctx, spec.Options.Sink, spec.Snapshot()); err != nil {
		return nil, s.refuse(err)
	}
	var census admission.Census
	followed, err := s.followedKeys(ctx, spec.Options.Tables, spec.Ranges)
	if err == nil && s.cfg.CheckStreams != nil {
		err = s.cfg.CheckStreams(spec.Options, len(followed))
	}
	switch {
	case err != nil:
	case spec.Snapshot():
		census, err = s.admit(ctx, snapshotRequest{followed, spec.Rolling(), spec.Options.ScanRowsPerSecond, spec.Options.Priority})
	case spec.Options.Parts > 1:
		census, err = s.takeCensus(ctx, followed)
	}
	if rules := subscription.RulesOf(spec.Options); err == nil && spec.Options.Parts > 1 {
		rules.List = spec.List
		err = s.prepareDivision(ctx, &census, rules)
	}
	if err == nil {
		sub, err = afterClears(ctx, func() (*catalog.Subscription, error) { return s.cfg.Catalog.Create(ctx, spec, census) })
	}
	if err != nil {
		return nil, s.refuse(err)
	}
	if req.Preview {
		return s.previewCreate(ctx, sub, listed)
	}
	s.cfg.Logger.Info("created a subscription", "subscription", sub.Name, "ranges", len(sub.Ranges), "start_ts", sub.StartTS)
	out := s.describeAccepted(ctx, sub)
	out.ListChange = listed
	return out, nil
}

// SeekSubscription admits a new snapshot as a create does.
func (s *Service) SeekSubscription(ctx context.Context, req *fairfeedv1.SeekSubscriptionRequest) (*fairfeedv1.Subscription, error) {
	sub, err := s.cfg.Catalog.Refresh(ctx, req.GetName())
	if err == nil && security.CallerIs(ctx, security.Consumer) && sub.Options().Sink != "" {
		return nil, status.Errorf(codes.PermissionDenied, "subscription %q is delivered to a sink, so only an administrator may seek it", sub.Name)
	}
	if err == nil && security.CallerIs(ctx, security.Consumer) {
		err = s.cfg.Catalog.AdmitConsumerSeek(sub)
	}
	// A seek lets the sink of a failed subscription run again.
	if err == nil && sub.Options().Sink != "" && sub.Failure != "" && !sub.Paused {
		err = s.cfg.Sinks.CheckRoom(ctx, sub)
	}
	if err == nil && !req.Snapshot && !req.Rolling {
		s.awaitReached(ctx, sub, req.Ts)
	}
	if err == nil {
		err = s.checkClear(ctx, sub.Options().Sink, req.Snapshot || req.Rolling || len(s.cfg.Catalog.OwedAt(sub, req.Ts)) > 0)
	}
	var listed *fairfeedv1.ListChange
	if err == nil {
		sub, listed, err = s.listForSeek(ctx, sub, req)
	}
	if err == nil && req.Preview {
		return s.preview(ctx, sub, listed), nil
	}
	var followed keys.Set
	if err == nil {
		followed, err = s.followedKeys(ctx, sub.Tables, sub.Ranges)
	}
	var census admission.Census
	if err == nil && (req.Snapshot || req.Rolling) {
		census, err = s.admit(ctx, snapshotRequest{followed, req.Rolling, sub.ScanRowsPerSecond, sub.Priority})
	} else if err == nil {
		census, err = s.countOwed(ctx, sub, followed, req.Ts)
	}
	if err == nil && len(sub.Parts) > 1 {
		err = s.prepareDivision(ctx, &census, sub.Rules())
	}
	if err == nil && req.Rolling {
		sub, err = s.cfg.Catalog.SeekRolling(ctx, sub, req.Ts, census)
	} else if err == nil {
		sub, err = s.cfg.Catalog.Seek(ctx, sub, req.Ts, req.Snapshot, census)
	}
	if err != nil {
		return nil, s.refuse(err)
	}
	s.cfg.Logger.Info("started a new generation", "subscription", sub.Name, "generation", sub.Generation, "start_ts", sub.StartTS)
	out := s.describeAccepted(ctx, sub)
	out.ListChange = listed
	return out, nil
}

// countOwed takes the census of the rows that sub still owes if it begins again at ts. They were admitted once already.
func (s *Service) countOwed(ctx context.Context, sub *catalog.Subscription, followed keys.Set, ts uint64) (admission.Census, error) {
	owed := s.cfg.Catalog.OwedAt(sub, ts).Intersect(followed)
	if len(owed) == 0 {
		return admission.Census{}, nil
	}
	return s.takeCensus(ctx, owed)
}

// UpdateSubscription pauses, resumes, or changes the sink, the priority or the scan's rate limit.
func (s *Service) UpdateSubscription(ctx context.Context, req *fairfeedv1.UpdateSubscriptionRequest) (*fairfeedv1.Subscription, error) {
	if err := subscription.CheckPriority(req.GetPriority()); err != nil {
		return nil, err
	}
	if req.GetPreview() {
		ctx = catalog.DryRun(ctx)
	}
	if req.GetCopy() != subscription.CopyUnsaid && req.GetSink() != "" {
		return nil, subscription.ErrSinksCopy
	}
	if err := s.updateSink(ctx, req); err != nil {
		return nil, err
	}
	sub, err := s.cfg.Catalog.Update(ctx, req)
	if err != nil {
		return nil, err
	}
	if req.Preview {
		return s.previewChange(ctx, sub, nil)
	}
	s.cfg.Logger.Info("updated a subscription", "subscription", sub.Name, "paused", sub.Paused,
		"priority", sub.Priority, "scan_rows_per_second", sub.ScanRowsPerSecond)
	return s.describe(ctx, sub, defaultSlowest), nil
}

// DeleteSubscription also releases the subscription's GC hold.
func (s *Service) DeleteSubscription(ctx context.Context, req *fairfeedv1.DeleteSubscriptionRequest) (*fairfeedv1.DeleteSubscriptionResponse, error) {
	if err := s.cfg.Catalog.Delete(ctx, req.GetName()); err != nil {
		return nil, err
	}
	s.cfg.Logger.Info("deleted a subscription", "subscription", req.Name)
	return &fairfeedv1.DeleteSubscriptionResponse{}, nil
}

// Ack returns once the position is durable.
func (s *Service) Ack(ctx context.Context, req *fairfeedv1.AckRequest) (*fairfeedv1.AckResponse, error) {
	if err := s.cfg.Catalog.Ack(ctx, req.GetName(), req.GetPosition()); err != nil {
		return nil, err
	}
	return &fairfeedv1.AckResponse{}, nil
}

// ExportSubscriptions includes every position acknowledged before the call.
func (s *Service) ExportSubscriptions(ctx context.Context, req *fairfeedv1.ExportSubscriptionsRequest) (*fairfeedv1.Export, error) {
	return s.cfg.Catalog.ExportPage(ctx, cmp.Or(req, &fairfeedv1.ExportSubscriptionsRequest{}).After)
}

// ImportSubscriptions lists the export's subscriptions. They were admitted once
// already, so a long snapshot is paced and never refused.
func (s *Service) ImportSubscriptions(ctx context.Context, export *fairfeedv1.Export) (*fairfeedv1.ListSubscriptionsResponse, error) {
	if err := s.validateSinks(export); err != nil {
		return nil, s.refuse(err)
	}
	subs, err := s.cfg.Catalog.Import(ctx, export, s.takeCensus)
	if err != nil {
		return nil, s.refuse(err)
	}
	s.cfg.Logger.Info("imported subscriptions", "count", len(subs))
	return s.list(ctx, subs), nil
}

// ClaimSubscriptions is like an import of the held subscriptions over themselves.
func (s *Service) ClaimSubscriptions(ctx context.Context, req *fairfeedv1.ClaimSubscriptionsRequest) (*fairfeedv1.ListSubscriptionsResponse, error) {
	subs, err := s.cfg.Catalog.Claim(ctx, req.GetNames(), s.takeCensus)
	if err != nil {
		return nil, s.refuse(err)
	}
	s.cfg.Logger.Info("claimed subscriptions", "count", len(subs))
	return s.list(ctx, subs), nil
}
