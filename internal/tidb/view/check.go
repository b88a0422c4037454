package view

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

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
		v := r.under(version.table, version.entry)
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
			case ofTable && hasTables && s.givesRules():
				return nil, fmt.Errorf("%.100q names no table that is followed; %s", rule.text, filter.Advice)
			case used[rule.names[0].key] && s.givesRules():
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

// copyFinder keeps a wildcard from listing a table that has every column of another, and would send what that one withholds.
// It decides nothing: the command must name such a table.
type copyFinder struct {
	// unnamed has one of each kind. originals has them by the name of their last column.
	unnamed   []suspect
	originals map[string][]suspect
	kinds     map[string]bool
}

type suspect struct {
	view
	// isNew says that the command begins to send the table, or to withhold some of it.
	isNew bool
}

func (f *copyFinder) add(r *Rules, was, is view, wasExcluded bool) {
	isExcluded := r.excludes(is.name)
	if !r.withholds || !is.sent && !isExcluded || len(is.table.Columns) == 0 {
		return
	}
	if f.kinds == nil {
		f.kinds, f.originals = make(map[string]bool), make(map[string][]suspect)
	}
	columns := columnNames(is.table)
	isFirst := func(role string, isNew bool) bool {
		kind := fmt.Sprint(role, isNew, isExcluded, columns, is.leftOut(), len(is.conditions()) > 0)
		defer func() { f.kinds[kind] = true }()
		return !f.kinds[kind]
	}
	if is.sent && !r.permits(is.name) && isFirst("copy", !was.sent) {
		f.unnamed = append(f.unnamed, suspect{is, !was.sent})
	}
	isNew := isExcluded && !wasExcluded || is.sent && (!was.sent || was.reveals(is) != "")
	if last := columns[len(columns)-1]; (isExcluded || len(is.rules) > 0) && isFirst("original", isNew) {
		f.originals[last] = append(f.originals[last], suspect{is, isNew})
	}
}

func columnNames(table *fairfeedv1.Table) (names []string) {
	for _, column := range table.Columns {
		names = append(names, strings.ToLower(column.Name))
	}
	return names
}

func (f *copyFinder) check() error {
	for _, v := range f.unnamed {
		columns := columnNames(v.table)
		for _, column := range columns {
			for _, original := range f.originals[column] {
				theirs := columnNames(original.table)
				// Nearly every table has all of one that is just an id.
				isWider := len(columns) > 2*len(theirs) || len(theirs) == 1 && len(columns) > 1
				if !v.isNew && !original.isNew || isWider || !within(theirs, columns) {
					continue
				}
				if !original.sent || len(v.revealedColumns(original.view)) > 0 || len(original.conditions()) > 0 && len(v.conditions()) == 0 {
					return v.errorf("it has every column of %s, and may be a copy of what is withheld there; name it in a rule of its own: "+
						"with --table or --add-table to send it, or after ! to leave it out", spell(original.name))
				}
			}
		}
	}
	return nil
}
