package tables

import (
	"context"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// Compare implements leg.Selector.
func (s *Service) Compare(ctx context.Context, former []catalog.Rules, rules catalog.Rules, ts uint64) (added, removed keys.Set, err error) {
	var tables []*schema.Definition
	err = s.when(ctx, ts, ts, func(f *follower) {
		present := f.selection(rules.Tables).during(ts, ts, keys.Everything)
		for _, rules := range former {
			earlier := f.selection(rules.Tables).during(ts, ts, keys.Everything)
			added, removed = added.Union(present.Subtract(earlier)), removed.Union(earlier.Subtract(present))
		}
		tables = f.history.At(ts, f.selection(rules.Tables).wanted)
	})
	for i := 0; i < len(former) && err == nil; i++ {
		var ids []int64
		ids, err = narrowedOtherwise(tables, former[i], rules)
		added = added.Union(row.Ranges(ids))
	}
	return added, removed, err
}

func narrowedOtherwise(tables []*schema.Definition, former, rules catalog.Rules) (ids []int64, _ error) {
	former.KeysOnly = rules.KeysOnly
	earlier, err := former.View()
	if err != nil {
		return nil, err
	}
	present, err := rules.View()
	for i := 0; i < len(tables) && err == nil; i++ {
		if !present.Agree(earlier, tables[i].Table) {
			ids = append(ids, schema.PhysicalIDs(tables[i].Table)...)
		}
	}
	return ids, err
}

// Definitions returns the tables that valid rules pick at ts.
func (s *Service) Definitions(ctx context.Context, rules []string, ts uint64) (tables []*fairfeedv1.Table, err error) {
	err = s.when(ctx, ts, ts, func(f *follower) {
		for _, definition := range f.history.At(ts, f.selection(rules).wanted) {
			tables = append(tables, definition.Table)
		}
	})
	return tables, err
}

// KeysThatSuffice implements leg.Selector. No DDL changes a clustered key in place, so the latest definitions serve for any time.
func (s *Service) KeysThatSuffice(rules []string) keys.Set {
	s.mu.Lock()
	defer s.mu.Unlock()
	f := s.furthestLocked()
	if f == nil {
		return nil
	}
	var ids []int64
	for _, definition := range f.history.At(f.history.To, f.selection(rules).wanted) {
		if row.KeyHoldsPrimary(definition.Table) {
			ids = append(ids, schema.PhysicalIDs(definition.Table)...)
		}
	}
	return row.Ranges(ids)
}
