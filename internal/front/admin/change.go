package admin

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/control/catalog/command"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// hearingPatience ends before the command line gives up.
const hearingPatience = 10 * time.Second

// ChangeSubscription refuses no scan for its length: a rolling one holds no history back.
func (s *Service) ChangeSubscription(ctx context.Context, req *fairfeedv1.ChangeSubscriptionRequest) (*fairfeedv1.Subscription, error) {
	if req.GetPreview() {
		ctx = catalog.DryRun(ctx)
	}
	if changed, err := s.changeReplicasParts(ctx, req); changed != nil || err != nil {
		return changed, err
	}
	if err := s.resolveTables(ctx, req); err != nil {
		return nil, s.refuse(err)
	}
	return s.change(ctx, req)
}

// change takes a request that may name the keys of tables.
func (s *Service) change(ctx context.Context, req *fairfeedv1.ChangeSubscriptionRequest) (*fairfeedv1.Subscription, error) {
	var listed *fairfeedv1.ListChange
	change, err := command.ParseChange(req)
	if err == nil && len(change.Add) > 0 {
		err = s.checkKeys(ctx, change.Add, 0, req.SqlKeysOnly)
	}
	if err == nil {
		err = s.checkChange(ctx, change)
	}
	if err == nil && change.OfRules() {
		listed, err = s.listForChange(ctx, &change, req.Confirmed)
	}
	if err != nil {
		return nil, s.refuse(err)
	}
	change.CheckClear = func(uri string) error { return s.checkClear(ctx, uri, true) }
	count := func(ctx context.Context, set keys.Set) (admission.Census, error) {
		census, err := s.takeCensus(ctx, set)
		if sub := s.cfg.Catalog.Cached(change.Name); err == nil && sub != nil && change.Parts > 1 {
			err = s.prepareDivision(ctx, &census, sub.Rules())
		}
		return census, err
	}
	sub, err := afterClears(ctx, func() (*catalog.Subscription, error) { return s.cfg.Catalog.Change(ctx, change, count) })
	if err != nil {
		return nil, s.refuse(err)
	}
	if req.Preview {
		return s.previewChange(ctx, sub, listed)
	}
	s.cfg.Logger.Info("changed a subscription", "subscription", sub.Name, "edition", sub.Edition, "ranges", len(sub.Ranges), "parts", len(sub.Parts))
	if change.MustBeHeard(sub) {
		if err := s.awaitHeard(ctx, sub); err != nil {
			return nil, err
		}
	}
	out := s.describe(ctx, sub, defaultSlowest)
	out.ListChange = listed
	return out, nil
}

// awaitHeard returns once no puller goes on with a stream from before sub's last change.
func (s *Service) awaitHeard(ctx context.Context, sub *catalog.Subscription) error {
	ctx, cancel := context.WithTimeout(ctx, hearingPatience)
	defer cancel()
	if err := s.cfg.AwaitHeard(ctx, sub); err != nil {
		return status.Errorf(codes.Unavailable, "the change is stored, but some streams may not follow it until a repeat of this request succeeds: "+
			"%s, and a puller that is gone is waited for during one minute", status.Convert(err).Message())
	}
	return nil
}

// awaitAllHeard is awaitHeard for every subscription that has been changed. A puller hears of them in order.
func (s *Service) awaitAllHeard(ctx context.Context) error {
	if err := s.cfg.Catalog.Confirm(ctx); err != nil {
		return err
	}
	changed := slices.DeleteFunc(s.cfg.Catalog.All(), func(sub *catalog.Subscription) bool { return len(sub.Head.CreatedDigest) == 0 })
	if len(changed) == 0 {
		return nil
	}
	return s.awaitHeard(ctx, slices.MaxFunc(changed, func(a, b *catalog.Subscription) int { return cmp.Compare(a.Revision(), b.Revision()) }))
}

// checkChange puts new tables and parts to the tests of a create.
func (s *Service) checkChange(ctx context.Context, change catalog.Change) error {
	sub, err := s.cfg.Catalog.Refresh(ctx, change.Name)
	if err == nil && change.OfRules() {
		err = s.checkRoutes(ctx, sub.Options().Sink, sub.Options().Sink, change.RulesFor(sub).Tables)
	}
	if err != nil || change.Parts <= len(sub.Parts) {
		return err
	}
	spec := sub.Options()
	spec.Parts = uint32(change.Parts)
	_, err = s.checkSink(ctx, spec, sub.ID, spec.Sink)
	return err
}
