package client

import (
	"slices"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// After a change of parts, a stream may begin behind what its copy has stored. Its list of tables then takes the
// copy back behind schema changes, and with them behind what the later changes had written. So those must come again.

// repeat has the stored changes that follow a schema change come again, where going back behind it has lost them.
func (b *Batches) repeat(change Event) {
	if change.TS <= b.ahead.Max() || b.leavesOutFormer(change.TS) {
		lost := row.Ranges(schema.LostBehind(change.TableChanges))
		b.ahead = b.ahead.Only(keys.Set{keys.Everything}.Subtract(lost))
		b.undo(lost, change.TS)
	}
}

// undo notes that the copy lacks what former parts had stored of some keys, from ts on.
func (b *Batches) undo(lost keys.Set, ts uint64) {
	if b.leavesOutFormer(ts) {
		b.undone = b.undone.Earliest(keys.Timeline{{Range: keys.Everything, TS: ts}}.Only(lost))
	}
}

func (b *Batches) leavesOutFormer(ts uint64) bool {
	return b.loadFormer != nil || slices.ContainsFunc(b.former, func(part formerPart) bool { return part.ts >= ts })
}
