package admin

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"math"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
	"github.com/fairfeed/fairfeed/internal/front/security"
	"github.com/fairfeed/fairfeed/internal/model/sinkkind"
	"github.com/fairfeed/fairfeed/internal/tidb/filter"
	"github.com/fairfeed/fairfeed/internal/tidb/view"
)

// maxListedNames bounds those of a ListChange.
const maxListedNames = 1000

// listForCreate gives a spec its list, if its rules need one.
func (s *Service) listForCreate(ctx context.Context, spec *catalog.Spec) (*fairfeedv1.ListChange, error) {
	given := subscription.RulesOf(spec.Options)
	rules, err := s.checkRules(ctx, given, catalog.Rules{}, spec.Options.StartTs)
	if err != nil || !rules.Narrows() {
		return nil, err
	}
	trail, err := s.trail(ctx, filter.EveryTable, []uint64{spec.Options.StartTs}, rules)
	if err != nil {
		return nil, err
	}
	resolved, err := rules.Resolve(trail, view.Command{Given: view.Spec(given)})
	spec.List = resolved.List
	return listChange(rules, resolved), invalidIf(err)
}

// listForChange gives a change of rules its list.
func (s *Service) listForChange(ctx context.Context, change *catalog.Change, confirmed string) (*fairfeedv1.ListChange, error) {
	sub, err := s.cfg.Catalog.Refresh(ctx, change.Name)
	if change.ListOf = sub; err != nil || len(sub.Tables) == 0 || sub.Failure != "" { // The catalog refuses those.
		return nil, err
	}
	former, err := s.cfg.Tables.Extended(ctx, sub, math.MaxUint64)
	if err != nil {
		return nil, err
	}
	isUpgraded := admitAsBefore(change, sub, former)
	acked, changed := s.cfg.Catalog.Progress(sub), change.RulesFor(sub)
	rules, err := s.checkRules(ctx, changed, sub.Rules(), acked.Slowest().TS)
	if err != nil {
		return nil, err
	}
	followed, checked := filter.EveryTable, s.cfg.Tables.CheckedTS(sub, former, acked)
	if stop, err := s.cfg.Tables.CheckRecord(ctx, former, checked); stop != nil || err != nil {
		return nil, cmp.Or(err, invalidIf(stop))
	}
	if !former.Narrows() && !rules.Narrows() {
		followed = filter.Union(sub.Tables, changed.Tables)
	}
	trail, err := s.trail(ctx, followed, []uint64{acked.Slowest().TS, checked}, former, rules)
	if err != nil {
		return nil, err
	}
	command, err := s.commandOver(ctx, sub, acked, former, trail)
	if err != nil {
		return nil, err
	}
	command.Given, command.IsExact = view.Spec(change.Given(sub)), sub.Snapshot && !sub.Rolling && acked.Slowest().TS <= sub.StartTS && acked.OwesRows()
	command.IsUpgraded = isUpgraded
	resolved, err := rules.Resolve(trail, command)
	if err != nil {
		return nil, invalidIf(err)
	}
	change.List, change.ListDiffers, change.ListAdds = resolved.List, resolved.Differs, resolved.AddsTables
	change.ListAdmits, change.ListRolls, change.ListWithholds = resolved.Admits, resolved.Turns && !command.IsExact, resolved.MayWithhold
	listed := listChange(rules, resolved)
	if resolved.Withholds {
		listed.Kept = keptBy(sub.Options().Sink)
	}
	return listed, checkConfirmed(listed, confirmed)
}

// commandOver returns a command that replaces former rules, whose list it takes back to the start of a trail.
func (s *Service) commandOver(ctx context.Context, sub *catalog.Subscription, acked catalog.Progress, former *view.Rules, trail view.Trail) (_ view.Command, err error) {
	command := view.Command{Former: former, CheckedTS: s.cfg.Tables.CheckedTS(sub, former, acked), PositionTS: acked.Slowest().TS}
	if !former.Narrows() {
		return command, nil
	}
	if command.HorizonTS, err = s.cfg.Store.Safepoint(ctx); err != nil || former.Answers(trail[0]().TS) {
		return command, err
	}
	if command.Former, err = former.Extend(trail); err != nil {
		return command, status.Errorf(codes.OutOfRange, "subscription %q: %v", sub.Name, err)
	}
	return command, nil
}

// keptBy says what the sink at uri keeps of values that come to be withheld, if anything.
func keptBy(uri string) string {
	switch kind := sinkkind.Of(uri); {
	case sinkkind.SkipsOf(uri).Any():
		return "an archive keeps the rows and values that it already has; delete them there"
	case kind.IsFolder:
		return "the files and snapshots that are already written keep these values, until they expire or you delete them"
	case uri != "" && !kind.KeepsPositions:
		return "the messages that are already sent keep these values, until their topic or receiver drops them"
	}
	return ""
}

// listForSeek returns sub with a list that has settled the DDLs which the seek skips or undoes.
func (s *Service) listForSeek(
	ctx context.Context, sub *catalog.Subscription, req *fairfeedv1.SeekSubscriptionRequest,
) (*catalog.Subscription, *fairfeedv1.ListChange, error) {
	rules, err := sub.Rules().View()
	if err != nil || len(sub.Tables) == 0 {
		return sub, nil, err
	}
	if !rules.Narrows() {
		return s.skipRenames(ctx, sub, rules, req)
	}
	acked := s.cfg.Catalog.Progress(sub)
	checked := s.cfg.Tables.CheckedTS(sub, rules, acked)
	starts := []uint64{acked.Slowest().TS, checked, req.Ts}
	switch stop, err := s.cfg.Tables.CheckRecord(ctx, rules, checked); {
	case err != nil || stop != nil && req.Ts != 0 && req.Ts <= max(checked, acked.Slowest().TS):
		return nil, nil, cmp.Or(err, invalidIf(stop))
	case stop != nil: // The DDLs that would lead from the list to the present tables are as good as lost.
		starts = []uint64{req.Ts}
	}
	trail, err := s.trail(ctx, filter.EveryTable, starts, rules)
	if err != nil {
		return nil, nil, err
	}
	if first := trail[0](); first.TS > max(checked, acked.Slowest().TS) && !rules.Answers(math.MaxUint64) {
		rules = rules.MigrateUnseen(first)
	} else if !rules.Answers(math.MaxUint64) {
		rules, err = s.cfg.Tables.Extended(ctx, sub, first.TS)
	}
	if err != nil {
		return nil, nil, err
	}
	return s.resolveSeek(ctx, sub, acked, rules, trail, req)
}

func (s *Service) resolveSeek(
	ctx context.Context, sub *catalog.Subscription, acked catalog.Progress, rules *view.Rules, trail view.Trail, req *fairfeedv1.SeekSubscriptionRequest,
) (*catalog.Subscription, *fairfeedv1.ListChange, error) {
	command, err := s.commandOver(ctx, sub, acked, rules, trail)
	if err != nil {
		return nil, nil, err
	}
	command.HasFailed, command.HasStopped, command.HasSink = sub.Failure != "", sub.Stopped(acked) != "", sub.Options().Sink != ""
	resolved, err := command.Former.Resolve(trail, command)
	if err != nil {
		return nil, nil, status.Error(codes.FailedPrecondition, err.Error())
	}
	listed := listChange(rules, resolved)
	switch {
	case !listed.HistoryLost:
	case rules.Narrows() && security.CallerIs(ctx, security.Consumer):
		return nil, nil, status.Errorf(codes.PermissionDenied, "subscription %q withholds data and has lost its history, so only an administrator may seek it", sub.Name)
	case req.Confirmed == "" && !req.Preview:
		return nil, nil, status.Errorf(codes.FailedPrecondition, "subscription %q no longer has the DDLs since its position, which may have moved its tables; "+
			"seek with preview to see which tables it would send, and then with the digest of those as confirmed", sub.Name)
	}
	return sub.WithList(resolved.List), listed, checkConfirmed(listed, req.Confirmed)
}

// skipRenames is listForSeek for rules that withhold nothing. It refuses to skip a rename that would drop a table from the copy.
// A snapshot is the only way past DDLs that cannot be read, so it needs none, unless a stream has stopped at one.
func (s *Service) skipRenames(
	ctx context.Context, sub *catalog.Subscription, rules *view.Rules, req *fairfeedv1.SeekSubscriptionRequest,
) (*catalog.Subscription, *fairfeedv1.ListChange, error) {
	acked := s.cfg.Catalog.Progress(sub)
	checked := s.cfg.Tables.CheckedTS(sub, rules, acked)
	if req.Ts != 0 && req.Ts <= checked || sub.Rules().DropsRenamed && !sub.Rules().StopsAtSwaps {
		return sub, nil, nil
	}
	now, err := s.cfg.Catalog.Now(ctx)
	if err != nil {
		return nil, nil, err
	}
	to := min(cmp.Or(req.Ts, now), now)
	trail, err := s.cfg.Tables.Trail(ctx, sub.Tables, checked, to)
	if status.Code(err) == codes.OutOfRange {
		trail, err = s.cfg.Tables.Trail(ctx, sub.Tables, to, to)
	}
	// The catalog refuses a target whose own history is gone.
	if status.Code(err) == codes.OutOfRange || err != nil && (req.Snapshot || req.Rolling) && sub.Stopped(acked) == "" {
		return sub, nil, nil
	} else if err != nil {
		return nil, nil, err
	}
	return s.resolveSeek(ctx, sub, acked, rules, trail, req)
}

func listChange(rules *view.Rules, resolved view.Resolution) *fairfeedv1.ListChange {
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %q %q", resolved.NewlySent, resolved.NewlyWaiting, resolved.LeftOut))
	some := func(names []string) []string { return names[:min(len(names), maxListedNames)] }
	return &fairfeedv1.ListChange{
		NewlySent: some(resolved.NewlySent), NewlySentCount: uint64(len(resolved.NewlySent)), NewlyWaiting: some(resolved.NewlyWaiting),
		LeftOut: some(resolved.LeftOut), LeftOutCount: uint64(len(resolved.LeftOut)),
		NewTablesWait: rules.NewTablesWait(), HistoryLost: resolved.HistoryLost, Digest: fmt.Sprintf("%x", digest[:16]),
	}
}

func checkConfirmed(listed *fairfeedv1.ListChange, confirmed string) error {
	if confirmed != "" && confirmed != listed.Digest {
		return status.Error(codes.Aborted, "the tables have changed since the preview, so nothing was done; try again")
	}
	return nil
}

// preview describes sub as it still is.
func (s *Service) preview(ctx context.Context, sub *catalog.Subscription, listed *fairfeedv1.ListChange) *fairfeedv1.Subscription {
	out := s.describe(ctx, sub, 0)
	out.ListChange = listed
	return out
}
