package schema

import (
	"maps"
	"slices"
	"strings"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// Names finds the rows that a copy loses or misplaces if it matches a list of tables by their names, and not by their ids.
type Names struct {
	byID   map[int64]*fairfeedv1.Table
	byName map[[2]string]*fairfeedv1.Table
	// renamed has the listed tables that had other names, and ids the other physical ids whose rows are misplaced.
	renamed map[*fairfeedv1.Table]bool
	ids     map[int64]bool
	// heirs has the physical ids that come under a listed table's name later on. A replay clears those, unless it renames that table first.
	heirs map[heir]bool
}

type heir struct {
	of *fairfeedv1.Table
	id int64
}

// NewNames takes that list.
func NewNames(listed []*fairfeedv1.Table) *Names {
	n := &Names{
		byID: make(map[int64]*fairfeedv1.Table), byName: make(map[[2]string]*fairfeedv1.Table),
		renamed: make(map[*fairfeedv1.Table]bool), ids: make(map[int64]bool), heirs: make(map[heir]bool),
	}
	for _, table := range listed {
		n.byID[table.Id], n.byName[foldedName(table)] = table, table
	}
	return n
}

func foldedName(table *fairfeedv1.Table) [2]string {
	return [2]string{strings.ToLower(table.Database), strings.ToLower(table.Name)}
}

// Compare takes a definition that the copy may have. isLater says that it was made after the list.
func (n *Names) Compare(had *fairfeedv1.Table, isLater bool) {
	if same := n.byID[had.Id]; same != nil && same != had && !NamedAlike(had, same) {
		n.renamed[same] = true
	}
	namesake := n.byName[foldedName(had)]
	switch others := without(had, namesake); {
	case isLater && namesake == nil:
	case isLater:
		for _, id := range others {
			n.heirs[heir{namesake, id}] = true
		}
	case len(others) > 0: // A list with no namesake drops the table, but another list may come in its place.
		for _, id := range append(others, without(namesake, had)...) {
			n.ids[id] = true
		}
	}
}

// CompareUnknown is for a copy that may have any rows under the names that are not among known.
func (n *Names) CompareUnknown(known []*Definition) {
	others := maps.Clone(n.byName)
	for _, table := range known {
		delete(others, foldedName(table.Table))
	}
	for _, table := range others {
		n.renamed[table] = true
	}
}

// Misplaced returns in order the physical ids that such a copy must clear, and then get again.
func (n *Names) Misplaced() []int64 {
	ids := slices.Collect(maps.Keys(n.ids))
	for table := range n.renamed {
		ids = append(ids, PhysicalIDs(table)...)
	}
	for heir := range n.heirs {
		if n.renamed[heir.of] {
			ids = append(ids, heir.id)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// NamedAlike reports whether two definitions of a table agree on its name, and on those of the columns that both have.
func NamedAlike(a, b *fairfeedv1.Table) bool {
	names := make(map[int64]string)
	for _, column := range a.Columns {
		names[column.Id] = column.Name
	}
	return a.Database == b.Database && a.Name == b.Name && !slices.ContainsFunc(b.Columns, func(column *fairfeedv1.Column) bool {
		name, has := names[column.Id]
		return has && name != column.Name
	})
}
