package schema

import (
	"cmp"
	"maps"
	"regexp"
	"slices"

	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// Wanted picks tables by name.
type Wanted func(database, table string) bool

// All picks every table, TiDB's own too.
func All(_, _ string) bool { return true }

// Has is also true of a table whose name cannot be read.
func (w Wanted) Has(d *Definition) bool {
	return d != nil && (d.Database == "" || d.Name == "" || w(d.Database, d.Name))
}

// Effect returns what c does to a copy of the wanted tables. It fails if one of those cannot be read.
func (c Commit) Effect(wanted Wanted) (changes []*fairfeedv1.TableChange, err error) {
	for _, change := range c.Changes {
		effect := new(fairfeedv1.TableChange)
		if wanted.Has(change.Before) {
			effect.Before, err = change.Before.Table, cmp.Or(err, change.Before.Err)
		}
		if wanted.Has(change.After) {
			effect.After, err = change.After.Table, cmp.Or(err, change.After.Err)
		}
		c.findRows(effect)
		c.findImports(effect)
		if effect.Before != nil && effect.After != nil && change.GoesBack() {
			Replace(effect)
		}
		effect.Removal, effect.DroppedColumns = c.removal(change, effect), c.droppedColumns(effect)
		effect.OnlineChange = effect.Before != nil && (isTools(change.Before) || isTools(change.After))
		if effect.Snapshot || !proto.Equal(effect.Before, effect.After) {
			changes = append(changes, effect)
		}
	}
	return changes, err
}

// GoesBack reports whether a flashback has brought back an earlier definition. No DDL leads there: a column
// returns with its values, and the rows that the same commit changes need not have fitted it.
// A DDL leaves a definition's time as it is, or sets it to that of its own transaction.
func (c Change) GoesBack() bool {
	was, is := c.Before.updateTS, c.After.updateTS
	return is != was && is < max(was, c.After.writeTS) && !proto.Equal(c.Before.Table, c.After.Table)
}

// Replace has an effect empty its table and scan it, whatever the two definitions have in common.
func Replace(effect *fairfeedv1.TableChange) {
	effect.Replaced, effect.Emptied, effect.EmptiedPartitions, effect.Snapshot = true, true, nil, true
}

// Creates reports whether a table is known to be a new one.
func (c Commit) Creates(table *fairfeedv1.Table) bool {
	return !slices.ContainsFunc(PhysicalIDs(table), func(id int64) bool { return !c.unused[id] })
}

// findRows says which rows go, and whether others come. It takes an id to be empty only if its table is new
// or has been truncated: a reorganization copies rows under ids that are new too. A needless scan costs little.
func (c Commit) findRows(effect *fairfeedv1.TableChange) {
	before, after := effect.Before, effect.After
	lost, gained := without(before, after), without(after, before)
	effect.Emptied = before != nil && len(lost) == len(PhysicalIDs(before))
	effect.Snapshot = slices.ContainsFunc(gained, func(id int64) bool { return !c.unused[id] })
	switch {
	case before == nil || after == nil:
	case rewritten(before, after):
		effect.Emptied, effect.Snapshot = true, true
	case before.Id != after.Id && !effect.Emptied: // A copy that applies this, and resumes before it, drops the new id with its rows.
		effect.Emptied, effect.Snapshot = true, true
	case len(lost) > 0 && len(gained) > 0 && !truncated(before, after):
		effect.Snapshot = true
	}
	if !effect.Emptied {
		effect.EmptiedPartitions = lost
	}
}

// retired matches the names under which gh-ost and pt-online-schema-change leave a table whose rows they have copied.
var retired = regexp.MustCompile(`^_.+_(del|old)$`)

// shadow matches the names under which they fill the copy.
var shadow = regexp.MustCompile(`^_.+_(gho|new)$`)

func isTools(d *Definition) bool {
	return d != nil && (retired.MatchString(d.Name) || shadow.MatchString(d.Name))
}

// removal names only a statement that is sure to have destroyed rows, since an archive deletes its only copy for that.
func (c Commit) removal(change Change, effect *fairfeedv1.TableChange) fairfeedv1.TableChange_Removal {
	before, after := effect.Before, effect.After
	gained := without(after, before)
	hasRows := func(id int64) bool { return !c.unused[id] || slices.Contains(change.Before.addingIDs, id) }
	switch {
	case before == nil || c.Whole:
	case change.After == nil && !retired.MatchString(before.Name):
		return fairfeedv1.TableChange_DROP
	case after == nil || effect.Replaced || c.Imports(after) || len(without(before, after)) == 0:
	case len(gained) == 0 && before.Id == after.Id:
		return fairfeedv1.TableChange_DROP
	case len(gained) > 0 && !slices.ContainsFunc(gained, hasRows) && dividedAlike(before, after):
		return fairfeedv1.TableChange_TRUNCATE
	}
	return fairfeedv1.TableChange_REMOVAL_UNSPECIFIED
}

// droppedColumns is as sure as removal. If a column has come too, it may be the conversion of one that went.
func (c Commit) droppedColumns(effect *fairfeedv1.TableChange) []int64 {
	before, after := effect.Before, effect.After
	if before == nil || before.Id != after.GetId() || c.Whole || effect.Replaced || rewritten(before, after) {
		return nil
	}
	return slices.Sorted(maps.Keys(columnsOnlyIn(before, after)))
}

// Undropped returns the columns that a table loses with no DROP COLUMN, by their ids.
func Undropped(effect *fairfeedv1.TableChange) map[int64]*fairfeedv1.Column {
	if effect.Before == nil || effect.After == nil {
		return nil
	}
	lost := columnsOnlyIn(effect.Before, effect.After)
	for _, id := range effect.DroppedColumns {
		delete(lost, id)
	}
	return lost
}

// Repartitioned returns the ids whose rows a change has divided anew among its table's other ids. No table has them afterwards.
func Repartitioned(effect *fairfeedv1.TableChange) []int64 {
	before, after := effect.Before, effect.After
	if before == nil || after == nil || effect.Replaced || effect.Removal != fairfeedv1.TableChange_REMOVAL_UNSPECIFIED || dividedAlike(before, after) {
		return nil
	}
	return without(before, after)
}

// Imports reports whether c ends an import into a table.
func (c Commit) Imports(table *fairfeedv1.Table) bool {
	return len(c.imported) > 0 && slices.ContainsFunc(PhysicalIDs(table), func(id int64) bool { return c.imported[rowsPrefix(id)] })
}

// findImports has the rows of a table, or of some partitions, replaced once their import has ended.
func (c Commit) findImports(effect *fairfeedv1.TableChange) {
	if !c.Imports(effect.After) {
		return
	}
	kept := func(id int64) bool { return !c.imported[rowsPrefix(id)] }
	if effect.Snapshot = true; effect.Emptied || effect.Before == nil {
		return
	}
	emptied := slices.Concat(effect.EmptiedPartitions, slices.DeleteFunc(PhysicalIDs(effect.Before), kept))
	slices.Sort(emptied)
	if effect.EmptiedPartitions = slices.Compact(emptied); len(effect.EmptiedPartitions) == len(PhysicalIDs(effect.Before)) {
		effect.Emptied, effect.EmptiedPartitions = true, nil
	}
}

// Emptied returns the ids whose rows a change takes away.
func Emptied(effect *fairfeedv1.TableChange) []int64 {
	if effect.Emptied {
		return PhysicalIDs(effect.Before)
	}
	return effect.EmptiedPartitions
}

// Removed returns the ids whose rows a change has destroyed at the source.
func Removed(effect *fairfeedv1.TableChange) []int64 {
	if effect.Removal == fairfeedv1.TableChange_REMOVAL_UNSPECIFIED {
		return nil
	}
	return without(effect.Before, effect.After)
}

// Scanned returns the ids whose rows follow a change as a snapshot.
func Scanned(effect *fairfeedv1.TableChange) []int64 {
	switch {
	case !effect.Snapshot:
		return nil
	case effect.Emptied:
		return PhysicalIDs(effect.After)
	}
	return except(PhysicalIDs(effect.After), except(PhysicalIDs(effect.Before), effect.EmptiedPartitions))
}

// without returns the physical ids of a that b lacks.
func without(a, b *fairfeedv1.Table) []int64 { return except(PhysicalIDs(a), PhysicalIDs(b)) }

// except deletes others from ids.
func except(ids, others []int64) []int64 {
	others = slices.Sorted(slices.Values(others))
	return slices.DeleteFunc(ids, func(id int64) bool {
		_, found := slices.BinarySearch(others, id)
		return found
	})
}

// rewritten reports whether a column has taken another's place. TiDB has then converted every row, and no feed carries that.
func rewritten(before, after *fairfeedv1.Table) bool {
	hasOther := func(a, b *fairfeedv1.Table) bool {
		ids := make(map[int64]bool)
		for _, column := range b.Columns {
			ids[column.Id] = true
		}
		return slices.ContainsFunc(a.Columns, func(column *fairfeedv1.Column) bool { return !ids[column.Id] })
	}
	return before.Handle != after.Handle || hasOther(before, after) && hasOther(after, before)
}

// truncated reports whether the table has another id, and is divided as it was.
func truncated(before, after *fairfeedv1.Table) bool {
	return before.Id != after.Id && dividedAlike(before, after)
}

func dividedAlike(before, after *fairfeedv1.Table) bool {
	scheme := func(table *fairfeedv1.Table) *fairfeedv1.Partitioning {
		partitioning := proto.CloneOf(table.Partitioning)
		for _, partition := range partitioning.GetPartitions() {
			partition.Id = 0
		}
		return partitioning
	}
	return proto.Equal(scheme(before), scheme(after))
}
