package view

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// view is one version of a table, whole, with the rules that concern it.
type view struct {
	table    *fairfeedv1.Table
	rules    []*rule
	keysOnly bool
}

func (v view) errorf(format string, args ...any) error {
	return fmt.Errorf("table %q.%q: %w", v.table.Database, v.table.Name, fmt.Errorf(format, args...))
}

func (v view) allColumns() []*fairfeedv1.Column {
	return slices.Concat(v.table.Columns, v.table.VirtualColumns)
}

// keeps lets no rule bring back what another leaves out.
func (v view) keeps(name string) bool {
	if v.keysOnly {
		indexes := v.table.Indexes
		return len(indexes) > 0 && indexes[0].Primary && slices.ContainsFunc(indexes[0].Parts, func(part *fairfeedv1.Index_Part) bool { return strings.EqualFold(part.Column, name) })
	}
	anyListed, listed := false, false
	for _, r := range v.rules {
		if r.leftOut.has(name) {
			return false
		}
		anyListed, listed = anyListed || len(r.kept.plain)+len(r.kept.patterns) > 0, listed || r.kept.has(name)
	}
	return listed || !anyListed
}

// spellsOut reports whether a rule has that very name.
func (v view) spellsOut(name string) bool {
	name = strings.ToLower(name)
	return slices.ContainsFunc(v.rules, func(r *rule) bool { return r.kept.plain[name] || r.leftOut.plain[name] })
}

// leftOut returns those columns' names, in lower case. A virtual column is its expression, so it goes with any that it uses.
func (v view) leftOut() (names []string) {
	for i, column := range v.allColumns() {
		if !v.keeps(column.Name) || i >= len(v.table.Columns) && mentions(column.GeneratedExpression, names) {
			names = append(names, strings.ToLower(column.Name))
		}
	}
	return names
}

var identifier = regexp.MustCompile("`(?:``|[^`])+`|[\\pL\\pM\\pN_$]+")

// mentions may take a word in a string for a name, and so errs on the side of leaving out.
func mentions(expression string, names []string) bool {
	return slices.ContainsFunc(identifier.FindAllString(strings.ToLower(expression), -1), func(word string) bool {
		if word[0] == '`' {
			word = strings.ReplaceAll(word[1:len(word)-1], "``", "`")
		}
		return slices.Contains(names, word)
	})
}

// narrowed returns the definition without the columns that are left out, and without all that refers to them.
func (v view) narrowed() (*fairfeedv1.Table, error) {
	leftOut := v.leftOut()
	if len(leftOut) == 0 {
		return v.table, nil
	}
	gone := func(name string) bool { return slices.Contains(leftOut, strings.ToLower(name)) }
	partGone := func(part *fairfeedv1.Index_Part) bool { return gone(part.Column) || mentions(part.Expression, leftOut) }
	columnGone := func(column *fairfeedv1.Column) bool { return gone(column.Name) }

	table := proto.CloneOf(v.table)
	if table.Handle != fairfeedv1.Table_ROW_ID && len(table.Indexes) > 0 {
		if i := slices.IndexFunc(table.Indexes[0].Parts, partGone); i >= 0 {
			return nil, v.errorf("--columns cannot leave out %q, which is in its clustered primary key and so in every row's key", table.Indexes[0].Parts[i].Column)
		}
	}
	table.Columns, table.VirtualColumns = slices.DeleteFunc(table.Columns, columnGone), slices.DeleteFunc(table.VirtualColumns, columnGone)
	if len(table.Columns) == 0 && !v.keysOnly { // With no primary key, a row still has its key in the store.
		return nil, v.errorf("--columns leaves it none")
	}
	table.Indexes = slices.DeleteFunc(table.Indexes, func(index *fairfeedv1.Index) bool { return slices.ContainsFunc(index.Parts, partGone) })
	columns := view{table: table}.allColumns()
	slices.SortFunc(columns, func(a, b *fairfeedv1.Column) int { return cmp.Compare(a.Position, b.Position) })
	for i, column := range columns {
		if column.Position = uint32(i); mentions(column.GeneratedExpression, leftOut) {
			column.GeneratedExpression = ""
		}
	}
	if p := table.Partitioning; mentions(p.GetExpression(), leftOut) || slices.ContainsFunc(p.GetColumns(), gone) {
		table.Partitioning = &fairfeedv1.Partitioning{Partitions: p.Partitions}
		for _, partition := range p.Partitions {
			partition.Values = ""
		}
	}
	return table, nil
}

// conditions returns their texts.
func (v view) conditions() (texts []string) {
	for _, r := range v.rules {
		if r.where != nil {
			texts = append(texts, r.text)
		}
	}
	slices.Sort(texts)
	return texts
}

// tested returns the columns that its conditions name.
func (v view) tested() []*fairfeedv1.Column {
	var names []string
	for _, r := range v.rules {
		if r.where != nil {
			names = append(names, r.where.Columns()...)
		}
	}
	return slices.DeleteFunc(slices.Clone(v.table.Columns), func(column *fairfeedv1.Column) bool {
		return !slices.ContainsFunc(names, func(name string) bool { return strings.EqualFold(name, column.Name) })
	})
}
