package admin

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/front/monitor"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/filter"
	"github.com/fairfeed/fairfeed/internal/tidb/view"
)

// acceptRules refuses rules that do not suit the tables, or that would leave out less than was meant. It returns
// their lineage, for streams that begin at ts, or now if that is 0. The former rules may have yet to follow the DDLs from untraced.
func (s *Service) acceptRules(ctx context.Context, rules, former catalog.Rules, ts uint64, untraced ...uint64) (lineage []byte, _ error) {
	parsed, err := rules.View()
	if err == nil {
		err = invalidIf(cmp.Or(filter.CheckMarks(rules.Tables, former.Tables), filter.CheckMarks(rules.Columns, former.Columns)))
	}
	if err == nil {
		err = s.checkExclusions(ctx, rules.Tables, former.Tables, ts)
	}
	if err != nil || !rules.Narrow() {
		return rules.Lineage, err
	}
	earlier, err := former.View()
	if err != nil {
		return nil, err
	}
	untraced = append(untraced, ts)
	trail, err := s.trail(ctx, rules.Tables, untraced...)
	if starts := parsed.LastSeen(trail); len(starts) > 0 {
		trail, err = s.trail(ctx, rules.Tables, append(starts, untraced...)...)
	}
	if err != nil {
		return nil, err
	}
	if err := parsed.Accept(trail, rules.Tables, earlier); err != nil {
		return nil, invalidIf(err)
	}
	if err := s.checkCopies(ctx, parsed, trail[len(trail)-1]().TS); err != nil {
		return nil, err
	}
	if len(former.Tables) == 0 && ts < trail[len(trail)-1]().TS {
		if err := s.checkPast(ctx, parsed, trail, ts); err != nil {
			return nil, err
		}
	}
	lineage, err = parsed.Lineage()
	return lineage, invalidIf(err)
}

func (s *Service) checkCopies(ctx context.Context, rules *view.Rules, ts uint64) error {
	refusal, err := rules.CheckCopies(ctx, func(ctx context.Context, span keys.Range) (key, value []byte, _ error) {
		return s.cfg.FirstRow(ctx, span, ts, false)
	})
	if err != nil {
		return status.Errorf(codes.Unavailable, "cannot tell whether some table is a copy of a withheld one: %v", err)
	}
	return invalidIf(refusal)
}

// checkPast refuses to begin at ts, before a subscription was created, if some table was a copy then.
func (s *Service) checkPast(ctx context.Context, rules *view.Rules, trail view.Trail, ts uint64) error {
	if trail[0]().TS > ts { // It begins now, or the catalog will say that this history is gone.
		return nil
	}
	rules.DoubtPast(trail, ts)
	return s.checkCopies(ctx, rules, ts)
}

func checkSize(kept []string, added ...[]string) error {
	return invalidIf(filter.CheckSize(kept, slices.Concat(added...)))
}

func checkChangedSize(rules catalog.Rules, req *fairfeedv1.ChangeSubscriptionRequest) error {
	kept := slices.DeleteFunc(slices.Clone(rules.Tables), func(rule string) bool { return slices.Contains(req.AddTables, rule) })
	if req.Columns == nil {
		kept = append(kept, rules.Columns...)
	}
	if req.Where == nil {
		kept = append(kept, rules.Where...)
	}
	return cmp.Or(checkSize(nil, req.RescanTables), checkSize(kept, req.AddTables, req.Columns.GetRules(), req.Where.GetRules()))
}

func invalidIf(err error) error {
	if err == nil {
		return nil
	}
	return status.Error(codes.InvalidArgument, err.Error())
}

func (s *Service) checkExclusions(ctx context.Context, rules, former []string, ts uint64) error {
	exclusions := filter.NewExclusions(rules, former)
	if len(exclusions) == 0 {
		return nil
	}
	if _, err := filter.Parse(rules); err != nil {
		return invalidIf(err)
	}
	trail, err := s.trail(ctx, []string{"*.*"}, ts)
	if err != nil {
		return err
	}
	names := view.NamesOn(trail, rules)
	if names.CheckExclusions(exclusions) == nil {
		return nil
	}
	// A database may have no table yet, as TiDB's own `test`.
	now, err := s.cfg.Catalog.Now(ctx)
	if err != nil {
		return err
	}
	databases, err := s.cfg.Tables.Databases(ctx, now)
	for _, database := range databases {
		names.Add(database, "")
	}
	return cmp.Or(err, invalidIf(names.CheckExclusions(exclusions)))
}

// trail leads up to now, from the earliest of starts whose history the store still has.
func (s *Service) trail(ctx context.Context, rules []string, starts ...uint64) (view.Trail, error) {
	now, err := s.cfg.Catalog.Now(ctx)
	if err != nil {
		return nil, err
	}
	for _, from := range slices.Sorted(slices.Values(starts)) {
		if from == 0 || from > now {
			continue
		}
		if trail, err := s.cfg.Tables.Trail(ctx, rules, from, now); status.Code(err) != codes.OutOfRange {
			return trail, err
		}
	}
	return s.cfg.Tables.Trail(ctx, rules, now, now)
}

// resumeTS returns where sub's streams may begin, or 0 if none can.
func (s *Service) resumeTS(sub *catalog.Subscription) uint64 {
	if sub.Failure != "" {
		return 0
	}
	return s.cfg.Catalog.Progress(sub).Slowest().TS
}

// traceStarts is catalog.Subscription.TraceStarts for all of sub's streams that can begin.
func (s *Service) traceStarts(sub *catalog.Subscription, rules *view.Rules) []uint64 {
	if sub.Failure != "" {
		return nil
	}
	return sub.TraceStarts(rules, s.cfg.Catalog.Progress(sub))
}

// BeginLineage gives one to sub's rules, which were stored with none. It begins at the upgrade, however late or often that is found.
func (s *Service) BeginLineage(ctx context.Context, sub *catalog.Subscription, rules *view.Rules) error {
	since, err := s.cfg.Catalog.TracedSince(ctx)
	if err != nil {
		return err
	}
	trail, err := s.trail(ctx, sub.Tables, max(since, s.resumeTS(sub)))
	if err == nil {
		rules.Begin(trail)
	}
	return err
}

// acceptChange is acceptRules for a change of sub's.
func (s *Service) acceptChange(ctx context.Context, sub *catalog.Subscription, rules catalog.Rules) (lineage []byte, _ error) {
	former, err := sub.Rules().View()
	if err == nil && former.LacksLineage() {
		if err = s.BeginLineage(ctx, sub, former); err == nil {
			rules.Lineage, err = former.Lineage()
		}
	}
	if err != nil {
		return nil, err
	}
	return s.acceptRules(ctx, rules, sub.Rules(), s.resumeTS(sub), s.traceStarts(sub, former)...)
}

// retrace has sub's rules follow the renames that a seek to ts skips or undoes.
func (s *Service) retrace(ctx context.Context, sub *catalog.Subscription, ts uint64) error {
	rules := sub.Rules()
	parsed, err := rules.View()
	if err != nil || !parsed.Traced() {
		return err
	}
	trail, err := s.trail(ctx, rules.Tables, append(s.traceStarts(sub, parsed), ts)...)
	if err != nil {
		return err
	}
	if parsed.LacksLineage() {
		if err := s.BeginLineage(ctx, sub, parsed); err != nil {
			return err
		}
	}
	parsed.Date(max(sub.ID, sub.Edition))
	if parsed.Retrace(trail); ts < sub.ID {
		if err := s.checkPast(ctx, parsed, trail, ts); err != nil {
			return err
		}
	}
	return s.cfg.Catalog.KeepLineage(ctx, sub, parsed)
}

// addNarrowing says where a subscription's rules have stopped it, and what they leave out under other names.
func addNarrowing(out *fairfeedv1.Subscription, standing catalog.Standing) {
	if reason := standing.Subscription.Stopped(standing.Progress); reason != "" && out.State < fairfeedv1.Subscription_PAUSED {
		out.State, out.StateReason = fairfeedv1.Subscription_FAILED, "its stream has stopped: "+reason
	}
	if standing.Subscription.Rules().WithholdRows() {
		concealRanges(out)
	}
	inherited, held := standing.Subscription.Inherited()
	if len(held) > 0 {
		out.StateReason = join(out.StateReason, "it holds back what may have withheld data, until `change --add-table` names it: "+monitor.Some(held))
	}
	if len(inherited) > 0 {
		out.StateReason = join(out.StateReason, "its rules for columns and rows take "+monitor.Some(inherited))
	}
}
