package catalog

import (
	"cmp"
	"math"
	"slices"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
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
	rules := rulesIn(s.head)
	if s.newList != nil {
		rules.List, rules.Lineage = s.newList, nil
	}
	return rules
}

func rulesIn(head *catalogv1.Head) Rules {
	rules := RulesOf(head.GetSpec())
	rules.List, rules.Lineage = head.GetAllowList(), head.GetLineage()
	return rules
}

// Narrow reports whether they may leave out some of a table that they match, or all of it.
func (r Rules) Narrow() bool {
	return len(r.Columns)+len(r.Where) > 0 || r.KeysOnly || len(filter.Withheld(r.Tables)) > 0
}

func (r Rules) equal(other Rules) bool {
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
		return nil, invalid("columns, where, new_tables, swaps and renames need a subscription to tables")
	case err != nil:
		return nil, invalid("%v", err)
	}
	return parsed, nil
}

func checkChoices(swaps fairfeedv1.SubscriptionSpec_Swaps, renames fairfeedv1.SubscriptionSpec_Renames) error {
	if fairfeedv1.SubscriptionSpec_Swaps_name[int32(swaps)] == "" || fairfeedv1.SubscriptionSpec_Renames_name[int32(renames)] == "" {
		return invalid("swaps must be SWAPS_ALLOW or SWAPS_STOP, and renames RENAMES_STOP or RENAMES_DROP")
	}
	return nil
}

// OfRules reports whether it changes the rules, and so nothing else.
func (change Change) OfRules() bool {
	return len(change.AddTables) > 0 || change.Columns != nil || change.Where != nil || change.setsPermissions()
}

func (change Change) setsPermissions() bool {
	return change.NewTables != nil || change.Swaps != 0 || change.Renames != 0
}

// Given returns the rules that the change itself has.
func (change Change) Given() Rules {
	return Rules{
		Tables: change.AddTables, NewTables: change.NewTables.GetRules(),
		Columns: view.Merge(nil, change.Columns.GetRules()), Where: view.Merge(nil, change.Where.GetRules()),
	}
}

// RulesFor returns those that sub has after the change.
func (change Change) RulesFor(sub *Subscription) Rules {
	spec := sub.Options()
	change.applyTo(spec)
	rules := RulesOf(spec)
	if rules.List, rules.Lineage = sub.head.AllowList, sub.head.Lineage; change.List != nil {
		rules.List, rules.Lineage = change.List, nil
	}
	return rules
}

func (change Change) applyTo(spec *fairfeedv1.SubscriptionSpec) {
	if spec.Tables = filter.Append(spec.Tables, change.AddTables); change.Columns != nil {
		spec.Columns = view.Merge(spec.Columns, change.Columns.Rules)
	}
	if change.Where != nil {
		spec.Where = view.Merge(spec.Where, change.Where.Rules)
	}
	if given := change.NewTables.GetRules(); change.NewTables != nil {
		if len(given) == 0 || slices.Contains(given, "") {
			spec.NewTables = nil
		}
		spec.NewTables = slices.DeleteFunc(filter.Append(spec.NewTables, given), func(rule string) bool { return rule == "" })
	}
	spec.Swaps, spec.Renames = cmp.Or(change.Swaps, spec.Swaps), cmp.Or(change.Renames, spec.Renames)
}

// A change of rules concerns other keys at each position, and only TiDB's definitions say which (definitions.go). So its edit scans none.
// If the copy is to have all rows, the edit clears all keys, which a stream narrows as it opens.

// reshapeTables is reshape for a change of rules.
func (change Change) reshapeTables(sub *Subscription) (*shape, edit, error) {
	rules := change.RulesFor(sub)
	if _, err := rules.View(); err != nil {
		return nil, edit{}, err
	}
	switch _, err := filter.Parse(rules.Tables); {
	case len(sub.Tables) == 0:
		return nil, edit{}, invalid("subscription %q follows keys, and cannot follow tables too", sub.Name)
	case err != nil:
		return nil, edit{}, invalid("%v", err)
	case change.ChangesOnly && sub.SinkKind().Mirrors:
		return nil, edit{}, refused("subscription %q fills a replica, whose tables must match its rules; leave out --changes-only", sub.Name)
	case change.ListOf != nil && !sub.isAsAsked(change.ListOf):
		return nil, edit{}, aborted("subscription %q was changed or repositioned meanwhile; look at it and try again", sub.Name)
	case rules.equal(sub.Rules()) && !change.ListDiffers:
		return nil, edit{}, nil
	}
	edit := edit{edition: math.MaxUint64, formerRules: sub.Rules(), brings: change.brings(sub)}
	if sub.WantsRows() && !change.ChangesOnly {
		edit.clear = sub.Ranges
	}
	next := newShape(sub.Ranges, sub.shape.division, sub.Census)
	next.editions = sub.shape.editions.with(edit)
	return next, edit, nil
}

// brings asks for no rows of an added table if the other tables began with none. But rows that a copy has must suit the new rules,
// and a replica may have been given its tables whole.
func (change Change) brings(sub *Subscription) fairfeedv1.Edit_Brings {
	switch {
	case change.ChangesOnly:
		return fairfeedv1.Edit_BRINGS_NONE
	case change.Snapshot || sub.WantsRows() || sub.SinkKind().Mirrors:
		return fairfeedv1.Edit_BRINGS_ALL
	case change.Columns != nil || change.Where != nil:
		return fairfeedv1.Edit_BRINGS_CHANGED
	}
	return fairfeedv1.Edit_BRINGS_NONE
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

// MustBeHeard reports whether a stream that has yet to hear of the change would send what it must not, or pass changes that no scan makes up for.
func (change Change) MustBeHeard(changed *Subscription) bool {
	if change.OfRules() {
		return change.Columns != nil || change.Where != nil || change.setsPermissions() ||
			hasRemovedTables(nil, change.AddTables) || change.brings(changed) != fairfeedv1.Edit_BRINGS_ALL
	}
	return len(change.Remove) > 0 || change.ChangesOnly && len(change.Add) > 0 || len(change.Add.Intersect(changed.ChangesOnlyKeys())) > 0
}

// rulesSince reports whether the changes of rules after ts may have taken rows from s's copy, and whether they may have brought it some.
func (s *Subscription) rulesSince(ts uint64) (took, brought bool) {
	present := s.Rules()
	_, ofRules := s.shape.editions.splitTables(ts)
	for _, edit := range ofRules {
		former := edit.formerRules
		otherColumns := !slices.Equal(former.Columns, present.Columns)
		took = took || otherColumns || !slices.Equal(former.Where, present.Where) || hasRemovedTables(former.Tables, present.Tables)
		brought = brought || edit.brings >= fairfeedv1.Edit_BRINGS_CHANGED || otherColumns && s.SinkKind().ByAddress
	}
	return took, brought
}

// hasRemovedTables reports whether the changes from the rules created to those present have appended any that leaves tables out.
func hasRemovedTables(created, present []string) bool {
	for _, rule := range created {
		if len(present) > 0 && present[0] == rule {
			present = present[1:]
		}
	}
	return slices.ContainsFunc(present, filter.Excludes)
}

// splitTables returns e without its changes of rules, and those of them that are after edition.
func (e editions) splitTables(edition uint64) (ofKeys editions, ofRules []edit) {
	for _, edit := range e.edits {
		if len(edit.formerRules.Tables) == 0 {
			ofKeys.edits = append(ofKeys.edits, edit)
		} else if edit.edition > edition {
			ofRules = append(ofRules, edit)
		}
	}
	return ofKeys, ofRules
}

// leadersStart returns the timestamp at which part 0 resumes. Where a sink's parts share each table, it defines the tables for all,
// and must not be past a DDL before which another has rows to write. They have passed only the former rules' DDLs together,
// so under new rules it goes back to the slowest. See journal/tables-to-sinks.md.
func (s *Subscription) leadersStart(acked PartProgress, slowestTS uint64) uint64 {
	switch _, ofRules := s.shape.editions.splitTables(acked.edition); {
	case len(ofRules) == 0 || s.head.Spec.Sink == "" || s.SinkKind().KeepsPositions:
		return acked.TS
	case slowestTS == s.StartTS: // That part may owe rows as of then.
		return slowestTS
	}
	// A DDL just above the slowest may have been made, and others may have gone on. It must not be repeated.
	return min(acked.TS, slowestTS+1)
}
