package view

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// Check refuses rules that do not suit the tables that are followed now. A name that matches nothing is taken for a mistake, which
// could let a column out, unless the former rules have it too: a replay may need it. If there are no tables yet, nothing can be told.
func (r *Rules) Check(tables []*fairfeedv1.Table, former *Rules) error {
	// unseen has the rules that concern some table, with the columns that none of those has.
	unseen := make(map[*rule]map[string]bool)
	for _, table := range tables {
		v := r.of(table)
		_, narrowErr := v.narrowed()
		if _, err := v.bind(); err != nil || narrowErr != nil {
			return cmp.Or(narrowErr, err)
		}
		for _, rule := range v.rules {
			if unseen[rule] == nil {
				unseen[rule] = rule.plainColumns()
			}
			for _, column := range v.allColumns() {
				delete(unseen[rule], strings.ToLower(column.Name))
			}
		}
	}
	formerColumns := make(map[string]bool)
	for _, rule := range former.all {
		maps.Copy(formerColumns, rule.plainColumns())
	}
	const advice = "; to name one that is yet to come, put * after it"
	for _, rule := range r.all {
		columns, used := unseen[rule]
		if !used && len(tables) > 0 && rule.namesOneTable() && former.plain[[2]string{rule.database.Plain, rule.table.Plain}] == nil {
			return fmt.Errorf("%.100q names no table that is followed"+advice, rule.text)
		}
		for _, name := range slices.Sorted(maps.Keys(columns)) {
			if !formerColumns[name] {
				return fmt.Errorf("the columns %.100q: no table of theirs has a column %q"+advice, rule.text, name)
			}
		}
	}
	return nil
}

func (r *rule) plainColumns() map[string]bool {
	all := make(map[string]bool)
	maps.Copy(all, r.kept.plain)
	maps.Copy(all, r.leftOut.plain)
	return all
}
