package admin

import (
	"cmp"
	"context"
	"slices"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// A preview runs the request as a dry run of the catalog, and compares the state that it would store with the present one.

func (s *Service) previewCreate(ctx context.Context, next *catalog.Subscription, listed *fairfeedv1.ListChange) (_ *fairfeedv1.Subscription, err error) {
	out := &fairfeedv1.Subscription{Spec: next.Options(), ListChange: listed, Effects: new(fairfeedv1.Effects)}
	if next.Snapshot {
		out.Effects.Loaded, err = s.scopeOf(ctx, next.Ranges, next.Tables, next.Epoch)
	}
	return out, err
}

func (s *Service) previewChange(ctx context.Context, next *catalog.Subscription, listed *fairfeedv1.ListChange) (*fairfeedv1.Subscription, error) {
	sub, err := s.cfg.Catalog.Get(ctx, next.Name)
	if err != nil {
		return nil, err
	}
	out := s.preview(ctx, sub, listed)
	if next.Epoch <= sub.Epoch {
		return out, nil
	}
	scanned, cleared, err := s.cfg.Catalog.Effects(ctx, next)
	if err != nil {
		return nil, err
	}
	had, err := s.followedKeys(ctx, sub.Tables, sub.Ranges)
	if err != nil {
		return nil, err
	}
	loaded, loadErr := s.scopeOf(ctx, scanned.Subtract(had), next.Tables, next.Epoch)
	reloaded, reloadErr := s.scopeOf(ctx, scanned.Intersect(had), next.Tables, next.Epoch)
	deleted, err := s.scopeOf(ctx, cleared.Intersect(had), sub.Tables, next.Epoch)
	out.Effects = &fairfeedv1.Effects{Loaded: loaded, Reloaded: reloaded, Deleted: deleted}
	return out, cmp.Or(loadErr, reloadErr, err)
}

func (s *Service) previewUpdate(ctx context.Context, req *fairfeedv1.UpdateSubscriptionRequest) (*fairfeedv1.Subscription, error) {
	sub, err := s.cfg.Catalog.Update(ctx, req)
	if err != nil {
		return nil, err
	}
	spec := sub.Options()
	spec.Sink = req.GetSink()
	out := s.preview(ctx, sub, nil)
	if _, err = s.checkSink(ctx, spec, sub.ID, sub.Options().Sink); err == nil && spec.Sink != "" {
		out.Effects = new(fairfeedv1.Effects)
		out.Effects.Reloaded, err = s.reroutedAt(ctx, sub, spec.Sink)
	}
	return out, err
}

// scopeOf names a set of keys, by the tables that rules pick if there are any.
func (s *Service) scopeOf(ctx context.Context, set keys.Set, rules []string, ts uint64) (*fairfeedv1.Effects_Scope, error) {
	if len(rules) == 0 || len(set) == 0 {
		return &fairfeedv1.Effects_Scope{Ranges: set[:min(len(set), maxListedNames)].Proto(), Count: uint64(len(set))}, nil
	}
	tables, err := s.cfg.Tables.Definitions(ctx, rules, ts)
	return namesOf(slices.DeleteFunc(tables, func(table *fairfeedv1.Table) bool {
		return !slices.ContainsFunc(row.Ranges(schema.PhysicalIDs(table)), set.Overlaps)
	})), err
}

func namesOf(tables []*fairfeedv1.Table) *fairfeedv1.Effects_Scope {
	var names []string
	for _, table := range tables {
		names = append(names, table.Database+"."+table.Name)
	}
	slices.Sort(names)
	return &fairfeedv1.Effects_Scope{Tables: names[:min(len(names), maxListedNames)], Count: uint64(len(names))}
}
