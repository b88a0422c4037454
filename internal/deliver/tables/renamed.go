package tables

import (
	"context"

	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// Renamed implements catalog.Definitions.
func (s *Service) Renamed(ctx context.Context, sub *catalog.Subscription, from, ts, to uint64, missedList bool) (keys.Set, error) {
	e, err := s.excerpt(ctx, sub.Tables, nil, from, to)
	if err != nil {
		return nil, err
	}
	listed, err := s.Definitions(ctx, sub.Tables, ts)
	names, first := schema.NewNames(listed), e.history.List(from, e.scope)
	for _, commit := range append([]schema.Commit{first}, e.commits(from, to)...) {
		for _, change := range commit.Changes {
			if e.scope.Wanted.Has(change.After) {
				names.Compare(change.After.Unpacked().Table, commit.TS > ts)
			}
		}
	}
	if missedList {
		names.CompareUnknown(e.history.At(from, e.scope))
	}
	return row.Ranges(names.Misplaced()), err
}
