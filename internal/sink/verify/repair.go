package verify

import (
	"fmt"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// A repair is a rescan and nothing else. That is recorded before the sink hears of it, and the sink withholds its watermark
// until the rows have come. So a repair that is cut short has either done nothing, or goes on by itself.

// planRepair returns the keys whose rescan mends the copy. more says that the rows that differ are not all listed.
func (c *comparison) planRepair(totals sums, listed []difference, more bool) (keys.Set, error) {
	if err := c.Stopped(); err != nil {
		return nil, fmt.Errorf("the copy needs a repair, and only a running sink repairs it; `resume` it first, or run "+
			"`fairfeed subscription seek %s --to now --snapshot --force`, which mends the copy too; %w", c.Reader.Name, err)
	}
	var ranges []keys.Range
	if more {
		for _, table := range totals.unequalTables() {
			ranges = append(ranges, keysOf(table)...)
		}
		return keys.NewSet(ranges...), nil
	}
	whole := make(map[int64]bool)
	for _, d := range listed {
		if whole[d.table.GetId()] {
			continue
		}
		switch reloads, err := c.copy.NeedsReload(d.table, d.Kind); {
		case err != nil:
			return nil, err
		case reloads:
			whole[d.table.GetId()], ranges = true, append(ranges, keysOf(d.table)...)
		default:
			ranges = append(ranges, keys.Range{Start: string(d.Key), End: keys.Next(string(d.Key))})
		}
	}
	return keys.NewSet(ranges...), nil
}

func (s sums) unequalTables() map[int64]*fairfeedv1.Table {
	unequal := make(map[int64]*fairfeedv1.Table)
	for _, tables := range s.tables {
		for id, t := range tables {
			if s.tables[inStore][id].digests != s.tables[inCopy][id].digests {
				unequal[id] = t.table
			}
		}
	}
	return unequal
}

// keysOf takes raw keys for one table, which is nil.
func keysOf(table *fairfeedv1.Table) keys.Set {
	if table == nil {
		return keys.Set{keys.Everything}
	}
	return row.Ranges(schema.PhysicalIDs(table))
}
