package replica

import (
	"slices"
	"strings"
)

// Diff is what must change for a table to have another definition under the same name.
type Diff struct {
	Before, After *Table
	// Empty says that the table has no rows, so that a column may take any type.
	Empty bool
	// Kept has the former state of each of After's columns that is not new, by its ID in After.
	Kept           map[int64]Column
	DroppedColumns []Column

	DroppedIndexes, AddedIndexes []Index
	// RenamedIndexes has each before and after.
	RenamedIndexes [][2]Index
}

// compare goes by the columns' ids. In an empty table it goes by their names, so that a converted column keeps its place.
func compare(before, after *Table, empty bool) Diff {
	diff := Diff{Before: before, After: after, Empty: empty, Kept: make(map[int64]Column)}
	for _, old := range before.Columns {
		i := slices.IndexFunc(after.Columns, func(c Column) bool {
			if empty {
				return c.Name == old.Name && c.Virtual() == old.Virtual()
			}
			return c.ID == old.ID
		})
		if i < 0 {
			diff.DroppedColumns = append(diff.DroppedColumns, old)
		} else {
			diff.Kept[after.Columns[i].ID] = old
		}
	}
	diff.DroppedIndexes, diff.AddedIndexes = slices.Clone(before.Indexes), slices.Clone(after.Indexes)
	diff.matchIndexes(false)
	diff.matchIndexes(true)
	return diff
}

// matchIndexes takes the indexes that need not be built again off both lists.
func (d *Diff) matchIndexes(renamed bool) {
	d.AddedIndexes = slices.DeleteFunc(d.AddedIndexes, func(index Index) bool {
		i := slices.IndexFunc(d.DroppedIndexes, func(old Index) bool {
			return (old.Name == index.Name || renamed && !old.Primary) && old.Primary == index.Primary && old.Unique == index.Unique && old.Method == index.Method &&
				slices.EqualFunc(old.Parts, index.Parts, func(a, b IndexPart) bool {
					b.Column = d.Kept[b.Column].ID
					return a == b
				})
		})
		if i < 0 {
			return false
		}
		if renamed {
			d.RenamedIndexes = append(d.RenamedIndexes, [2]Index{d.DroppedIndexes[i], index})
		}
		d.DroppedIndexes = slices.Delete(d.DroppedIndexes, i, i+1)
		return true
	})
}

// needsRows reports whether after has values that cannot be made from the rows of before.
func needsRows(before, after *Table) bool {
	return slices.ContainsFunc(after.Columns, func(c Column) bool {
		converted := func(old Column) bool {
			return !old.Virtual() && strings.EqualFold(old.Name, c.Name) && !after.has(old.ID)
		}
		return !before.has(c.ID) && !c.Virtual() && (c.ID == rowIDColumnID || slices.ContainsFunc(before.Columns, converted))
	})
}
