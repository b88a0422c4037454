package view

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// originals has the tables of which a copy would escape the rules, as the shadow table of an online schema change would.
// Nothing in the store says where a table's rows come from, so any table with much the same columns may be a copy.
type originals struct {
	families map[string]*family
	keys     map[int64]string
	// byColumn has each family under enough of its columns that a copy must have one of them.
	byColumn map[string]map[*family]bool
}

func newOriginals() originals {
	return originals{make(map[string]*family), make(map[int64]string), make(map[string]map[*family]bool)}
}

// family is tables with the same rules and columns, so that a new table is compared with thousands of shards at once.
type family struct {
	rules []*rule
	// renamed says that some column is left out under another name than its own.
	renamed bool
	// heldIn is their database, if they are held back or excluded. Tables of one shape in other databases are mostly other tenants'.
	heldIn  string
	columns shape
	tables  map[int64]view
	// lowestID is 0 until it is needed.
	lowestID int64
}

func (f *family) first() view {
	if f.lowestID == 0 {
		f.lowestID = slices.Min(slices.Collect(maps.Keys(f.tables)))
	}
	return f.tables[f.lowestID]
}

func (o originals) put(v view) {
	o.remove(v.table.Id)
	renamed := slices.ContainsFunc(v.table.Columns, func(c *fairfeedv1.Column) bool { return v.keeps(c.Name) && v.leftOutAs(c) != "" })
	heldIn := ""
	if v.isHeld() {
		heldIn = namesOf(v.table)[0]
	} else if !renamed && !slices.ContainsFunc(v.rules, (*rule).picksTables) {
		return
	}
	columns, hashes := shapeOf(v.table), make(map[uint64]bool)
	for _, r := range v.rules {
		hashes[r.hash] = true
	}
	key := fmt.Sprint(renamed, hashes, heldIn, columns)
	f := o.families[key]
	if f == nil {
		f = &family{rules: v.rules, renamed: renamed, heldIn: heldIn, columns: columns, tables: make(map[int64]view)}
		o.families[key] = f
		o.index(f)
	}
	f.tables[v.table.Id], f.lowestID, o.keys[v.table.Id] = v, min(f.lowestID, v.table.Id), key
}

// index takes the rarest columns, since nearly every table has an id. A copy lacks at most a quarter.
func (o originals) index(f *family) {
	names := slices.SortedFunc(maps.Keys(f.columns), func(a, b string) int { return len(o.byColumn[a]) - len(o.byColumn[b]) })
	for _, name := range names[:min(len(names)/4+1, len(names))] {
		if o.byColumn[name] == nil {
			o.byColumn[name] = make(map[*family]bool)
		}
		o.byColumn[name][f] = true
	}
}

func (o originals) remove(id int64) {
	key, known := o.keys[id]
	if !known {
		return
	}
	f := o.families[key]
	delete(o.keys, id)
	if delete(f.tables, id); f.lowestID == id {
		f.lowestID = 0
	}
	if len(f.tables) > 0 {
		return
	}
	delete(o.families, key)
	for name := range f.columns {
		if delete(o.byColumn[name], f); len(o.byColumn[name]) == 0 {
			delete(o.byColumn, name)
		}
	}
}

// like returns the families that a table resembles.
func (o originals) like(table *fairfeedv1.Table) []*family {
	candidates := make(map[*family]bool)
	for _, column := range table.Columns {
		maps.Copy(candidates, o.byColumn[strings.ToLower(column.Name)])
	}
	return slices.DeleteFunc(slices.Collect(maps.Keys(candidates)), func(f *family) bool { return !f.columns.resembles(table) })
}

// of returns the tables that v's may be a copy of, and that withhold what it may not.
func (o originals) of(v view) (all []view) {
	for _, f := range o.like(v.table) {
		if f.renamed || f.heldIn == namesOf(v.table)[0] || !within(f.rules, v.rules) {
			all = append(all, f.first())
		}
	}
	slices.SortFunc(all, func(a, b view) int { return byID(a.table, b.table) })
	return all
}

// setsApart reports whether v has rules that were written for it in the place of original's. A pattern may match a copy by chance.
// So it must withhold the same columns, and may stand in for a condition only with one that like tables have, as among shards.
func (o originals) setsApart(v, original view) bool {
	own := without(v.rules, original.rules)
	switch {
	case slices.ContainsFunc(own, (*rule).namesOneTable):
		return true
	case len(own) == 0 || original.isHeld() || len(v.exposes(original)) > 0:
		return false
	}
	isSibling := func(f *family) bool { return f.heldIn == "" && within(f.rules, v.rules) && within(v.rules, f.rules) }
	return !slices.ContainsFunc(without(original.rules, v.rules), (*rule).picksRows) ||
		slices.ContainsFunc(own, (*rule).picksRows) && slices.ContainsFunc(o.like(v.table), isSibling)
}

func without(all, some []*rule) []*rule {
	return slices.DeleteFunc(slices.Clone(all), func(r *rule) bool { return slices.Contains(some, r) })
}

// exposes returns the columns that original withholds, and that v would show if it were a copy.
func (v view) exposes(original view) []*fairfeedv1.Column {
	inItsPlace := v
	inItsPlace.table, inItsPlace.columnAliases = original.table, nil
	withheld, asWell, own := original.leftOut(), inItsPlace.leftOut(), v.leftOut()
	return slices.DeleteFunc(slices.Clone(original.table.Columns), func(column *fairfeedv1.Column) bool {
		name := strings.ToLower(column.Name)
		return withheld[name] == "" || asWell[name]+own[name] != ""
	})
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

// resembles reports whether table has all of s and no more others than that, or each has three quarters of the other's columns.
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
	return shared == len(s) && len(table.Columns) <= 2*shared || 4*shared >= 3*max(len(s), len(table.Columns))
}
