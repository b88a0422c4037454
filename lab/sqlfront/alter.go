package sqlfront

import (
	"bytes"
	"slices"
	"unicode/utf8"

	"github.com/fairfeed/fairfeed/lab/sqlfront/binlog"
	"github.com/fairfeed/fairfeed/lab/tidbenc"
)

// alter takes a table to the replica's definition: first its name, then its columns and indexes, then its partitions.
func (d *ddl) alter(t *table, c clauses) error {
	if t == nil {
		return nil
	}
	if c.newName != nil {
		if err := d.rename([2]name{t.name(), *c.newName}); err != nil {
			return err
		}
		d.finishDDL()
	}
	if c.partitionVerb == "EXCHANGE" {
		return d.exchange(t, c.partitions[0], d.tables[c.other])
	}
	want, err := d.replica.describe(t.name())
	if err != nil {
		return err
	}
	if isClustered(&t.Table) {
		cluster(&want)
	}
	partitioning := want.Partition
	a := &alteration{ddl: d, table: t, want: want}
	a.matchColumns(c)
	a.matchIndexes(c)
	images := d.replica.rows(t.name(), visible(a.want.Columns), partitionsOf(&want))
	a.want.ID, a.want.Partition, a.want.UpdateTS = t.ID, t.Partition, t.UpdateTS

	if a.keepsKeys() && a.convertRows(images, c.partitionVerb == "DROP" || c.partitionVerb == "TRUNCATE") {
		a.run()
		if c.partitionVerb != "" {
			d.finishDDL()
			d.repartition(t, c, partitioning, images)
		}
	} else {
		// TiDB refuses to change a clustered key, so its users would make the table again.
		d.drop(t)
		if err := d.create(t.name(), !d.words.has("NONCLUSTERED")); err != nil {
			return err
		}
		t = d.tables[t.name()]
		images = d.replica.rows(t.name(), t.logged, partitionsOf(&t.Table))
	}
	d.mend(t, images)
	return nil
}

// alteration changes a table's columns and indexes, in one job.
type alteration struct {
	*ddl
	table *table
	want  tidbenc.Table

	// kept, added and converted divide the columns of want. sources has the id that each converted one had.
	kept, added, converted []tidbenc.Column
	sources                map[int64]int64
	droppedColumns         []tidbenc.Column
	addedIndexes           []tidbenc.Index
	droppedIndexes         []tidbenc.Index
	// records hold both the old columns and the new.
	records []record
}

// matchColumns gives the wanted columns their ids.
func (a *alteration) matchColumns(c clauses) {
	a.want.MaxColumnID, a.sources = a.table.MaxColumnID, map[int64]int64{}
	for i := range a.want.Columns {
		column := &a.want.Columns[i]
		at := slices.IndexFunc(a.table.Columns, func(old tidbenc.Column) bool { return renamed(c.columns, old.Name.L) == column.Name.L })
		if at >= 0 && (column.Virtual() || !needsRewrite(a.table.Columns[at].Type, column.Type)) {
			old := a.table.Columns[at]
			column.ID, column.OriginDefault, column.OriginDefaultBit = old.ID, old.OriginDefault, old.OriginDefaultBit
			a.kept = append(a.kept, *column)
			continue
		}
		a.want.MaxColumnID++
		if column.ID = a.want.MaxColumnID; at >= 0 {
			a.converted, a.sources[column.ID] = append(a.converted, *column), a.table.Columns[at].ID
			continue
		}
		a.chooseOriginDefault(column)
		a.added = append(a.added, *column)
	}
	for _, old := range a.table.Columns {
		if offsetOf(a.kept, old.ID) < 0 {
			a.droppedColumns = append(a.droppedColumns, old)
		}
	}
}

// chooseOriginDefault takes the value that MySQL gave the first row, which settles CURRENT_TIMESTAMP and each type's zero.
func (a *alteration) chooseOriginDefault(c *tidbenc.Column) {
	if c.Virtual() {
		return
	}
	if hasConstantDefault(c) {
		c.OriginDefault, c.OriginDefaultBit = c.Default, c.DefaultBit
	} else if !isComputed(c) {
		c.OriginDefault, c.OriginDefaultBit = spellDefault(c, a.replica.one("SELECT "+textOf(c)+" FROM "+a.table.name().String()+" LIMIT 1"))
	}
}

// isComputed reports whether adding the column gives each row a value of its own. TiDB refuses to add those.
func isComputed(c *tidbenc.Column) bool {
	return c.DefaultIsExpr || c.GeneratedStored || c.Type.Flag&tidbenc.FlagAutoIncrement != 0
}

func offsetOf(columns []tidbenc.Column, id int64) int {
	return slices.IndexFunc(columns, func(c tidbenc.Column) bool { return c.ID == id })
}

var integerRanks = []tidbenc.Type{tidbenc.TypeTinyInt, tidbenc.TypeSmallInt, tidbenc.TypeMediumInt, tidbenc.TypeInt, tidbenc.TypeBigInt}

// needsRewrite reports whether TiDB converts every row. It does not where each stored value is valid as it is.
func needsRewrite(from, to tidbenc.FieldType) bool {
	padded := func(t tidbenc.FieldType) bool { return t.Tp == tidbenc.TypeChar && t.Charset == "binary" }
	switch {
	case (from.Flag^to.Flag)&tidbenc.FlagUnsigned != 0:
		return true
	case from.Tp.IsInteger() && to.Tp.IsInteger():
		return slices.Index(integerRanks, to.Tp) < slices.Index(integerRanks, from.Tp)
	case from.Tp.IsString() && to.Tp.IsString():
		return to.Flen < from.Flen || to.Tp == tidbenc.TypeChar && from.Tp != to.Tp || padded(from) && (!padded(to) || to.Flen != from.Flen) ||
			from.Charset != to.Charset && (to.Charset != "utf8mb4" || from.Charset == "binary")
	case from.Tp != to.Tp:
		return true
	case to.Tp == tidbenc.TypeDecimal || to.Tp == tidbenc.TypeFloat || to.Tp == tidbenc.TypeDouble:
		return to.Flen != from.Flen || to.Decimal != from.Decimal
	}
	return to.Flen < from.Flen || len(to.Elems) < len(from.Elems) || !slices.Equal(from.Elems, to.Elems[:len(from.Elems)])
}

// sameParts reports whether an old index and a wanted one are over the same columns, none of them converted.
func (a *alteration) sameParts(old, wanted tidbenc.Index) bool {
	return old.Unique == wanted.Unique && slices.EqualFunc(old.Columns, wanted.Columns, func(o, w tidbenc.IndexColumn) bool {
		return o.Length == w.Length && a.table.Columns[o.Offset].ID == a.want.Columns[w.Offset].ID
	})
}

func (a *alteration) matchIndexes(c clauses) {
	a.want.MaxIndexID, a.droppedIndexes = a.table.MaxIndexID, slices.Clone(a.table.Indexes)
	for i := range a.want.Indexes {
		index := &a.want.Indexes[i]
		at := slices.IndexFunc(a.droppedIndexes, func(old tidbenc.Index) bool {
			return renamed(c.indexes, old.Name.L) == index.Name.L && a.sameParts(old, *index)
		})
		if at >= 0 {
			index.ID = a.droppedIndexes[at].ID
			a.droppedIndexes = slices.Delete(a.droppedIndexes, at, at+1)
		} else {
			a.want.MaxIndexID++
			index.ID = a.want.MaxIndexID
			a.addedIndexes = append(a.addedIndexes, *index)
		}
	}
}

// keepsKeys reports whether each row's key in the store stays what it is.
func (a *alteration) keepsKeys() bool {
	isKey := func(c tidbenc.Column) bool { return c.Type.Flag&tidbenc.FlagPrimaryKey != 0 }
	if a.table.PKIsHandle {
		return a.want.PKIsHandle && a.table.Columns[slices.IndexFunc(a.table.Columns, isKey)].ID == a.want.Columns[slices.IndexFunc(a.want.Columns, isKey)].ID
	}
	return !a.table.IsCommonHandle || !slices.ContainsFunc(a.droppedIndexes, func(x tidbenc.Index) bool { return x.Primary })
}

// convertRows pairs each old row with the replica's by the columns that they share, and reports whether it could.
// Rows that agree in all of those may swap their new values, which leaves the same table.
func (a *alteration) convertRows(images []binlog.Image, dropsRows bool) bool {
	old := newBag(a.kept, false)
	for _, r := range slices.Backward(a.table.rows.all()) {
		old.add(r)
	}
	for _, image := range images {
		r, found := old.take(image)
		if !found {
			return false
		}
		row := make(tidbenc.Row, a.want.MaxColumnID)
		copy(row, r.Row)
		for _, c := range a.converted {
			row[c.ID-1] = image.Row.Get(c.ID)
		}
		for _, c := range a.added {
			// What origin_default cannot say stays absent here, so it is written later as an ordinary change.
			if text, _ := c.OriginDefault.(string); !isComputed(&c) && (utf8.ValidString(text) || c.OriginDefaultBit != nil) {
				row[c.ID-1] = image.Row.Get(c.ID)
			}
		}
		r.Row = row
		a.records = append(a.records, r)
	}
	return dropsRows || len(old.records) == 0
}

func (a *alteration) kind() int {
	counts := map[int]int{addColumnJob: len(a.added), dropColumn: len(a.droppedColumns) - len(a.converted), modifyColumn: len(a.converted)}
	if len(a.droppedColumns) == 0 { // a column takes its indexes with it
		counts[addIndex], counts[dropIndex] = len(a.addedIndexes), len(a.droppedIndexes)
	}
	only, total := modifyColumn, 0
	for kind, count := range counts {
		if total += count; count > 0 {
			only = kind
		}
	}
	if total > 1 {
		return severalChanges
	}
	return only
}

// run brings what is new through TiDB's states, makes it public, and then takes what is old through them.
func (a *alteration) run() {
	t, before := a.table, a.table.Table
	if bytes.Equal(asJSON(&before), asJSON(&a.want)) {
		return
	}
	j := a.begin(a.kind(), a.query, t.database, t)
	if arriving := slices.Concat(a.added, a.converted); len(arriving)+len(a.addedIndexes) > 0 {
		for i, c := range arriving {
			if source := offsetOf(before.Columns, a.sources[c.ID]); source >= 0 {
				arriving[i].Name, arriving[i].Changing = tidbenc.NewName("_Col$_"+before.Columns[source].Name.O+"_0"), &tidbenc.ChangeState{SourceOffset: source}
			}
		}
		for _, state := range []tidbenc.State{tidbenc.StateDeleteOnly, tidbenc.StateWriteOnly, tidbenc.StateWriteReorganization} {
			t.Table = inTransit(before, &a.want, arriving, a.addedIndexes, state)
			j.step()
		}
		a.reorganize()
	}
	defer t.refill(a.records)
	if len(a.droppedColumns)+len(a.droppedIndexes) == 0 {
		t.Table = a.want
		j.finish()
		return
	}
	leave := func(state tidbenc.State) {
		t.Table = inTransit(a.want, &before, a.droppedColumns, a.droppedIndexes, state)
		j.step()
	}
	leave(tidbenc.StateWriteOnly)
	a.later(func() { leave(tidbenc.StateDeleteOnly) })
	a.later(func() { leave(tidbenc.StateDeleteReorganization) })
	a.later(func() {
		t.Table = a.want
		j.finish()
	})
}

// inTransit returns base with some of another definition's columns and indexes after its own, in a state that is not public.
func inTransit(base tidbenc.Table, other *tidbenc.Table, columns []tidbenc.Column, indexes []tidbenc.Index, state tidbenc.State) tidbenc.Table {
	base.Columns, base.Indexes = slices.Clone(base.Columns), slices.Clone(base.Indexes)
	base.MaxColumnID, base.MaxIndexID = max(base.MaxColumnID, other.MaxColumnID), max(base.MaxIndexID, other.MaxIndexID)
	for _, c := range columns {
		c.Offset, c.State = len(base.Columns), state
		base.Columns = append(base.Columns, c)
	}
	for _, x := range indexes {
		x.Columns, x.State = slices.Clone(x.Columns), state
		for i, part := range x.Columns {
			c := base.Columns[offsetOf(base.Columns, other.Columns[part.Offset].ID)]
			x.Columns[i].Name, x.Columns[i].Offset = c.Name, c.Offset
		}
		base.Indexes = append(base.Indexes, x)
	}
	return base
}

// reorganize rewrites the rows if a column is converted, and fills the new indexes.
func (a *alteration) reorganize() {
	t := a.table
	if len(a.converted) > 0 {
		a.backfill(a.records, fromRewrite, func(w writes, r *record) {
			w[recordKey(t.physicalID(r.Partition), *r)] = t.encoder.AppendValue(nil, a.nextFormat(), r.Row, r.handle)
		})
	}
	if len(a.addedIndexes) > 0 {
		onlyNew := t.Table
		onlyNew.Indexes = slices.DeleteFunc(slices.Clone(t.Indexes), func(x tidbenc.Index) bool {
			return x.State == tidbenc.StatePublic && (!x.Primary || !t.IsCommonHandle)
		})
		encoder := tidbenc.NewEncoder(&onlyNew, a.replica.weigh)
		a.backfill(a.records, 0, func(w writes, r *record) {
			w.putEntries(encoder.IndexEntries(t.physicalID(r.Partition), r.Row, r.handle))
		})
	}
}
