package view

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/filter"
)

// Waiting is a table that the rules for tables match, and that is not sent.
type Waiting struct{ Database, Name, Reason, Remedy string }

// Status is what the list does that the rules do not show.
type Status struct {
	// Unknown, if set, says why nothing else is.
	Unknown string
	Waiting []Waiting
	// Shadows has the tables of online schema changes, which are not sent and are not missed.
	Shadows []string
	// Inherited has the tables and columns that are narrowed under another name than their own.
	Inherited []string
	// Skipped has the tables, columns and rows that a replay lacks, each with the time until which it does.
	Skipped map[string]uint64
	// Implied has the rules that a new subscription would need beside these, so as to withhold as much.
	Implied Spec
}

// IsNotable reports whether Status says anything of a table that the rules for tables match.
func (r *Rules) IsNotable(table *fairfeedv1.Table) bool {
	v := r.of(table)
	return !v.sent || len(v.inherited()) > 0
}

// Status takes at least the notable ones among the tables that the rules for tables match now. isMatched finds any of those.
func (r *Rules) Status(tables []*fairfeedv1.Table, isMatched func(database, table string) bool) Status {
	status := Status{Skipped: r.list.lacks()}
	// A user's own table may have a tool's name. Of the tables outside the rules, only the rules tell.
	mayExist := func(name tableName) bool {
		return isMatched(splitName(name)) || !r.tables().Matches(splitName(name)) && r.tables().Mentions(splitName(name))
	}
	for _, table := range tables {
		switch v := r.of(table); {
		case v.sent:
			status.Inherited = append(status.Inherited, v.inherited()...)
			status.Implied.imply(v, r.byName(table))
		case isToolsTable(v.name) && v.entry.Waits == "" && findOriginal(v.name, mayExist) != "":
			status.Shadows = append(status.Shadows, spell(v.name))
		default:
			if v.entry.Waits != "" {
				status.Implied.Tables = append(status.Implied.Tables, "!"+spell(v.name))
			}
			status.Waiting = append(status.Waiting, Waiting{
				table.Database, table.Name, cmp.Or(v.entry.Waits, "it is not on the list, and the rules withhold data that it may have"),
				remedy + tableFlag("--add-table", v.name) + " to send it, or " + tableFlag("--remove-table", v.name),
			})
		}
	}
	slices.SortFunc(status.Waiting, func(a, b Waiting) int {
		return cmp.Or(cmp.Compare(a.Database, b.Database), cmp.Compare(a.Name, b.Name))
	})
	for _, versions := range r.list.past {
		for _, entry := range versions {
			if !r.allows(entry.Name, entry) && !isToolsTable(entry.Name) {
				status.Skipped[spell(entry.Name)] = max(status.Skipped[spell(entry.Name)], entry.UntilTs)
			}
		}
	}
	return status
}

// imply adds the rules that give a table of that name what v has, where it would have only own.
func (s *Spec) imply(v, own view) {
	var items []string
	if leftOut := v.leftOut(); slices.ContainsFunc(slices.Concat(v.groups[1:]...), (*rule).hasList) {
		for _, column := range v.allColumns() {
			if leftOut[strings.ToLower(column.Name)] == "" {
				items = append(items, filter.Quote(column.Name))
			}
		}
	}
	for _, name := range own.revealedColumns(v) {
		items = append(items, "!"+filter.Quote(name))
	}
	if len(items) > 0 {
		s.Columns = append(s.Columns, spell(v.name)+": "+strings.Join(items, ", "))
	}
	for _, condition := range filter.Without(v.conditions(), own.conditions()) {
		s.Where = append(s.Where, spell(v.name)+": "+condition)
	}
}

func (v view) inherited() (names []string) {
	for _, other := range slices.Compact(slices.Concat(v.entry.ColumnsOf, v.entry.WhereOf)) {
		names = append(names, spell(v.name)+" as "+spell(other))
	}
	for _, column := range v.table.Columns {
		if len(v.entry.Aliases) > 0 && v.keeps(column.Name) && v.leftOutAs(column) != "" {
			names = append(names, fmt.Sprintf("%s.%s as %s", spell(v.name), column.Name, v.leftOutAs(column)))
		}
	}
	return names
}

// describe names a table with what is sent of it.
func (v view) describe() string {
	text := spell(v.name)
	if len(v.leftOut()) > 0 {
		text += " " + v.sentColumns()
	}
	if conditions := v.conditions(); len(conditions) > 0 {
		text += fmt.Sprintf(" where %.100s", strings.Join(conditions, " AND "))
	}
	return text
}

func (v view) sentColumns() string {
	leftOut := v.leftOut()
	return "(" + strings.Join(slices.DeleteFunc(columnNames(v.table), func(name string) bool { return leftOut[name] != "" }), ", ") + ")"
}

// NewTablesWait reports whether a wildcard may match a new table that nothing admits.
func (r *Rules) NewTablesWait() bool {
	permitted := filter.Accepted(r.spec.NewTables)
	for _, rule := range only(r.all, (*rule).takesAllRows) {
		permitted = append(permitted, [2]filter.Pattern{rule.database, rule.table})
	}
	return r.withholds && slices.ContainsFunc(filter.Accepted(r.spec.Tables), func(tables [2]filter.Pattern) bool {
		return (tables[0].Plain == "" || tables[1].Plain == "") &&
			!slices.ContainsFunc(permitted, func(p [2]filter.Pattern) bool { return p[0].Covers(tables[0]) && p[1].Covers(tables[1]) })
	})
}
