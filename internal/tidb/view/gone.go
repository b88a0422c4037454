package view

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"unique"

	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// A lineage keeps enough of each table to know it, and its copies, after it has left the rules or its history is gone.

// maxShapeBytes bounds the shapes in a stored lineage.
const maxShapeBytes = 256 << 10

// unknownID is not 0, which in an alias stands for the table.
const unknownID = -1

func (t *Tracer) noteOutline(table *fairfeedv1.Table) {
	last := t.rules.lineage.Tables[table.Id]
	if len(last.GetAliases()) == 0 || last.SeenTs > t.ts {
		return
	}
	var names strings.Builder
	outline, highest := &fairfeedv1.Table{Id: table.Id, Database: table.Database, Name: table.Name}, int64(0)
	for _, column := range table.Columns {
		names.WriteString(strings.ToLower(column.Name) + "\x00")
		if highest = max(highest, column.Id); slices.ContainsFunc(last.Aliases, func(a *catalogv1.Alias) bool { return a.ColumnId == column.Id }) {
			outline.Columns = append(outline.Columns, &fairfeedv1.Column{Id: column.Id, Name: column.Name})
		}
	}
	if len(outline.Columns) == 0 {
		highest = 0
	}
	reshaped := last.Shape != "" && last.Shape != names.String() // One for which there was no room is no news.
	steps := partitionSteps(table)
	reshaped, last.PartitionSteps = reshaped || !slices.Equal(last.PartitionSteps, steps), steps
	if last.Shape = unique.Make(names.String()).Value(); last.Gone || reshaped || last.HighestColumnId != highest || !proto.Equal(last.Outline, outline) {
		last.SeenTs, last.Gone, last.Outline, last.HighestColumnId, t.learned = t.ts, false, outline, highest, true
	}
}

func (t *Tracer) noteGone(id int64) {
	t.originals.remove(id)
	delete(t.tables, id)
	if last := t.rules.lineage.Tables[id]; last != nil && !last.Gone && last.SeenTs <= t.ts {
		last.SeenTs, last.Gone, t.learned = t.ts, true, true
	}
	t.depart(id)
}

func (t *Tracer) depart(id int64) {
	last := t.rules.lineage.Tables[id]
	if last.GetShape() == "" {
		return
	}
	t.departed.put(t.rules.ofLocked(sketch(last), min(last.SeenTs, t.ts))) // As it went, so that a stream which opens later has the same.
	if f := t.departed.families[t.departed.keys[id]]; f != nil {
		for other := range f.tables {
			if other != id {
				t.departed.remove(other)
			}
		}
	}
}

// gone returns the ids of the tables that are, in the order in which they went.
func (l *lineage) gone() []int64 {
	ids := slices.DeleteFunc(slices.Collect(maps.Keys(l.Tables)), func(id int64) bool { return !l.Tables[id].Gone })
	slices.SortFunc(ids, l.byAge)
	return ids
}

func (l *lineage) byAge(a, b int64) int {
	return cmp.Or(cmp.Compare(l.Tables[a].SeenTs, l.Tables[b].SeenTs), cmp.Compare(a, b))
}

// sketch returns a table's outline with all the columns of its shape. Those with no alias have unknownID.
func sketch(last *catalogv1.TableLineage) *fairfeedv1.Table {
	table, ids := &fairfeedv1.Table{Id: last.Outline.GetId(), Database: last.Outline.GetDatabase(), Name: last.Outline.GetName()}, make(map[string]int64)
	for _, column := range last.Outline.GetColumns() {
		ids[strings.ToLower(column.Name)] = column.Id
	}
	for name := range strings.SplitSeq(strings.TrimSuffix(last.Shape, "\x00"), "\x00") {
		table.Columns = append(table.Columns, &fairfeedv1.Column{Id: cmp.Or(ids[name], unknownID), Name: name})
	}
	return table
}

// lastSeen returns the arguments of origins, for a table that was last seen before an unknown number of DDLs.
func lastSeen(last *catalogv1.TableLineage, successor *fairfeedv1.Table) (from *fairfeedv1.Table, highestColumnID int64) {
	if last.Outline.Id == successor.Id || last.Shape == "" {
		return last.Outline, last.HighestColumnId
	}
	return sketch(last), 0 // Another table may have numbered its columns anew.
}

// limitShapes takes out of tables the shapes for which there is no room: first the repeated ones, and then the oldest.
func (l *lineage) limitShapes(tables map[int64]*catalogv1.TableLineage) {
	var distinct, repeated []int64
	seen := make(map[[2]string]bool)
	for _, id := range slices.Backward(slices.SortedFunc(maps.Keys(tables), l.byAge)) {
		if key := [2]string{tables[id].Outline.GetDatabase(), tables[id].Shape}; seen[key] {
			repeated = append(repeated, id)
		} else {
			distinct, seen[key] = append(distinct, id), true
		}
	}
	size := 0
	for _, id := range append(distinct, repeated...) {
		if size += len(tables[id].Shape); size > maxShapeBytes {
			tables[id] = proto.CloneOf(tables[id])
			tables[id].Shape = ""
		}
	}
}
