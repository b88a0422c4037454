package admin

import (
	"context"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// How many seconds a comparison waits for a watermark. The scan of a repair may have to wait its turn.
const (
	verifyPatience = 60
	repairPatience = 15 * 60
)

// VerifySubscription repairs by a rescan, so that the sink itself writes the rows, in their order among the changes.
func (s *Service) VerifySubscription(req *fairfeedv1.VerifySubscriptionRequest, stream fairfeedv1.Fairfeed_VerifySubscriptionServer) error {
	ctx := stream.Context()
	compare := func(patience uint32, repair bool) (*catalog.Subscription, *fairfeedv1.Verification, error) {
		sub, err := s.cfg.Catalog.Refresh(ctx, req.GetName())
		if err != nil {
			return nil, nil, err
		}
		outcome, err := s.cfg.Sinks.Compare(ctx, &peerv1.CompareCopyRequest{Subscription: sub.Name, Epoch: sub.Epoch, PatienceSeconds: patience, Repair: repair}, stream.Send)
		return sub, outcome, err
	}
	sub, first, err := compare(verifyPatience, req.GetRepair())
	if err != nil {
		return err
	}
	if req.GetRepair() {
		first.Rescan = append(first.Rescan, sub.LeftOut().Proto()...)
	}
	if first.Equal && len(first.Rescan) == 0 || !req.GetRepair() {
		return s.sendOutcome(stream, sub, first)
	}
	s.cfg.Logger.Info("repairing a copy", "subscription", sub.Name, "rows", len(first.Differences))
	if err := s.rescan(ctx, sub, first.Rescan); err != nil {
		return err
	}
	_, second, err := compare(repairPatience, false)
	if err != nil {
		return err
	}
	second.Repaired = first.Differences
	return s.sendOutcome(stream, sub, second)
}

func (s *Service) rescan(ctx context.Context, sub *catalog.Subscription, ranges []*fairfeedv1.KeyRange) error {
	followed := keys.SetFromProto(ranges).Intersect(sub.Ranges)
	if len(followed) == 0 {
		return nil
	}
	_, err := s.change(ctx, &fairfeedv1.ChangeSubscriptionRequest{Name: sub.Name, Rescan: &fairfeedv1.Keys{Ranges: followed.Proto()}})
	return err
}
