package schema

import (
	"slices"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// conversion has the ids of a column and of the one that replaces it.
type conversion struct{ from, to int64 }

// Derive is for a copy that runs a statement for each effect. It says which columns the effect has converted,
// and reports whether the statement can make the table's rows from those that the copy has, with no snapshot.
func (c Commit) Derive(effect *fairfeedv1.TableChange) (hasRows bool) {
	before, after := effect.Before, effect.After
	if before == nil || after == nil || effect.Replaced || c.Whole || !effect.Snapshot {
		return !effect.Snapshot
	}
	changed := slices.IndexFunc(c.Changes, func(change Change) bool { return change.Before != nil && change.Before.Table == before })
	if changed < 0 { // The snapshot is for other rules, and no DDL.
		return false
	}
	former := c.Changes[changed].Before
	went, came := columnsOnlyIn(before, after), columnsOnlyIn(after, before)
	zoned := false
	for _, ids := range former.converting {
		from, to := went[ids.from], came[ids.to]
		if from == nil || to == nil {
			continue
		}
		if effect.Converted == nil {
			effect.Converted = map[int64]int64{}
		}
		effect.Converted[ids.to] = ids.from
		delete(went, ids.from)
		delete(came, ids.to)
		// Those values depend on the time zone of the session that ran the DDL.
		zoned = zoned || (from.Type == fairfeedv1.Column_TIMESTAMP) != (to.Type == fairfeedv1.Column_TIMESTAMP)
	}
	isAnothers := func(id int64) bool { return !c.unused[id] && !slices.Contains(former.addingIDs, id) }
	// A column that came may still be the conversion of one that went, if the steps of the DDL were not seen.
	return !zoned && (len(went) == 0 || len(came) == 0) && !slices.ContainsFunc(without(after, before), isAnothers)
}

func columnsOnlyIn(table, other *fairfeedv1.Table) map[int64]*fairfeedv1.Column {
	byID := map[int64]*fairfeedv1.Column{}
	for _, c := range table.Columns {
		byID[c.Id] = c
	}
	for _, c := range other.Columns {
		delete(byID, c.Id)
	}
	return byID
}
