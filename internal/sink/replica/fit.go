package replica

import (
	"fmt"
	"slices"
	"strings"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

// A table that the sink takes must hold and compare values just as one that it had made. What cannot be mended is refused here.
// The rest goes into the table's definition as it is found, so that alter mends it like any other difference from the source.

func (w *writer) misfit(t *Table, format string, args ...any) error {
	return destination.Permanentf("%s cannot be adopted, because %s; alter it and `resume`, or rename it at the replica and %s", t.Name, fmt.Sprintf(format, args...), w.reloadRemedy())
}

// fit makes t the definition of the table that was found. Its statements give that table's indexes the names that Alter expects.
func (w *writer) fit(t *Table, found description, source *fairfeedv1.Table) (statements []string, _ error) {
	if len(found.flaws) > 0 {
		return nil, w.misfit(t, "%s", found.flaws[0])
	}
	needed, err := w.describeAsCreated(*t)
	if err != nil {
		return nil, err
	}
	all := slices.Concat(source.Columns, source.VirtualColumns)
	for i, need := range needed.columns {
		c, has := &t.Columns[i], found.column(need.name)
		size, _ := w.conn.Rounding(first(all, func(from *fairfeedv1.Column) bool { return from.Id == c.ID }))
		switch {
		case has.sqlType != need.sqlType && strings.Replace(has.sqlType, size, "", 1) != need.sqlType:
			return nil, w.misfit(t, "it lacks the column %s of the type %s", c.Name, need.sqlType)
		case has.virtual != need.virtual:
			return nil, w.misfit(t, "its column %s is virtual at only one of the replica and the source", c.Name)
		case has.expression != "" && need.expression == "" && storedColumn(source, c.ID).GetGeneratedExpression() == "":
			return nil, w.misfit(t, "its column %s is generated and the source's is not", c.Name)
		}
		c.NotNull, c.Differs = has.notNull, has.sqlType != need.sqlType || has.manner != need.manner || has.expression != need.expression
	}
	for _, c := range source.VirtualColumns { // One that the sink would leave out is dropped.
		if has := found.column(strings.ToLower(c.Name)); has.virtual && !t.has(c.Id) {
			t.Columns = append(t.Columns, Column{ID: c.Id, Name: c.Name, Type: has.sqlType, Generated: "(" + has.expression + ") VIRTUAL"})
		}
	}
	if err := w.findUniques(t, found, &needed); err != nil {
		return nil, err
	}
	var indexes []Index
	for _, index := range t.Indexes {
		need := needed.index(w.conn.IndexName(t, index))
		switch i := slices.IndexFunc(found.indexes, func(has describedIndex) bool { return has.shape == need.shape }); {
		case found.index(need.name) == need:
		case i >= 0:
			statements, found.indexes[i].shape = append(statements, w.conn.AdoptIndex(t, index, found.indexes[i].name)...), ""
		case index.Unique && slices.ContainsFunc(found.indexes, func(has describedIndex) bool { return has.constraint == need.constraint }):
		case index.Unique:
			return nil, w.misfit(t, "it lacks %s", need.constraint)
		case found.index(need.name).name != "":
			index.Parts = nil // It is built again.
		default:
			continue
		}
		indexes = append(indexes, index)
	}
	for _, from := range source.Indexes { // So is such an index.
		index := Index{Name: from.Name}
		if name := w.conn.IndexName(t, index); !from.Primary && needed.index(name).name == "" && found.index(name).name != "" {
			indexes = append(indexes, index)
		}
	}
	t.Indexes = indexes
	return statements, nil
}

// findUniques notes which of an archive's indexes are unique in the table that was found, so that alter makes plain ones of them.
func (w *writer) findUniques(t *Table, found description, needed *description) error {
	if !w.turn.Skips.Any() {
		return nil
	}
	strict := *t
	strict.Indexes = slices.Clone(t.Indexes)
	for i, index := range strict.Indexes {
		strict.Indexes[i].Unique = index.Unique || index.Method == "" && !slices.ContainsFunc(index.Parts, func(part IndexPart) bool { return part.Expression != "" })
	}
	described, err := w.describeAsCreated(strict)
	for i, index := range strict.Indexes {
		need := described.index(w.conn.IndexName(t, index))
		settled := index.Unique == t.Indexes[i].Unique || found.index(need.name) == needed.index(need.name)
		if !settled && slices.ContainsFunc(found.indexes, func(has describedIndex) bool { return has.shape == need.shape }) {
			t.Indexes[i], needed.indexes = index, append([]describedIndex{need}, needed.indexes...)
		}
	}
	return err
}

func storedColumn(source *fairfeedv1.Table, id int64) *fairfeedv1.Column {
	return first(source.Columns, func(c *fairfeedv1.Column) bool { return c.Id == id })
}

// doubtRounded withholds the watermark if rows stay whose values the table's own type may have altered.
func (w *writer) doubtRounded(t *Table, found description, source *fairfeedv1.Table) error {
	for _, c := range source.Columns {
		size, doubtful := w.conn.Rounding(c)
		if size == "" || !strings.Contains(found.column(strings.ToLower(c.Name)).sqlType, size) {
			continue
		}
		switch rows, err := Query(w.conn, "SELECT 1 FROM "+t.SQL(w.conn)+" WHERE "+doubtful+" LIMIT 1"); {
		case err != nil:
			return err
		case len(rows) > 0:
			w.progress.noteLack(t.PhysicalIDs)
		}
	}
	return nil
}

// checkDerived is for a table whose rows stay. The sink keeps two things that the server has derived from them: each
// row's partition, and the values of the generated columns that become ordinary. So the server's rules must be the source's.
func (w *writer) checkDerived(t *Table, found description, source *fairfeedv1.Table) error {
	model := Table{Name: w.modelName(), Options: t.Options, Columns: slices.Clone(t.Columns)}
	var kept []int
	for i := range model.Columns {
		c := &model.Columns[i]
		generated := func(has describedColumn) bool { return has.expression != "" && strings.EqualFold(has.name, c.Name) }
		if c.Extra = ""; c.Generated == "" && slices.ContainsFunc(found.columns, generated) {
			c.Generated, c.NotNull, kept = w.conn.Stored(storedColumn(source, c.ID).GetGeneratedExpression()), false, append(kept, i)
		}
	}
	if len(kept) == 0 && source.Partitioning == nil {
		return nil
	}
	model.Indexes = []Index{t.KeyIndex()} // Some servers demand a key.
	needed, err := w.describeModel(append(w.conn.Create(&model), w.conn.Partition(&model, source.Partitioning)...))
	if err != nil && faultOf(err) == Passing {
		return err
	}
	why := "does not have the source's partitions"
	switch i := slices.IndexFunc(kept, func(i int) bool {
		return err == nil && found.column(needed.columns[i].name).expression != needed.columns[i].expression
	}); {
	case err != nil:
		why = fmt.Sprintf("cannot have the source's partitions or generated columns (%v)", err)
	case source.GetPartitioning().GetMethod() == fairfeedv1.Partitioning_KEY:
		why = "is partitioned by KEY, which each server hashes in its own way"
	case i >= 0:
		why = fmt.Sprintf("computes its column %s in another way than the source", t.Columns[kept[i]].Name)
	case source.Partitioning == nil || len(found.partitions) > 0 && slices.Equal(found.partitions, needed.partitions):
		return nil
	}
	return w.needsSnapshot(t, why)
}
