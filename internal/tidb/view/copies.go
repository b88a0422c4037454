package view

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// originals has the tables of which a copy would escape the rules, as the shadow table of an online schema change would.
// Nothing in the store says where a table's rows come from, so a copy is told by its columns.
type originals struct {
	families map[string]*family
	keys     map[int64]string
}

// family is tables with the same rules and columns, so that a new table is compared with thousands of shards at once.
type family struct {
	rules []*rule
	// renamed says that some column is left out under another name than its own.
	renamed bool
	columns map[string]bool
	tables  map[int64]*fairfeedv1.Table
}

func (o originals) put(v view) {
	o.remove(v.table.Id)
	renamed := slices.ContainsFunc(v.table.Columns, func(c *fairfeedv1.Column) bool { return v.keeps(c.Name) && v.leftOutAs(c) != "" })
	if !renamed && !slices.ContainsFunc(v.rules, (*rule).picksTables) {
		return
	}
	columns, hashes := make(map[string]bool), make(map[uint64]bool)
	for _, column := range v.table.Columns {
		columns[strings.ToLower(column.Name)] = true
	}
	for _, r := range v.rules {
		hashes[r.hash] = true
	}
	key := fmt.Sprint(renamed, hashes, columns)
	if o.families[key] == nil {
		o.families[key] = &family{v.rules, renamed, columns, make(map[int64]*fairfeedv1.Table)}
	}
	o.families[key].tables[v.table.Id], o.keys[v.table.Id] = v.table, key
}

func (o originals) remove(id int64) {
	if key, known := o.keys[id]; known {
		delete(o.keys, id)
		if delete(o.families[key].tables, id); len(o.families[key].tables) == 0 {
			delete(o.families, key)
		}
	}
}

// of returns the tables that a new one may be a copy of. It is none of a table that lacks some rule of its own.
func (o originals) of(v view) (tables []*fairfeedv1.Table) {
	for _, f := range o.families {
		if within(v.rules, f.rules) && (f.renamed || !within(f.rules, v.rules)) && f.resembles(v.table) {
			tables = append(tables, slices.MinFunc(slices.Collect(maps.Values(f.tables)), byID))
		}
	}
	slices.SortFunc(tables, byID)
	return tables
}

// resembles reports whether table has all of f's columns, or each has three quarters of the other's.
func (f *family) resembles(table *fairfeedv1.Table) bool {
	shared := 0
	for _, column := range table.Columns {
		if f.columns[strings.ToLower(column.Name)] {
			shared++
		}
	}
	return shared == len(f.columns) || 4*shared >= 3*max(len(f.columns), len(table.Columns))
}
