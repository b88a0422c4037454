package catalog

import (
	"context"
	"slices"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// Foresee returns s's progress with the rows that its streams will find owed by changes of rules. It is for statuses,
// which must answer while the definitions cannot be read, so it then adds none.
func (c *Catalog) Foresee(ctx context.Context, s Standing) Progress {
	progress, found := slices.Clone(s.Progress), map[[2]uint64]keys.Set{}
	for part, acked := range progress {
		at := [2]uint64{acked.edition, acked.TS}
		if _, known := found[at]; !known {
			rows, _, err := s.owedByRules(ctx, c.definitions(), acked.edition, acked.TS)
			if err != nil {
				return s.Progress
			}
			found[at] = rows
		}
		if rows := found[at]; len(rows) > 0 {
			progress[part].Owed = acked.Owed.Union(rows.Intersect(s.Parts[part].Territory.Bounds()))
		}
	}
	return progress
}
