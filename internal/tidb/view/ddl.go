package view

import (
	"slices"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// Amend has a change of a whole table replace its rows, if the narrowed ones may be others after it.
func (r *Rules) Amend(change *fairfeedv1.TableChange) {
	if len(r.all) == 0 && !r.keysOnly || change.Before == nil || change.After == nil {
		return
	}
	before, after := r.of(change.Before), r.of(change.After)
	shows := slices.ContainsFunc(crossings(before, after), func(c crossing) bool { return c.shown })
	// A condition that does not suit the table stops the stream at its next row. Until then the copy keeps what it has.
	if _, err := after.bind(); shows || err == nil && !pickSameRows(before, after) {
		change.Emptied, change.EmptiedPartitions, change.Snapshot = true, nil, true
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

// crossing is a column that stays in its table, and that a rename of either brings into the view or takes out of it.
type crossing struct {
	formerName, name string
	shown            bool
}

func crossings(before, after view) (all []crossing) {
	byID := func(table *fairfeedv1.Table) map[int64]*fairfeedv1.Column {
		columns := make(map[int64]*fairfeedv1.Column)
		for _, column := range table.Columns {
			columns[column.Id] = column
		}
		return columns
	}
	earlier, later := byID(before.table), byID(after.table)
	replaced := slices.DeleteFunc(slices.Clone(before.table.Columns), func(c *fairfeedv1.Column) bool { return later[c.Id] != nil })
	for _, column := range after.table.Columns {
		// A converted column has a new id. If it has a new name too, it may be any of those that went.
		origins := replaced
		if same := earlier[column.Id]; same != nil {
			origins = []*fairfeedv1.Column{same}
		} else if i := slices.IndexFunc(replaced, func(c *fairfeedv1.Column) bool { return c.Name == column.Name }); i >= 0 {
			origins = replaced[i : i+1]
		}
		for _, origin := range origins {
			if shown := after.keeps(column.Name); shown != before.keeps(origin.Name) {
				all = append(all, crossing{origin.Name, column.Name, shown})
			}
		}
	}
	return all
}

// checkCrossings lets a column cross only if a rule asks for that by name, or as the primary key changes.
func checkCrossings(before, after view) error {
	for _, c := range crossings(before, after) {
		if after.keysOnly || after.spellsOut(c.name) {
			continue
		}
		effect := "would be left out from now on"
		if c.shown {
			effect = "would no longer be left out"
		}
		return after.errorf("its column %q, which was %q of %q.%q, %s; list it in `subscription change --columns`, with or without !, and keep the old name there too",
			c.name, c.formerName, before.table.Database, before.table.Name, effect)
	}
	return nil
}
