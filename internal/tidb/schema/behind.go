package schema

import (
	"slices"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// LostBehind returns the physical ids whose rows do not survive a return to the definitions before some changes.
func LostBehind(changes []*fairfeedv1.TableChange) (ids []int64) {
	for _, change := range changes {
		had := make(map[int64]bool)
		if !change.Emptied && change.Before.GetId() == change.After.GetId() && hasRoom(change.Before, change.After) {
			for _, id := range PhysicalIDs(change.Before) {
				had[id] = true
			}
		}
		for _, id := range change.EmptiedPartitions {
			delete(had, id)
		}
		ids = append(ids, slices.DeleteFunc(PhysicalIDs(change.After), func(id int64) bool { return had[id] })...)
	}
	return ids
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
