package view

import (
	"iter"
	"math"
	"slices"
	"strings"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// Amend has a change of a whole table replace its rows, if the narrowed ones may be others after it.
func (r *Rules) Amend(change *fairfeedv1.TableChange) {
	if !r.Traced() && !r.keysOnly || change.Before == nil || change.After == nil {
		return
	}
	before, after := r.At(r.ts-1).of(change.Before), r.of(change.After)
	if after.isHeld() {
		return
	}
	shows := before.isHeld() || slices.ContainsFunc(crossings(before, after), func(c crossing) bool { return c.shown })
	// A condition that does not suit the table stops the stream at its next row. Until then the copy keeps what it has.
	if shows || !pickSameRows(before, after) && r.suits(after) == nil {
		change.Emptied, change.EmptiedPartitions, change.Snapshot, change.Overwritten = true, nil, true, false
	}
}

func pickSameRows(a, b view) bool {
	tested := b.tested()
	return slices.Equal(a.conditions(), b.conditions()) && len(a.tested()) == len(tested) && !slices.ContainsFunc(a.tested(), func(x *fairfeedv1.Column) bool {
		return !slices.ContainsFunc(tested, func(y *fairfeedv1.Column) bool {
			return x.Id == y.Id && x.Name == y.Name && x.Type == y.Type && x.Collation == y.Collation
		})
	})
}

// noneConverted is the highestColumnID for a table that may have nothing to do with the other.
const noneConverted = math.MaxInt64

// origins yields each stored column of from with the columns of to that may have its values. If from
// lacks some that to has had all along, highestColumnID is the highest of theirs.
func origins(from, to *fairfeedv1.Table, highestColumnID int64) iter.Seq2[*fairfeedv1.Column, *fairfeedv1.Column] {
	sameID := func(a, b *fairfeedv1.Column) bool { return a.Id == b.Id }
	sameName := func(a, b *fairfeedv1.Column) bool { return strings.EqualFold(a.Name, b.Name) }
	matches := []func(a, b *fairfeedv1.Column) bool{sameID, sameName}
	if from.Id != to.Id { // Another table may have numbered its columns anew.
		slices.Reverse(matches)
	}
	return func(yield func(origin, column *fairfeedv1.Column) bool) {
		went, came := slices.Clone(from.Columns), slices.Clone(to.Columns)
		var pairs [][2]*fairfeedv1.Column
		for _, same := range matches {
			went = slices.DeleteFunc(went, func(origin *fairfeedv1.Column) bool {
				i := slices.IndexFunc(came, func(column *fairfeedv1.Column) bool { return same(origin, column) })
				if i >= 0 {
					pairs = append(pairs, [2]*fairfeedv1.Column{origin, came[i]})
					came = slices.Delete(came, i, i+1)
				}
				return i >= 0
			})
		}
		// A converted column has a new id. If it has a new name too, it may be any of those that went.
		for _, column := range came {
			for i := 0; i < len(went) && column.Id > highestColumnID; i++ {
				pairs = append(pairs, [2]*fairfeedv1.Column{went[i], column})
			}
		}
		for _, pair := range pairs {
			if !yield(pair[0], pair[1]) {
				return
			}
		}
	}
}

// crossing is a column that stays in its table, and that a DDL brings into the view or takes out of it.
type crossing struct {
	formerName, name string
	shown            bool
}

func crossings(before, after view) (all []crossing) {
	earlier, later := before.leftOut(), after.leftOut()
	highest := int64(0)
	if before.table.Id != after.table.Id {
		highest = noneConverted
	}
	for origin, column := range origins(before.table, after.table, highest) {
		if shown := later[strings.ToLower(column.Name)] == ""; shown != (earlier[strings.ToLower(origin.Name)] == "") {
			all = append(all, crossing{origin.Name, column.Name, shown})
		}
	}
	return all
}

// checkCrossings fails where a column's two names disagree on whether it is wanted, and no rule settles that by name.
func checkCrossings(before, after view) error {
	byName := func(v view) view {
		v.columnAliases = nil
		return v
	}
	for _, c := range crossings(byName(before), byName(after)) {
		formerName, name := strings.ToLower(c.formerName), strings.ToLower(c.name)
		effect := "would be left out from now on"
		switch {
		case after.keysOnly || after.lists(name) || slices.ContainsFunc(after.rules, func(r *rule) bool { return r.leftOut.plain[name] }):
			continue
		case name == formerName && after.leftOut()[name] != "", !c.shown && before.leftOut()[formerName] != "":
			continue
		case c.shown:
			effect = "would no longer be left out"
		}
		return after.errorf("its column %q, which was %q of %q.%q, %s; with `subscription change --columns`, put its name beside the old one: "+
			"after ! to leave it out, or to send it in the list of columns, which may be *", c.name, c.formerName, before.table.Database, before.table.Name, effect)
	}
	return nil
}
