package schema

import (
	"slices"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// KeyEffect is what a commit does to a copy of raw keys. It lists prefixes.
type KeyEffect struct {
	// SQL begins to see Shown, and no longer sees Hidden. Scanned have keys that no change has brought.
	Shown, Hidden, Scanned []string
	// LastID is the highest id that the commit uses, also for a partition that SQL cannot see yet.
	LastID int64
}

// KeyEffect returns what c does within some keys. It fails if it cannot tell which keys a table there has.
func (c Commit) KeyEffect(within keys.Set) (effect KeyEffect, _ error) {
	before, after := make(map[string]bool), make(map[string]bool)
	for _, change := range c.Changes {
		if d := change.After; d != nil && d.keysUnknown && len(change.Before.prefixes(within))+len(d.prefixes(within)) > 0 {
			return effect, d.Err
		}
		for _, prefix := range change.Before.prefixes(within) {
			before[prefix] = true
		}
	}
	for _, change := range c.Changes {
		if change.After == nil {
			continue
		}
		copied, converted := c.unfed(change)
		for _, prefix := range change.After.prefixes(within) {
			_, id := PrefixOf([]byte(prefix))
			if after[prefix] = true; !before[prefix] && !c.Whole {
				effect.Shown = append(effect.Shown, prefix)
			}
			filled := !before[prefix] && !c.listing && (copied || !c.unused[id])
			if filled || c.imported[prefix] || converted && prefix == rowsPrefix(id) {
				effect.Scanned = append(effect.Scanned, prefix)
			}
		}
		for _, id := range slices.Concat(change.After.ids(), change.After.addingIDs) {
			if id <= MaxGivenID && within.Overlaps(IDKeys(id, id)) {
				effect.LastID = max(effect.LastID, id)
			}
		}
	}
	for prefix := range before {
		if !after[prefix] {
			effect.Hidden = append(effect.Hidden, prefix)
		}
	}
	for _, table := range c.Tables {
		effect.Shown = append(effect.Shown, table.prefixes(within)...)
	}
	for _, id := range c.orphaned {
		for _, prefix := range []string{indexesPrefix(id), rowsPrefix(id)} {
			if meets(within, prefix) && !before[prefix] {
				effect.Hidden = append(effect.Hidden, prefix)
			}
		}
	}
	slices.Sort(effect.Hidden)
	return effect, nil
}

// unfed reports whether rows may have been copied under the table's new ids, and whether those under its old ones may have been converted.
func (c Commit) unfed(change Change) (copied, converted bool) {
	if change.Before == nil {
		return false, false
	}
	effect := &fairfeedv1.TableChange{Before: change.Before.Table, After: change.After.Table}
	c.findRows(effect)
	unsure := effect.Before != effect.After && (change.Before.Err != nil || change.After.Err != nil)
	return effect.Snapshot, unsure || rewritten(effect.Before, effect.After)
}
