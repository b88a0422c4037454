package view

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/filter"
)

// Accept takes r to be set in the place of former, at the end of a trail which those rules for tables have picked.
//
// It refuses rules that do not suit the tables. A name that matches nothing on the trail is taken for a mistake, which could let
// a column out, unless former has it too. If it has no tables to be checked against, their rows wait until it has matched.
func (r *Rules) Accept(trail Trail, tables []string, former *Rules) error {
	former = former.Beside(r)
	r.replace(former, trail)
	formerTwins := maps.Clone(r.lineage.Twins)
	originals := r.settle(present(trail), r.lineage.RulesTs)
	for _, table := range present(trail) {
		if err := r.checkSure(r.of(table)); err != nil {
			return err
		}
	}
	now := slices.DeleteFunc(present(trail), func(table *fairfeedv1.Table) bool { return !r.Sends(table) })
	doubts := &doubter{rules: r, former: former, originals: originals, members: make(map[*family][2][]view)}
	for _, table := range now {
		v := r.of(table)
		_, err := v.narrowed()
		wasSent := formerTwins[twinKey(namesOf(table))] != 0 || r.lineage.hasHolds(table, r.ts)
		if err := cmp.Or(err, r.suits(v), r.checkTwin(v, originals, former, wasSent)); err != nil {
			return err
		}
		doubts.add(v, wasSent)
	}
	matched := make(map[string]bool)
	for step := range trail.Steps() {
		for _, c := range step.Changes {
			if c.After != nil && !r.excludes(namesOf(c.After)) {
				r.of(c.After).match(matched)
			}
		}
	}
	used := maps.Clone(matched)
	for _, old := range former.all {
		for _, name := range old.names {
			met, awaited := r.lineage.Awaited[name.key]
			matched[name.key] = matched[name.key] || met || !awaited
		}
	}
	r.lineage.Awaited = make(map[string]bool)
	followed := NamesOn(trail, tables)
	for _, rule := range r.all {
		for i, name := range rule.names {
			switch ofTable := i == 0; {
			case matched[name.key] || ofTable && followed.MayCome(rule.database, rule.table):
			case ofTable && len(now) > 0:
				return fmt.Errorf("%.100q names no table that is followed; %s", rule.text, filter.Advice)
			case used[rule.names[0].key]:
				return fmt.Errorf("the columns %.100q: no table of theirs has a column %q; %s", rule.text, name.column, filter.Advice)
			case !name.kept:
				r.lineage.Awaited[name.key] = false
			}
		}
	}
	return nil
}

// NamesOn returns those of a trail's tables, and those that valid rules for tables spell out.
func NamesOn(trail Trail, tables []string) *filter.Names {
	names := filter.NewNames(tables)
	for step := range trail.Steps() {
		for _, c := range step.Changes {
			if c.After != nil {
				names.Add(c.After.Database, c.After.Name)
			}
		}
	}
	return names
}

// name is a part of a rule that may be misspelt: its tables, or one of its columns. The lineage stores its key.
type name struct {
	key    string
	column filter.Pattern
	kept   bool
}

// listNames puts the tables first.
func (r *rule) listNames() []name {
	all := []name{{key: fmt.Sprintf("%q.%q", r.database, r.table)}}
	for i, column := range slices.Concat(r.kept.all, r.leftOut.all) {
		if !column.IsOpen() {
			all = append(all, name{fmt.Sprintf("%s.%q", all[0].key, column), column, i < len(r.kept.all)})
		}
	}
	return all
}

// match adds the keys of the names that v's table answers to.
func (v view) match(matched map[string]bool) {
	columns := v.allColumns()
	for _, rule := range v.rules {
		for _, name := range rule.names {
			matched[name.key] = matched[name.key] || slices.ContainsFunc(columns, func(c *fairfeedv1.Column) bool {
				return name.column.Matches(c.Name) || slices.ContainsFunc(v.columnAliases[c.Id], name.column.Matches)
			})
		}
	}
}

func (t *Tracer) noteAwaited(v view) {
	awaited, matched := t.rules.lineage.Awaited, make(map[string]bool)
	if len(awaited) > 0 {
		v.match(matched)
	}
	for key, matches := range matched {
		if met, listed := awaited[key]; listed && matches && !met {
			awaited[key], t.learned = true, true
		}
	}
}

// checkAwaited fails while a name that has never matched may have been meant for v's table.
func (r *Rules) checkAwaited(v view) error {
	r.lineage.mu.RLock()
	defer r.lineage.mu.RUnlock()
	for i := 0; i < len(r.all) && len(r.lineage.Awaited) > 0; i++ {
		for j, name := range r.all[i].names {
			if met, awaited := r.lineage.Awaited[name.key]; awaited && !met && (j == 0 || slices.Contains(v.rules, r.all[i])) {
				return v.errorf("its rows are not sent, since %q of the rule %.100q has matched nothing, and may be misspelt; correct it with `subscription change`, or %s",
					cmp.Or(name.column, r.all[i].table), r.all[i].text, filter.Advice)
			}
		}
	}
	return nil
}
