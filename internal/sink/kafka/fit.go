package kafka

import (
	"slices"

	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// The source checks a DDL only against the rows that it still has, and an archive's readers have others too.
// So their table gains no NOT NULL, and is set aside before it would get another key, or a type that may not hold their values.

// integerDigits has the length of each type's longest value.
var integerDigits = map[fairfeedv1.Column_Type]uint32{
	fairfeedv1.Column_TINYINT: 4, fairfeedv1.Column_SMALLINT: 6, fairfeedv1.Column_MEDIUMINT: 8, fairfeedv1.Column_INT: 11, fairfeedv1.Column_BIGINT: 20,
}

// takesRowsOf reports whether any row of former can stay, once that is altered to table. A column that table lacks counts for nothing.
func takesRowsOf(table, former *fairfeedv1.Table) bool {
	former = proto.CloneOf(former)
	matchColumns(former, table)
	sameKey := slices.EqualFunc(schema.KeyColumns(former), schema.KeyColumns(table), func(was, is int) bool {
		return former.Columns[was].Id == table.Columns[is].Id && former.Columns[was].Collation == table.Columns[is].Collation
	})
	return sameKey && !slices.ContainsFunc(former.Columns, func(was *fairfeedv1.Column) bool {
		is := columnOf(table, was.Id)
		return is != nil && !holdsValuesOf(is, was)
	})
}

func holdsValuesOf(to, from *fairfeedv1.Column) bool {
	digits := integerDigits[from.Type]
	switch {
	case digits > 0 && to.Type == fairfeedv1.Column_VARCHAR:
		return to.GetLength() >= digits
	case digits > 0:
		return integerDigits[to.Type] >= digits && to.Unsigned == from.Unsigned
	}
	return to.Type == from.Type && to.Unsigned == from.Unsigned && to.Charset == from.Charset && to.GetLength() >= from.GetLength() &&
		to.GetScale() == from.GetScale() && schema.WrittenAlike(from, to)
}

func columnOf(table *fairfeedv1.Table, id int64) *fairfeedv1.Column {
	if i := slices.IndexFunc(table.GetColumns(), func(c *fairfeedv1.Column) bool { return c.Id == id }); i >= 0 {
		return table.Columns[i]
	}
	return nil
}

// keepingNulls lets each column take NULL that does so at an archive's readers.
func (w *tableWriter) keepingNulls(c *fairfeedv1.TableChange) *fairfeedv1.TableChange {
	had := w.toldBefore(nameOf(c.Before), ^uint64(0))
	if !w.part.Skips.Any() || c.After == nil || had == nil {
		return c
	}
	c = proto.CloneOf(c)
	matchColumns(had, c.Before)
	for _, was := range c.Before.Columns {
		was.Nullable = was.Nullable || columnOf(had, was.Id).GetNullable()
		if is := columnOf(c.After, was.Id); is != nil && was.Nullable {
			is.Nullable = true
		}
	}
	return c
}
