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
	"github.com/fairfeed/fairfeed/internal/tidb/filter"
	"github.com/fairfeed/fairfeed/internal/tidb/view"
)

// checkRules refuses rules that would leave out less than was meant, for streams that begin at ts, or now if that is 0.
func (s *Service) checkRules(ctx context.Context, rules, former catalog.Rules, ts uint64) (*view.Rules, error) {
	rules.List, rules.Lineage = nil, nil
	_, err := rules.View()
	if err == nil {
		err = invalidIf(cmp.Or(filter.CheckMarks(rules.Tables, former.Tables), filter.CheckMarks(rules.Columns, former.Columns),
			filter.CheckMarks(rules.NewTables, former.NewTables), filter.CheckOrder(rules.Tables, former.Tables)))
	}
	if err == nil {
		err = s.checkExclusions(ctx, rules.Tables, former.Tables, ts)
	}
	if err != nil {
		return nil, err
	}
	return view.Propose(view.Spec(rules))
}

func checkSize(kept []string, added ...[]string) error {
	return invalidIf(filter.CheckSize(kept, slices.Concat(added...)))
}

func checkChangedSize(rules catalog.Rules, req *fairfeedv1.ChangeSubscriptionRequest) error {
	added := slices.Concat(req.AddTables, req.Tables.GetRules(), req.Columns.GetRules(), req.Where.GetRules(), req.NewTables.GetRules())
	if req.Tables != nil {
		rules.Tables = nil
	}
	kept := slices.Concat(rules.Tables, rules.NewTables, stays(rules.Columns, req.Columns), stays(rules.Where, req.Where))
	kept = slices.DeleteFunc(kept, func(rule string) bool { return slices.Contains(added, rule) })
	return cmp.Or(checkSize(nil, req.RescanTables), checkSize(kept, added))
}

// stays returns those of some rules for columns or rows that given does not replace, and perhaps given's own.
func stays(rules []string, given *fairfeedv1.Rules) []string {
	if given == nil {
		return rules
	}
	return view.Merge(rules, given.Rules)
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
	parsed, err := filter.Parse(rules)
	if err != nil {
		return invalidIf(err)
	}
	trail, err := s.trail(ctx, filter.Reversed(exclusions), []uint64{ts})
	if err != nil {
		return err
	}
	names, present, decided := filter.NewNames(rules), filter.NewNames(nil), filter.NewNames(nil)
	for step := range trail.Steps() {
		for _, c := range step.Changes {
			if c.After != nil {
				names.Add(c.After.Database, c.After.Name)
				present.Add(c.After.Database, c.After.Name)
			}
			if t := c.After; t != nil && (!parsed.Matches(t.Database, t.Name) || parsed.Spells(t.Database, t.Name)) {
				decided.Add(t.Database, t.Name)
			}
		}
	}
	if err := present.CheckDecided(exclusions, decided); err != nil {
		return invalidIf(err)
	}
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
func (s *Service) trail(ctx context.Context, rules []string, starts []uint64, near ...*view.Rules) (view.Trail, error) {
	now, err := s.cfg.Catalog.Now(ctx)
	if err != nil {
		return nil, err
	}
	for _, from := range slices.Sorted(slices.Values(starts)) {
		if from == 0 || from > now {
			continue
		}
		if trail, err := s.cfg.Tables.Trail(ctx, rules, from, now, near...); status.Code(err) != codes.OutOfRange {
			return trail, err
		}
	}
	return s.cfg.Tables.Trail(ctx, rules, now, now, near...)
}

// addNarrowing says where a subscription's rules have stopped it, and what they leave out under other names.
func (s *Service) addNarrowing(out *fairfeedv1.Subscription, standing catalog.Standing) {
	if reason := standing.Stopped(standing.Progress); reason != "" && out.State < fairfeedv1.Subscription_PAUSED {
		out.State, out.StateReason = fairfeedv1.Subscription_FAILED, "its stream has stopped: "+reason
	}
	if standing.Subscription.Rules().WithholdRows() {
		concealRanges(out)
	}
	if s.cfg.Tables == nil {
		return
	}
	listed := s.cfg.Tables.Status(standing.Subscription)
	addLacks(out, listed.Waiting, func(table view.Waiting) *fairfeedv1.Lack {
		return &fairfeedv1.Lack{Database: table.Database, Table: table.Name, Reason: table.Reason, Remedy: table.Remedy}
	})
	if listed.Unknown != "" && standing.Failure == "" {
		addLacks(out, []string{listed.Unknown}, func(why string) *fairfeedv1.Lack {
			return &fairfeedv1.Lack{Reason: "some of its tables may be waiting to be named: " + why, Remedy: "look again in a few seconds"}
		})
	}
	var skipped []string
	for name, until := range listed.Skipped {
		if standing.Progress.Slowest().TS < until {
			skipped = append(skipped, name)
		}
	}
	slices.Sort(skipped)
	addLacks(out, skipped, func(name string) *fairfeedv1.Lack {
		return &fairfeedv1.Lack{
			Reason: "for some of the past that it has yet to read, it does not send " + name,
			Remedy: "let its consumers catch up; or first, if that is a table that has been dropped, name it with `subscription change --add-table`",
		}
	})
	if implied := listed.Implied; len(implied.Tables)+len(implied.Columns)+len(implied.Where) > 0 {
		out.ImpliedRules = &fairfeedv1.ImpliedRules{Tables: implied.Tables, Columns: implied.Columns, Where: implied.Where}
	}
	note := func(text string, names []string) {
		if len(names) > 0 {
			out.StateReason = join(out.StateReason, text+monitor.Some(names))
		}
	}
	note("it sends no table of an online schema change: ", listed.Shadows)
	note("its rules for columns and rows take ", listed.Inherited)
}
