package view

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/filter"
)

const columnAdvice = "to name one that is yet to come, put * after it"

// checkNames takes a name that matches nothing on the trail for a mistake, which could let a column out, unless the former
// rules have it too. It returns those that have no tables to be checked against. Their tables' rows wait until they match.
func (s *resolver) checkNames() (awaited []string, _ error) {
	r, matched, followed, hasTables := s.rules, make(map[string]bool), filter.NewNames(s.rules.spec.Tables), false
	if len(r.all) == 0 {
		return nil, nil
	}
	for _, version := range slices.Concat(s.ended, s.last) {
		v := r.under(version.table, cmp.Or(version.entry, noEntry))
		isMatched := r.tables().Matches(splitName(v.name))
		if isMatched || r.excludes(v.name) {
			followed.Add(splitName(v.name))
		}
		if hasTables = hasTables || isMatched && version.until == 0; isMatched || v.shadowOf != "" {
			v.match(matched)
		}
	}
	used := maps.Clone(matched)
	for _, old := range s.Former.all {
		for _, name := range old.names {
			matched[name.key] = matched[name.key] || !s.Former.list.awaited[name.key]
		}
	}
	for _, rule := range r.all {
		for i, name := range rule.names {
			switch ofTable := i == 0; {
			case matched[name.key] || ofTable && followed.MayCome(rule.database, rule.table):
			case ofTable && hasTables && !s.isSeek:
				return nil, fmt.Errorf("%.100q names no table that is followed; %s", rule.text, filter.Advice)
			case used[rule.names[0].key] && !s.isSeek:
				return nil, fmt.Errorf("the columns %.100q: no table of theirs has a column %q; %s", rule.text, name.column, columnAdvice)
			case !name.kept:
				awaited = append(awaited, name.key)
			}
		}
	}
	return awaited, nil
}

// name is a part of a rule that may be misspelt: its tables, or one of its columns. The list stores its key.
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
				return name.column.Matches(c.Name) || len(v.entry.Aliases) > 0 && name.column.Matches(v.leftOutAs(c))
			})
		}
	}
}

// checkAwaited fails while a name that has never matched may have been meant for v's table.
func (s *Stream) checkAwaited(v view) error {
	for i, all := 0, s.rules.all; i < len(all) && len(s.rules.list.awaited) > 0; i++ {
		for j, name := range all[i].names {
			if s.rules.list.awaited[name.key] && !s.matched[name.key] && (j == 0 || slices.Contains(v.rules, all[i])) {
				return v.errorf("its rows are not sent, since %q of the rule %.100q has matched nothing, and may be misspelt; correct it with `subscription change`, or %s",
					cmp.Or(name.column, all[i].table), all[i].text, columnAdvice)
			}
		}
	}
	return nil
}
