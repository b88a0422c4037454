package view

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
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
	columns shape
	tables  map[int64]*fairfeedv1.Table
}

func (o originals) put(v view) {
	o.remove(v.table.Id)
	renamed := slices.ContainsFunc(v.table.Columns, func(c *fairfeedv1.Column) bool { return v.keeps(c.Name) && v.leftOutAs(c) != "" })
	if !renamed && !slices.ContainsFunc(v.rules, (*rule).picksTables) {
		return
	}
	columns, hashes := shapeOf(v.table), make(map[uint64]bool)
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
		if within(v.rules, f.rules) && (f.renamed || !within(f.rules, v.rules)) && f.columns.resembles(v.table) {
			tables = append(tables, slices.MinFunc(slices.Collect(maps.Values(f.tables)), byID))
		}
	}
	slices.SortFunc(tables, byID)
	return tables
}

// shape has the lower-case names of a table's columns.
type shape map[string]bool

func shapeOf(table *fairfeedv1.Table) shape {
	columns := make(shape)
	for _, column := range table.Columns {
		columns[strings.ToLower(column.Name)] = true
	}
	return columns
}

// resembles reports whether table has all of s, or each has three quarters of the other's columns.
// One that is clustered by a further column has other rows, as a table of history does.
func (s shape) resembles(table *fairfeedv1.Table) bool {
	isFurther := func(part *fairfeedv1.Index_Part) bool { return !s[strings.ToLower(part.Column)] }
	if table.Handle != fairfeedv1.Table_ROW_ID && len(table.Indexes) > 0 && slices.ContainsFunc(table.Indexes[0].Parts, isFurther) {
		return false
	}
	shared := 0
	for _, column := range table.Columns {
		if s[strings.ToLower(column.Name)] {
			shared++
		}
	}
	return shared == len(s) || 4*shared >= 3*max(len(s), len(table.Columns))
}

func isGuess(alias *catalogv1.Alias) bool { return len(alias.CopyOf) > 0 }

// isRefuted reports whether a table that was taken for a copy of one has, by ts, succeeded another.
func isRefuted(alias *catalogv1.Alias, all []*catalogv1.Alias, ts uint64) bool {
	return isGuess(alias) && slices.ContainsFunc(all, func(later *catalogv1.Alias) bool {
		return later.Succeeded && alias.SinceTs <= later.SinceTs && later.SinceTs <= ts && !slices.Equal(alias.CopyOf, []string{later.Database, later.Name})
	})
}

// adopt puts a new table under the rules of those that it may be a copy of.
func (t *Tracer) adopt(table *fairfeedv1.Table) {
	if t.ts <= t.settledTS && !t.transient[table.Id] { // Whoever set the rules could see it.
		return
	}
	for _, original := range t.originals.of(t.rules.ofLocked(table, 0)) {
		names := namesOf(original)
		t.borrow(original, table, names[:])
	}
}

// succeed settles whose copy a table is, once it has that one's name. holder, unless nil, had the name until this step.
func (t *Tracer) succeed(c *fairfeedv1.TableChange, holder *fairfeedv1.Table) {
	names, aliases := namesOf(c.After), t.rules.lineage.Tables[c.After.Id].GetAliases()
	settled := slices.ContainsFunc(aliases, func(alias *catalogv1.Alias) bool { return slices.Equal(alias.CopyOf, names[:]) })
	switch {
	case holder == nil || holder == c.Before:
	case slices.ContainsFunc(aliases, isGuess) && shapeOf(holder).resembles(c.After):
		t.borrow(holder, c.After, names[:])
		settled = true
	case c.Before == nil: // A column may have been renamed while it was not followed.
		t.carryColumns(holder, c.After, 0)
	}
	if alias := t.aliasOf(c.After); settled {
		alias.Succeeded = true
		t.add(c.After, alias)
	}
}

// transientBy returns the ids of a trail's tables that had come and gone by ts, and left no successor.
func transientBy(trail []Step, ts uint64) map[int64]bool {
	transient := make(map[int64]bool)
	for _, step := range slices.Backward(trail) {
		for _, c := range step.Changes {
			if step.TS <= ts && c.Before != nil {
				transient[c.Before.Id] = c.After == nil || transient[c.After.Id]
			}
		}
	}
	return transient
}
