package tables

import (
	"cmp"
	"maps"
	"slices"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
	"github.com/fairfeed/fairfeed/internal/tidb/view"
)

// A turn is a time from which rules send something else of a table, with no DDL: see view.Rules.Turns.
// It is a change whose Before and After are the same definition.

// withTurns adds the turns of the wanted tables to the commits of a history that are above from, and up to to.
func withTurns(commits []schema.Commit, h *schema.History, wanted schema.Wanted, rules *view.Rules, from, to uint64) []schema.Commit {
	turns := rules.Turns(from, to)
	if len(turns) > 0 {
		commits = slices.Clone(commits)
	}
	for _, ts := range slices.Sorted(maps.Keys(turns)) {
		i, hasCommit := slices.BinarySearchFunc(commits, ts, func(c schema.Commit, ts uint64) int { return cmp.Compare(c.TS, ts) })
		commit, turning := schema.Commit{TS: ts}, make(map[int64]bool)
		if hasCommit {
			commit = commits[i]
		}
		for _, id := range turns[ts] {
			turning[id] = true
		}
		for _, change := range commit.Changes {
			for _, table := range []*schema.Definition{change.Before, change.After} {
				if table != nil {
					delete(turning, table.Id)
				}
			}
		}
		if len(turning) == 0 {
			continue
		}
		commit.Changes = slices.Clip(commit.Changes)
		for _, table := range h.At(ts, schema.Scope{Wanted: wanted, Keys: row.Ranges(slices.Collect(maps.Keys(turning)))}) {
			if turning[table.Id] {
				table = table.Unpacked()
				commit.Changes = append(commit.Changes, schema.Change{Before: table, After: table})
			}
		}
		if hasCommit {
			commits[i] = commit
		} else {
			commits = slices.Insert(commits, i, commit)
		}
	}
	return commits
}

// turnsIn returns the effects of a commit's turns, but for the tables that have another.
func (a audience) turnsIn(commit schema.Commit, others []*fairfeedv1.TableChange) (effects []*fairfeedv1.TableChange) {
	if !a.view.Narrows() || commit.TS > a.view.SettledTS() {
		return nil
	}
	changed := make(map[int64]bool)
	for _, effect := range others {
		changed[effect.After.GetId()] = true
	}
	for _, change := range commit.Changes {
		if table := change.After; table == change.Before && a.wanted.Has(table) && !changed[table.Id] {
			effects = append(effects, &fairfeedv1.TableChange{Before: table.Table, After: table.Table})
		}
	}
	return effects
}

// pastTurns keeps back any word that the tables are unchanged, while a turn may be among those times. No definition shows one.
func pastTurns(rules *view.Rules, send func(*pullerv1.ReadResponse) error) func(*pullerv1.ReadResponse) error {
	return func(message *pullerv1.ReadResponse) error {
		if rules.Narrows() && message.Unchanged.GetAfterTs() < rules.SettledTS() {
			return nil
		}
		return send(message)
	}
}
