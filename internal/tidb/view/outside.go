package view

import (
	"slices"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// A table outside the rules may have withheld rows, by a rename or an exchange, and may bring them back either way.

// renumber carries what is known of such a table to its next version.
func (t *Tracer) renumber(c *fairfeedv1.TableChange) {
	if last := t.rules.lineage.Tables[c.Before.Id]; last.GetOutline() != nil {
		t.carry(last.Outline, c.Before, last.HighestColumnId)
		t.carryIf(c.Before, c.After, 0, func(alias *catalogv1.Alias) bool { return !alias.Exchanged || mayKeepRows(c) })
	}
}

// mayKeepRows takes a renumbering. A table without partitions has lost its rows by TRUNCATE or an exchange, but another may be repartitioned.
func mayKeepRows(c *fairfeedv1.TableChange) bool {
	return c.Before.Partitioning != nil || c.After.Partitioning != nil
}

// owners returns, by physical id, the tables whose rules go with their rows if a step exchanges those.
func (t *Tracer) owners(step Step) map[int64]*fairfeedv1.Table {
	owners := make(map[int64]*fairfeedv1.Table)
	isUnknown := func(c *fairfeedv1.TableChange) bool { return t.rules.lineage.Tables[c.Before.Id].GetOutline() == nil }
	for _, c := range slices.Concat(step.Changes, slices.DeleteFunc(slices.Clone(step.Renumbered), isUnknown)) {
		for _, id := range schema.PhysicalIDs(c.Before) {
			owners[id] = c.Before
		}
	}
	return owners
}

// noteOutside gives such a table the rules of the rows that it has got, and remembers it until it comes back.
func (t *Tracer) noteOutside(c *fairfeedv1.TableChange, owners map[int64]*fairfeedv1.Table) {
	nameless := &fairfeedv1.Table{Id: c.After.Id, Columns: c.After.Columns} // It comes back under another name, which may lack this one's rules.
	for _, id := range schema.PhysicalIDs(c.After) {
		if owner := owners[id]; owner != nil && owner != c.Before {
			t.exchange(t.before(owner), nameless, nil)
		}
	}
	t.noteOutline(c.After)
	t.noteGone(c.After.Id)
}
