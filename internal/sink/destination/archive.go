package destination

import (
	"slices"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// Keeps reports whether the copy is an archive that keeps the rows which a schema change takes away.
func (p Part) Keeps(c *fairfeedv1.TableChange) bool {
	return p.Skips.Any() && p.KeepsRows(schema.PhysicalIDs(c.Before), schema.PhysicalIDs(c.After), c.Snapshot)
}

// KeepsRows is Keeps for a table that goes from some physical ids to others. A truncation brings new ids, and a drop none.
func (p Part) KeepsRows(before, after []int64, reloads bool) bool {
	before = slices.Sorted(slices.Values(before))
	isNew := func(id int64) bool {
		_, found := slices.BinarySearch(before, id)
		return !found
	}
	switch {
	case reloads:
		return p.Skips.Any()
	case slices.ContainsFunc(after, isNew):
		return p.Skips.Truncate
	}
	return p.Skips.Drop
}
