package tables

import (
	"context"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// Compare implements leg.Selector.
func (s *Service) Compare(ctx context.Context, former [][]string, rules []string, ts uint64) (added, removed keys.Set, err error) {
	err = s.when(ctx, ts, ts, func(f *follower) {
		present := f.selection(rules).during(ts, ts, keys.Everything)
		for _, rules := range former {
			earlier := f.selection(rules).during(ts, ts, keys.Everything)
			added, removed = added.Union(present.Subtract(earlier)), removed.Union(earlier.Subtract(present))
		}
	})
	return added, removed, err
}
