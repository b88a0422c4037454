package tables

import (
	"context"
	"slices"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// Skipped implements catalog.Definitions.
func (s *Service) Skipped(ctx context.Context, sub *catalog.Subscription, from, to uint64) (keys.Set, error) {
	e, err := s.excerpt(ctx, sub.Tables, nil, from, to)
	if err != nil {
		return nil, err
	}
	a, commits := audienceOf(sub, e.scope.Wanted, sub.Ranges), e.commits(from, to)
	if a.raw || len(commits) == 0 && !sub.Rules().Narrow() {
		return a.prefixesClearedBy(commits), nil
	}
	if a.view, err = s.Rules(ctx, sub, from); err != nil {
		return nil, err
	}
	commits = withTurns(commits, &e.history, e.scope.Wanted, a.view, from, to)
	first, last := e.history.At(from, e.scope), e.history.At(to, e.scope)
	// A copy takes all of those steps as one, which may replace rows that none of them does alone.
	asOne := a.scannedBy(leap(first, last, to)).Intersect(keysOf(first))
	return a.scannedBy(commits...).Union(asOne).Union(a.undoneUpTo(sub.RewoundFrom(), commits)).Intersect(keysOf(last)), nil
}

// EachSkipped implements catalog.Definitions.
func (s *Service) EachSkipped(ctx context.Context, sub *catalog.Subscription, from, to uint64, visit func([]*fairfeedv1.TableChange)) error {
	e, err := s.excerpt(ctx, sub.Tables, nil, from, to)
	if err != nil {
		return err
	}
	for _, commit := range e.commits(from, to) {
		changes, _ := commit.Unpacked().Effect(e.scope.Wanted) // A table that cannot be read still has its id and its name.
		visit(changes)
	}
	return nil
}

// between returns the commits above from, and at or below to.
func (k *known) between(from, to uint64) []schema.Commit {
	history := k.history.Until(to)
	return history.After(from)
}

func (a audience) scannedBy(commits ...schema.Commit) keys.Set {
	var ids []int64
	for _, commit := range commits {
		effects, unreadable := a.effects(commit.Unpacked())
		for _, effect := range effects {
			if unreadable != nil {
				effect.Emptied, effect.Snapshot = true, true
			}
			ids = append(ids, schema.Scanned(effect)...)
		}
	}
	return row.Ranges(ids)
}

// undoneUpTo returns the keys whose rows a copy loses if it goes back behind commits from ts. Only the replay would bring those again.
func (a audience) undoneUpTo(ts uint64, commits []schema.Commit) keys.Set {
	var ids []int64
	for i := 0; i < len(commits) && commits[i].TS <= ts; i++ {
		effects, _ := a.effects(commits[i].Unpacked()) // scannedBy has what cannot be read.
		ids = append(ids, schema.LostBehind(effects)...)
	}
	return row.Ranges(ids)
}

func (a audience) prefixesClearedBy(commits []schema.Commit) keys.Set {
	var ranges []keys.Range
	for _, commit := range commits {
		effect, unreadable := commit.Unpacked().KeyEffect(a.keys)
		if unreadable != nil {
			return a.keys.Clip(schema.TableKeys)
		}
		for _, prefix := range slices.Concat(effect.Hidden, effect.Scanned) {
			ranges = append(ranges, keys.Prefix([]byte(prefix)))
		}
	}
	return keys.NewSet(ranges...).Intersect(a.keys)
}

// leap returns a commit that takes the tables which both lists have from the first to the last.
func leap(first, last []*schema.Definition, ts uint64) schema.Commit {
	byID := make(map[int64]*schema.Definition, len(first))
	for _, table := range first {
		byID[table.Id] = table
	}
	commit := schema.Commit{TS: ts}
	for _, table := range last {
		if before := byID[table.Id]; before != nil && before != table {
			commit.Changes = append(commit.Changes, schema.Change{Before: before, After: table})
		}
	}
	return commit
}

func keysOf(tables []*schema.Definition) keys.Set {
	var ids []int64
	for _, table := range tables {
		ids = append(ids, schema.PhysicalIDs(table.Unpacked().Table)...)
	}
	return row.Ranges(ids)
}
