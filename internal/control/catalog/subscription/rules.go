package subscription

import (
	"slices"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/fail"
	"github.com/fairfeed/fairfeed/internal/tidb/filter"
	"github.com/fairfeed/fairfeed/internal/tidb/view"
)

// Rules pick a subscription's tables, and their columns and rows. KeysOnly never changes, so former rules lack it.
type Rules view.Spec

// RulesOf returns a spec's, with no list.
func RulesOf(spec *fairfeedv1.SubscriptionSpec) Rules {
	return Rules{
		Tables: spec.GetTables(), Columns: spec.GetColumns(), Where: spec.GetWhere(), NewTables: spec.GetNewTables(),
		KeysOnly:     spec.GetKeysOnly() && len(spec.Tables) > 0,
		StopsAtSwaps: spec.GetSwaps() == fairfeedv1.SubscriptionSpec_SWAPS_STOP,
		DropsRenamed: spec.GetRenames() == fairfeedv1.SubscriptionSpec_RENAMES_DROP,
	}
}

// Rules returns the present ones.
func (s *Subscription) Rules() Rules {
	rules := RulesIn(s.Head)
	if s.NewList != nil {
		rules.List, rules.Lineage = s.NewList, nil
	}
	return rules
}

// TestsRows reports whether a stream may meet a condition: a present one, or one that still holds for the past.
func (s *Subscription) TestsRows() bool {
	return len(s.Head.GetSpec().GetWhere()) > 0 || s.hadConditions != nil && s.hadConditions()
}

// RulesIn returns a head's, with their list.
func RulesIn(head *catalogv1.Head) Rules {
	rules := RulesOf(head.GetSpec())
	rules.List, rules.Lineage = head.GetAllowList(), head.GetLineage()
	return rules
}

// Narrow reports whether they may leave out some of a table that they match, or all of it.
func (r Rules) Narrow() bool {
	return len(r.Columns)+len(r.Where) > 0 || r.KeysOnly || len(filter.BarredByName(r.Tables)) > 0 || view.IsMarked(r.List)
}

func (r Rules) Equal(other Rules) bool {
	return slices.Equal(r.Tables, other.Tables) && slices.Equal(r.Columns, other.Columns) && slices.Equal(r.Where, other.Where) &&
		slices.Equal(r.NewTables, other.NewTables) && r.StopsAtSwaps == other.StopsAtSwaps && r.DropsRenamed == other.DropsRenamed
}

// View parses them.
func (r Rules) View() (*view.Rules, error) {
	parsed, err := view.Parse(view.Spec(r))
	if err == nil {
		_, err = filter.ParseSome(r.NewTables)
	}
	switch {
	case len(r.Tables) == 0 && (r.Narrow() || len(r.NewTables) > 0 || r.StopsAtSwaps || r.DropsRenamed):
		return nil, fail.Invalid("columns, where, new_tables, swaps and renames need a subscription to tables")
	case err != nil:
		return nil, fail.Invalid("%v", err)
	}
	return parsed, nil
}

// CheckChoices refuses numbers that name no choice.
func CheckChoices(swaps fairfeedv1.SubscriptionSpec_Swaps, renames fairfeedv1.SubscriptionSpec_Renames) error {
	if fairfeedv1.SubscriptionSpec_Swaps_name[int32(swaps)] == "" || fairfeedv1.SubscriptionSpec_Renames_name[int32(renames)] == "" {
		return fail.Invalid("swaps must be SWAPS_ALLOW or SWAPS_STOP, and renames RENAMES_STOP or RENAMES_DROP")
	}
	return nil
}

func bringsOf(stored *fairfeedv1.Edit) fairfeedv1.Edit_Brings {
	switch {
	case stored.GetBrings() != fairfeedv1.Edit_BRINGS_UNSPECIFIED || len(stored.GetFormerTables()) == 0:
		return stored.GetBrings()
	case len(stored.Clear) > 0:
		return fairfeedv1.Edit_BRINGS_ALL
	}
	return fairfeedv1.Edit_BRINGS_NONE
}

// RulesSince reports whether the changes of rules after ts may have taken rows from s's copy, and whether they may have brought it some.
func (s *Subscription) RulesSince(ts uint64) (took, brought bool) {
	present := s.Rules()
	_, ofRules := s.Shape.Editions.SplitTables(ts)
	for _, edit := range ofRules {
		former := edit.FormerRules
		otherColumns := !slices.Equal(former.Columns, present.Columns)
		took = took || otherColumns || !slices.Equal(former.Where, present.Where) || HasRemovedTables(former.Tables, present.Tables)
		brought = brought || edit.Brings >= fairfeedv1.Edit_BRINGS_CHANGED || otherColumns && s.SinkKind().ByAddress
	}
	return took, brought
}

// HasRemovedTables reports whether the changes from the rules created to those present may have left tables out.
func HasRemovedTables(created, present []string) bool {
	if slices.ContainsFunc(filter.Without(created, present), func(rule string) bool { return !filter.Excludes(rule) }) {
		return true
	}
	for _, rule := range created {
		if len(present) > 0 && present[0] == rule {
			present = present[1:]
		}
	}
	return slices.ContainsFunc(present, filter.Excludes)
}

// SplitTables returns e without its changes of rules, and those of them that are after edition.
func (e Editions) SplitTables(edition uint64) (ofKeys Editions, ofRules []Edit) {
	for _, edit := range e.Edits {
		if len(edit.FormerRules.Tables) == 0 {
			ofKeys.Edits = append(ofKeys.Edits, edit)
		} else if edit.Edition > edition {
			ofRules = append(ofRules, edit)
		}
	}
	return ofKeys, ofRules
}

// leadersStart returns the timestamp at which part 0 resumes. Where a sink's parts share each table, it defines the tables for all,
// and must not be past a DDL before which another has rows to write. They have passed only the former rules' DDLs together,
// so under new rules it goes back to the slowest. See journal/tables-to-sinks.md.
func (s *Subscription) leadersStart(acked PartProgress, slowestTS uint64) uint64 {
	switch _, ofRules := s.Shape.Editions.SplitTables(acked.Edition); {
	case len(ofRules) == 0 || s.Head.Spec.Sink == "" || s.SinkKind().KeepsPositions:
		return acked.TS
	case slowestTS == s.StartTS: // That part may owe rows as of then.
		return slowestTS
	}
	// A DDL just above the slowest may have been made, and others may have gone on. It must not be repeated.
	return min(acked.TS, slowestTS+1)
}

// CheckedTS returns how far the DDLs are known to have passed the check of s's rules, for the slowest of some parts.
// If a request or the former rules have taken a part to its position, no stream has checked the way there.
func (s *Subscription) CheckedTS(rules *view.Rules, acked Progress) uint64 {
	for _, part := range acked {
		if _, unheard := s.Shape.Editions.SplitTables(part.Edition); rules.Narrows() && (part.TS <= s.StartTS || len(unheard) > 0) {
			return rules.SettledTS()
		}
	}
	return max(rules.SettledTS(), acked.Slowest().TS)
}

// WithList returns s as it would be with another list. A seek of the result stores that.
func (s *Subscription) WithList(list []byte) *Subscription {
	listed := *s
	listed.NewList = list
	return &listed
}

// NeedsFormat reports whether the last release would misread the rules.
func (r Rules) NeedsFormat() bool { return view.IsMarked(r.List) }

// Stopped says why s's rules have stopped one of its streams, unless that part has since gone further, or s has been changed or sought.
func (s *Subscription) Stopped(acked Progress) string {
	stop := s.Head.Stop
	if stop.GetAcceptTs() != s.Head.AcceptTs || int(stop.GetPart()) >= len(acked) || acked[stop.GetPart()].TS > stop.GetTs() {
		return ""
	}
	return stop.GetReason()
}
