package tables

import (
	"context"

	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// Renamed implements catalog.Definitions.
func (s *Service) Renamed(ctx context.Context, sub *catalog.Subscription, from, ts, to uint64) (keys.Set, error) {
	trail, err := s.Trail(ctx, sub.Tables, from, to)
	if err != nil {
		return nil, err
	}
	listed, err := s.Definitions(ctx, sub.Tables, ts)
	names := schema.NewNames(listed)
	for step := range trail.Steps() {
		for _, change := range step.Changes {
			names.Compare(change.After, step.TS > ts)
		}
	}
	return row.Ranges(names.Misplaced()), err
}
