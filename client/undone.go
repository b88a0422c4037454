package client

import (
	"slices"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// After a change of parts, a stream may begin behind what its copy has stored. Its list of tables then takes the
// copy back behind schema changes, and with them behind what the later changes had written. So those must come again.

// repeat has the stored changes that follow a schema change come again, where going back behind it has lost them.
func (b *Batches) repeat(change Event) {
	if change.TS <= b.ahead.Max() || b.leavesOutFormer(change.TS) {
		lost := lostBehind(change.TableChanges)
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

// lostBehind returns the keys whose rows do not survive a return to the definitions before some changes.
func lostBehind(changes []*fairfeedv1.TableChange) keys.Set {
	var ids []int64
	for _, change := range changes {
		had := make(map[int64]bool)
		if !change.Emptied && change.Before.GetId() == change.After.GetId() && hasRoom(change.Before, change.After) {
			for _, id := range schema.PhysicalIDs(change.Before) {
				had[id] = true
			}
		}
		for _, id := range change.EmptiedPartitions {
			delete(had, id)
		}
		ids = append(ids, slices.DeleteFunc(schema.PhysicalIDs(change.After), func(id int64) bool { return had[id] })...)
	}
	return row.Ranges(ids)
}

// hasRoom reports whether the earlier definition of a table surely holds all the values of the later.
func hasRoom(earlier, later *fairfeedv1.Table) bool {
	byID := make(map[int64]*fairfeedv1.Column)
	for _, column := range earlier.GetColumns() {
		byID[column.Id] = column
	}
	return !slices.ContainsFunc(later.GetColumns(), func(is *fairfeedv1.Column) bool {
		was := byID[is.Id]
		return was == nil || was.Type != is.Type || was.Unsigned != is.Unsigned || was.Nullable != is.Nullable || was.Collation != is.Collation ||
			was.GetLength() != is.GetLength() || was.GetScale() != is.GetScale() || !slices.Equal(was.Members, is.Members)
	})
}
