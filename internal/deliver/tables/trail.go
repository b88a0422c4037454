package tables

import (
	"context"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
	"github.com/fairfeed/fairfeed/internal/tidb/view"
)

// Trail returns the tables that valid rules pick at from, and their DDLs. Its last step is at to.
func (s *Service) Trail(ctx context.Context, rules []string, from, to uint64) ([]view.Step, error) {
	var wanted schema.Wanted
	var commits []schema.Commit
	err := s.when(ctx, from, to, func(k *known) {
		wanted = k.selection(rules).wanted
		commits = append([]schema.Commit{k.list(rules, from)}, k.between(from, to)...)
	})
	return append(trailOf(wanted, commits...), view.Step{TS: to}), err
}

// Databases returns the names of those that there are at ts.
func (s *Service) Databases(ctx context.Context, ts uint64) ([]string, error) {
	found := schema.New()
	err := s.scan(ctx, keys.Set{schema.DatabaseKeys}, ts, found.Load)
	return found.Databases(), err
}

func trailOf(wanted schema.Wanted, commits ...schema.Commit) (trail []view.Step) {
	ifWanted := func(d *schema.Definition) *fairfeedv1.Table {
		if wanted.Has(d) {
			return d.Table
		}
		return nil
	}
	for _, commit := range commits {
		step := view.Step{TS: commit.TS}
		for _, change := range commit.Changes {
			if before, after := ifWanted(change.Before), ifWanted(change.After); before != nil || after != nil {
				step.Changes = append(step.Changes, &fairfeedv1.TableChange{Before: before, After: after})
			}
		}
		trail = append(trail, step)
	}
	return trail
}
