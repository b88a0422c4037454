package command

import (
	"cmp"
	"math"
	"slices"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/fail"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
	"github.com/fairfeed/fairfeed/internal/tidb/filter"
	"github.com/fairfeed/fairfeed/internal/tidb/view"
)

// OfRules reports whether it changes the rules, and so nothing else.
func (change Change) OfRules() bool {
	return len(change.AddTables) > 0 || change.Tables != nil || change.Columns != nil || change.Where != nil || change.setsPermissions()
}

func (change Change) setsPermissions() bool {
	return change.NewTables != nil || change.Swaps != 0 || change.Renames != 0
}

// Given returns the rules that the change itself has. One that replaces sub's has those that are new, and undoes those that go.
func (change Change) Given(sub *subscription.Subscription) subscription.Rules {
	tables := change.AddTables
	if change.Tables != nil {
		tables = filter.Edit(sub.Tables, change.Tables.Rules)
	}
	only := func(given *fairfeedv1.Rules, had []string) []string {
		if slices.Contains(given.GetRules(), "") {
			return filter.Without(given.Rules, append([]string{""}, had...))
		}
		return given.GetRules()
	}
	spec := sub.Options()
	return subscription.Rules{
		Tables: tables, NewTables: only(change.NewTables, spec.NewTables),
		Columns: view.Merge(nil, only(change.Columns, spec.Columns)), Where: view.Merge(nil, only(change.Where, spec.Where)),
	}
}

// RulesFor returns those that sub has after the change.
func (change Change) RulesFor(sub *subscription.Subscription) subscription.Rules {
	spec := sub.Options()
	change.applyTo(spec)
	rules := subscription.RulesOf(spec)
	if rules.List, rules.Lineage = sub.Head.AllowList, sub.Head.Lineage; change.List != nil {
		rules.List, rules.Lineage = change.List, nil
	}
	return rules
}

func (change Change) applyTo(spec *fairfeedv1.SubscriptionSpec) {
	if change.Tables != nil {
		spec.Tables = change.Tables.Rules
	}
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

// A change of rules concerns other keys at each position, and only TiDB's definitions say which. So its edit scans none.
// If the copy is to have all rows, the edit clears all keys, which a stream narrows as it opens.

// reshapeTables is reshape for a change of rules.
func (change Change) reshapeTables(sub *subscription.Subscription) (*subscription.Shape, subscription.Edit, error) {
	rules := change.RulesFor(sub)
	if _, err := rules.View(); err != nil {
		return nil, subscription.Edit{}, err
	}
	switch _, err := filter.Parse(rules.Tables); {
	case len(sub.Tables) == 0:
		return nil, subscription.Edit{}, fail.Invalid("subscription %q follows keys, and cannot follow tables too", sub.Name)
	case err != nil:
		return nil, subscription.Edit{}, fail.Invalid("%v", err)
	case change.ChangesOnly && sub.SinkKind().Mirrors:
		return nil, subscription.Edit{}, fail.Refused("subscription %q fills a replica, whose tables must match its rules; leave out --changes-only", sub.Name)
	case change.ListOf != nil && !sub.IsAsAsked(change.ListOf):
		return nil, subscription.Edit{}, fail.Aborted("subscription %q was changed or repositioned meanwhile; look at it and try again", sub.Name)
	case rules.Equal(sub.Rules()) && !change.ListDiffers:
		return nil, subscription.Edit{}, nil
	}
	edit := subscription.Edit{Edition: math.MaxUint64, FormerRules: sub.Rules(), Brings: change.brings(sub)}
	if former, err := edit.FormerRules.View(); err == nil {
		edit.FormerRules.List = former.OwnList()
	}
	if sub.WantsRows() && !change.ChangesOnly {
		edit.Clear = sub.Ranges
	}
	next := subscription.NewShape(sub.Ranges, sub.Shape.Division, sub.Census)
	next.Editions = sub.Shape.Editions.With(edit)
	return next, edit, nil
}

// brings asks for no rows of an added table if the other tables began with none. But rows that a copy has must suit the new rules,
// a replica may have been given its tables whole, and a table that has waited was followed from its first row.
func (change Change) brings(sub *subscription.Subscription) fairfeedv1.Edit_Brings {
	switch {
	case change.ChangesOnly:
		return fairfeedv1.Edit_BRINGS_NONE
	case change.Snapshot || sub.WantsRows() || sub.SinkKind().Mirrors || change.ListAdmits:
		return fairfeedv1.Edit_BRINGS_ALL
	case change.Columns != nil || change.Where != nil:
		return fairfeedv1.Edit_BRINGS_CHANGED
	}
	return fairfeedv1.Edit_BRINGS_NONE
}

func (change Change) mayNarrow() bool {
	return change.Tables != nil || change.Columns != nil || change.Where != nil || subscription.HasRemovedTables(nil, change.AddTables)
}

// MustBeHeard reports whether a stream that has yet to hear of the change would send what it must not, or pass changes that no scan makes up for.
func (change Change) MustBeHeard(changed *subscription.Subscription) bool {
	if change.OfRules() {
		return change.mayNarrow() || change.setsPermissions() || change.brings(changed) != fairfeedv1.Edit_BRINGS_ALL
	}
	return len(change.Remove) > 0 || change.ChangesOnly && len(change.Add) > 0 || len(change.Add.Intersect(changed.ChangesOnlyKeys())) > 0
}
