package admin

import (
	"cmp"
	"context"
	"path"
	"slices"
	"strings"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/sinkkind"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// A preview is the request itself, run dry. This file only puts into words the state that it would have stored.

func (s *Service) previewCreate(ctx context.Context, next *catalog.Subscription, listed *fairfeedv1.ListChange) (_ *fairfeedv1.Subscription, err error) {
	out := &fairfeedv1.Subscription{Spec: next.Options(), ListChange: listed, Effects: &fairfeedv1.Effects{Destination: destinationOf(next)}}
	out.Effects.Loaded, err = s.scopeOf(ctx, next, catalog.DryOwedRows(ctx), next.Epoch)
	return out, err
}

// previewChange is for an update too.
func (s *Service) previewChange(ctx context.Context, next *catalog.Subscription, listed *fairfeedv1.ListChange) (*fairfeedv1.Subscription, error) {
	sub, err := s.cfg.Catalog.Get(ctx, next.Name)
	if err != nil {
		return nil, err
	}
	out, effects := s.preview(ctx, sub, listed), &fairfeedv1.Effects{Destination: destinationOf(next), Moves: next.MovedAt() > sub.MovedAt()}
	out.Effects = effects
	ts := next.Epoch
	var had, scanned, cleared keys.Set
	switch {
	case effects.Moves:
		scanned = catalog.DryOwedRows(ctx)
	case next.Epoch > sub.Epoch:
		if scanned, cleared, err = s.cfg.Catalog.Effects(ctx, next); err == nil {
			had, err = s.followedKeys(ctx, sub.Tables, sub.Ranges)
		}
	case next.Options().Sink != sub.Options().Sink && next.SinkKind().ByAddress && len(sub.Tables) > 0:
		effects.Empties = sub.SinkKind().EventsOnly && !sinkkind.SkipsOf(next.Options().Sink).Any()
		if ts, err = s.cfg.Catalog.Now(ctx); err == nil {
			had, err = s.readdressed(ctx, sub, next, sub.SinkKind().EventsOnly, ts)
			scanned = had
		}
	}
	if err != nil {
		return nil, err
	}
	if sub.SinkKind().EventsOnly || sinkkind.SkipsOf(sub.Options().Sink).Any() { // Those keep what is removed.
		cleared = nil
	}
	var errs [3]error
	effects.Loaded, errs[0] = s.scopeOf(ctx, next, scanned.Subtract(had), ts)
	effects.Reloaded, errs[1] = s.scopeOf(ctx, next, scanned.Intersect(had), ts)
	effects.Deleted, errs[2] = s.scopeOf(ctx, sub, cleared.Intersect(had), ts)
	return out, cmp.Or(errs[:]...)
}

// readdressed returns the tables that a copy which goes by names lacks under next's URI, so that its sink asks for them again.
func (s *Service) readdressed(ctx context.Context, sub, next *catalog.Subscription, emptied bool, ts uint64) (keys.Set, error) {
	former, routes := routesOf(sub.Options().Sink), routesOf(next.Options().Sink)
	tables, err := s.cfg.Tables.Definitions(ctx, sub.Tables, ts)
	var ids []int64
	for _, table := range tables {
		database, name := former.Of(table.Database, table.Name)
		if nextDatabase, nextName := routes.Of(table.Database, table.Name); emptied || database != nextDatabase || name != nextName {
			ids = append(ids, schema.PhysicalIDs(table)...)
		}
	}
	return row.Ranges(ids), err
}

// destinationOf goes by the path of a folder, since a new one has no name yet.
func destinationOf(sub *catalog.Subscription) string {
	if !sub.SinkKind().IsFolder {
		return sub.Place()
	}
	uri, _ := sub.Sink()
	folder, _, _ := strings.Cut(uri, "?")
	scheme, folder, _ := strings.Cut(folder, ":")
	return strings.ToLower(scheme) + ":" + path.Clean(folder) + " " + sinkkind.Param(uri, "endpoint")
}

// scopeOf names a set of keys, by the tables that sub sends if it follows tables.
func (s *Service) scopeOf(ctx context.Context, sub *catalog.Subscription, set keys.Set, ts uint64) (*fairfeedv1.Effects_Scope, error) {
	if len(sub.Tables) == 0 || len(set) == 0 {
		return &fairfeedv1.Effects_Scope{Ranges: set[:min(len(set), maxListedNames)].Proto(), Count: uint64(len(set))}, nil
	}
	rules, err := s.cfg.Tables.Rules(ctx, sub, ts)
	if err != nil {
		return nil, err
	}
	tables, err := s.cfg.Tables.Definitions(ctx, sub.Tables, ts)
	return namesOf(slices.DeleteFunc(tables, func(table *fairfeedv1.Table) bool {
		return !rules.Sends(table) || !slices.ContainsFunc(row.Ranges(schema.PhysicalIDs(table)), set.Overlaps)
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
