package tables

import (
	"context"
	"maps"
	"slices"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
	"github.com/fairfeed/fairfeed/internal/tidb/view"
)

// Compare implements catalog.Definitions. It looks beyond ts because a copy may be ahead of its position, by what the former rules sent it.
func (s *Service) Compare(ctx context.Context, sub *catalog.Subscription, former catalog.Rules, ts uint64) (_ catalog.Difference, err error) {
	c := comparison{eventsOnly: sub.SinkKind().EventsOnly}
	now := max(s.config.Now(), sub.Edition, ts)
	e, err := s.excerpt(ctx, sub.Tables, former.Tables, ts, now)
	if err == nil {
		c.present, c.former.wanted = audienceOf(sub, e.scope.Wanted, sub.Ranges), e.former.Wanted
		c.present.view, err = s.Rules(ctx, sub, ts)
	}
	if former.KeysOnly = sub.KeysOnly; err == nil {
		c.former.view, err = former.View()
	}
	if err != nil {
		return catalog.Difference{}, err
	}
	commits := e.commits(ts, now)
	for _, rules := range []*view.Rules{c.former.view, c.present.view} {
		commits = withTurns(commits, &e.history, e.both().Wanted, rules, ts, now)
	}
	commits = append([]schema.Commit{e.history.List(ts, e.both())}, commits...)
	c.isUnsure = !c.former.view.Answers(ts)
	for _, commit := range commits {
		c.present.view, c.former.view = c.present.view.At(commit.TS), c.former.view.At(commit.TS)
		for _, change := range commit.Unpacked().Changes {
			if c.eventsOnly && commit.TS <= sub.Edition {
				c.added.dropLeaving(change) // The rows are asked for as of the edit, and would otherwise come before the DDL too.
			}
			c.add(change)
			// Behind a stop, the former rules say by name what no stream has sent.
			if change.Before == change.After && commit.TS > c.former.view.SettledTS() {
				former := c.former
				c.former.view, c.former.wanted = c.present.view.At(commit.TS-1), c.present.wanted
				c.add(change)
				c.former = former
			}
		}
	}
	var listed []*schema.Definition
	for _, change := range commits[0].Changes {
		if c.present.wanted.Has(change.After) && c.present.view.At(ts).Sends(change.After.Table) {
			listed = append(listed, change.After)
		}
	}
	removed := c.removed.keys().Subtract(keysOf(listed))
	return catalog.Difference{
		Added: c.added.keys(), Removed: removed, Changed: c.changed.keys(), Rekeyed: c.rekeyed.keys(), Narrowed: c.narrowed.keys().Union(removed),
		Widened: c.widened.keys(),
	}, nil
}

// comparison gathers a catalog.Difference.
type comparison struct {
	present, former                                     audience
	added, removed, changed, rekeyed, narrowed, widened ids
	// isUnsure says that the former rules have no list for that time, so that a copy may or may not have any of their tables.
	isUnsure bool
	// eventsOnly says that the readers want the rows of added tables, and no others.
	eventsOnly bool
}

// ids has physical ones.
type ids map[int64]bool

func (m *ids) add(table *schema.Definition) {
	if *m == nil {
		*m = make(ids)
	}
	for _, id := range schema.PhysicalIDs(table.Table) {
		(*m)[id] = true
	}
}

// dropLeaving drops the ids that a change takes from a table that remains.
func (m *ids) dropLeaving(change schema.Change) {
	if change.Before == nil || change.After == nil {
		return
	}
	kept := schema.PhysicalIDs(change.After.Table)
	for _, id := range schema.PhysicalIDs(change.Before.Table) {
		if !slices.Contains(kept, id) {
			delete(*m, id)
		}
	}
}

func (m *ids) keys() keys.Set { return row.Ranges(slices.Collect(maps.Keys(*m))) }

func (c *comparison) add(change schema.Change) {
	table, present, former := change.After, c.present.view, c.former.view
	is, was := c.present.wanted.Has(table) && present.Sends(table.Table), c.former.wanted.Has(table) && (c.isUnsure || former.Sends(table.Table))
	if is && c.isUnsure {
		c.added.add(table)
	}
	if is && was && present.Hides(former, table.Table) {
		c.narrowed.add(table)
	}
	switch {
	case is && !was:
		c.added.add(table)
	case was && !is:
		c.removed.add(table)
	case !is || present.Agree(former, table.Table):
	case c.present.byAddress && schema.Address(present.Narrowed(table.Table)) != schema.Address(former.Narrowed(table.Table)):
		c.rekeyed.add(table)
	case !c.eventsOnly && c.keepsRows(change): // At worst the copy lacks a column.
		c.added.add(table)
	default:
		c.changed.add(table)
		had := former.Narrowed(table.Table).Columns
		if slices.ContainsFunc(present.Narrowed(table.Table).Columns, func(column *fairfeedv1.Column) bool {
			return !slices.ContainsFunc(had, func(old *fairfeedv1.Column) bool { return old.Id == column.Id })
		}) {
			c.widened.add(table)
		}
	}
}

// keepsRows reports whether both rules had a table before a change, and the former leave its rows in place at that.
func (c *comparison) keepsRows(change schema.Change) bool {
	if change.Before == change.After || !c.present.wanted.Has(change.Before) || !c.former.wanted.Has(change.Before) {
		return false
	}
	effect := &fairfeedv1.TableChange{Before: change.Before.Table, After: change.After.Table}
	c.former.view.Amend(effect)
	return !effect.Emptied && slices.Equal(schema.PhysicalIDs(effect.Before), schema.PhysicalIDs(effect.After))
}

// Definitions returns the tables that valid rules pick at ts.
func (s *Service) Definitions(ctx context.Context, rules []string, ts uint64) (tables []*fairfeedv1.Table, err error) {
	err = s.when(ctx, ts, ts, func(k *known) {
		for _, definition := range k.selection(rules).at(ts) {
			tables = append(tables, definition.Table)
		}
	})
	return tables, err
}

// KeysThatSuffice implements leg.Selector. No DDL changes a clustered key in place, so the latest definitions serve for any time.
func (s *Service) KeysThatSuffice(rules []string) keys.Set {
	k := s.furthest()
	if k == nil {
		return nil
	}
	var ids []int64
	for _, definition := range k.selection(rules).at(k.history.To) {
		if row.KeyHoldsPrimary(definition.Table) {
			ids = append(ids, schema.PhysicalIDs(definition.Table)...)
		}
	}
	return row.Ranges(ids)
}
