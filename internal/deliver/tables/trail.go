package tables

import (
	"context"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
	"github.com/fairfeed/fairfeed/internal/tidb/view"
)

// Trail returns the tables that valid rules pick at from, and at least their DDLs. Its last step is at to.
// If it is only for some others, near, it begins with little more than their Reach.
func (s *Service) Trail(ctx context.Context, rules []string, from, to uint64, near ...*view.Rules) (trail view.Trail, _ error) {
	e, err := s.excerpt(ctx, rules, nil, from, to)
	if err != nil {
		return nil, err
	}
	scope, commits := e.scope, e.commits(from, to)
	if len(near) > 0 {
		scope = reachOf(near, commits, scope.Wanted)
	}
	for _, commit := range append([]schema.Commit{e.history.List(from, scope)}, commits...) {
		trail = append(trail, func() view.Step { return stepOf(commit.Unpacked()) })
	}
	return append(trail, func() view.Step { return view.Step{TS: to} }), nil
}

func reachOf(near []*view.Rules, commits []schema.Commit, wanted schema.Wanted) schema.Scope {
	var prefixes []string
	var ids []int64
	for _, rules := range near {
		named, listed := rules.Reach()
		prefixes, ids = append(prefixes, named...), append(ids, listed...)
	}
	for _, commit := range commits {
		for _, change := range commit.Changes {
			if change.Before != nil {
				ids = append(ids, change.Before.Id)
			}
		}
	}
	return schema.Scope{Wanted: wanted, Prefixes: prefixes, Keys: row.Ranges(ids)}
}

// Databases returns the names of those that there are at ts.
func (s *Service) Databases(ctx context.Context, ts uint64) ([]string, error) {
	found := schema.New()
	err := s.scan(ctx, keys.Set{schema.DatabaseKeys}, ts, func(key, value []byte) { found.Load(key, value) })
	return found.Databases(), err
}

func stepOf(commit schema.Commit) view.Step {
	step := view.Step{TS: commit.TS}
	for _, change := range commit.Changes {
		c := new(fairfeedv1.TableChange)
		if change.Before != nil {
			c.Before = change.Before.Table
		}
		if change.After != nil {
			c.After, c.Snapshot = change.After.Table, change.Before == nil && !commit.Creates(change.After.Table)
			c.Replaced = change.Before != nil && (commit.Whole || change.GoesBack())
		}
		step.Changes = append(step.Changes, c)
	}
	return step
}
