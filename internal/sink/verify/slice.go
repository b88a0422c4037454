package verify

import (
	"context"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

// Slice is a destination.CompareSlice. freeze takes the place of config's.
func Slice(ctx context.Context, config Config, freeze func(context.Context) (destination.Slice, error)) (outcome destination.Comparison, _ error) {
	c := &comparison{Config: config}
	c.Freeze = func(ctx context.Context) (destination.Copy, error) {
		slice, err := freeze(ctx)
		if err != nil {
			return nil, err
		}
		c.keys, c.isSkipped = slice.Keys(), slice.IsSkipped
		return slice, nil
	}
	err := c.run(ctx, func(first *fairfeedv1.Verification, totals sums, found *suspects) error {
		outcome.Rows, outcome.Tables = first.StoreRows, found.count(totals)
		return nil
	})
	outcome.RowsRead, outcome.BytesRead = max(c.rowsRead[inStore], c.rowsRead[inCopy]), c.bytesRead
	return outcome, err
}

// count returns the differences of each table that has some.
func (s *suspects) count(totals sums) map[int64]destination.Differences {
	all := make(map[int64]destination.Differences)
	for id := range totals.unequalTables() {
		all[id] = destination.Differences{More: s.more}
	}
	for id, r := range s.rows {
		d := all[id.table]
		switch r.kind() {
		case fairfeedv1.Difference_MISSING:
			d.Missing, d.Keys = d.Missing+1, append(d.Keys, r.key)
		case fairfeedv1.Difference_CHANGED:
			d.Changed, d.Keys = d.Changed+1, append(d.Keys, r.key)
		case fairfeedv1.Difference_EXTRA:
			d.Extra++
		default:
			continue
		}
		all[id.table] = d
	}
	return all
}
