package schema

import (
	"fmt"
	"slices"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// KeyColumns returns the places, among a table's columns, of those that tell its rows apart: the primary key's,
// or else those of the first unique index whose columns are all stored and NOT NULL. It is nil if there is neither.
func KeyColumns(table *fairfeedv1.Table) []int {
	_, places := KeyIndex(table)
	return places
}

// KeyIndex also returns the index that has the KeyColumns.
func KeyIndex(table *fairfeedv1.Table) (*fairfeedv1.Index, []int) {
	for _, index := range table.Indexes {
		var places []int
		for _, part := range index.Parts {
			places = append(places, slices.IndexFunc(table.Columns, func(c *fairfeedv1.Column) bool {
				return c.Name == part.Column && (index.Primary || index.Unique && !c.Nullable)
			}))
		}
		if !slices.Contains(places, -1) {
			return index, places
		}
	}
	return nil, nil
}

// Address is what a reader who knows no ids finds a table's rows by: its name, and the names and types of its KeyColumns.
// Sinks store it, so it must stay the same in later releases.
func Address(table *fairfeedv1.Table) string {
	address := fmt.Appendf(nil, "%+q.%+q", table.Database, table.Name)
	for _, place := range KeyColumns(table) {
		c := table.Columns[place]
		address = fmt.Appendf(address, " %+q %s", c.Name, c.Type)
		switch c.Type {
		case fairfeedv1.Column_ENUM, fairfeedv1.Column_SET:
			address = fmt.Appendf(address, "%+q", c.Members)
		case fairfeedv1.Column_BIT:
			address = fmt.Appendf(address, "(%d)", c.GetLength())
		case fairfeedv1.Column_DECIMAL, fairfeedv1.Column_DATETIME, fairfeedv1.Column_TIMESTAMP, fairfeedv1.Column_TIME:
			address = fmt.Appendf(address, "(%d)", c.GetScale())
		default:
			if c.Unsigned {
				address = append(address, " UNSIGNED"...)
			}
		}
	}
	return string(address)
}

// SpellOut suits an effect to a copy that takes only rows. It needs the definitions that this copy sees.
// The rows come again if their Address changes, their columns, or the form of their values.
func SpellOut(effect *fairfeedv1.TableChange) {
	before, after := effect.Before, effect.After
	if before == nil || after == nil {
		return
	}
	key, changed := KeyColumns(after), recoded(before, after)
	moved := Address(before) != Address(after) || slices.ContainsFunc(key, func(place int) bool { return slices.Contains(changed, place) })
	if !moved && changed == nil && !reshaped(before, after) {
		return
	}
	sameRows := !effect.Emptied && !effect.Snapshot && len(effect.EmptiedPartitions) == 0
	effect.Overwritten = sameRows && !moved && key != nil
	effect.Emptied, effect.EmptiedPartitions, effect.Snapshot = true, nil, true
}

// SpareUnseen keeps the rows that an effect would replace only for converting a column that its copy does not see.
func (c Commit) SpareUnseen(effect *fairfeedv1.TableChange, seenBefore, seenAfter *fairfeedv1.Table) {
	if effect.Replaced || !rewritten(effect.Before, effect.After) || rewritten(seenBefore, seenAfter) {
		return
	}
	seen := &fairfeedv1.TableChange{Before: seenBefore, After: seenAfter}
	c.findRows(seen)
	c.findImports(seen)
	effect.Emptied, effect.EmptiedPartitions, effect.Snapshot = seen.Emptied, seen.EmptiedPartitions, seen.Snapshot
}

// recoded returns the places of the columns that stay, and have their values written in another form.
func recoded(before, after *fairfeedv1.Table) (places []int) {
	earlier := make(map[int64]*fairfeedv1.Column)
	for _, c := range before.Columns {
		earlier[c.Id] = c
	}
	// Debezium may be told to write only this integer as a string.
	isWidest := func(c *fairfeedv1.Column) bool { return c.Type == fairfeedv1.Column_BIGINT && c.Unsigned }
	for place, c := range after.Columns {
		if was := earlier[c.Id]; was != nil && (!WrittenAlike(was, c) || isWidest(was) != isWidest(c)) {
			places = append(places, place)
		}
	}
	return places
}

// WrittenAlike reports whether the values of one column would have the same digits or text in another.
func WrittenAlike(from, to *fairfeedv1.Column) bool {
	kept := len(from.Members)
	return formOf(from) == formOf(to) && kept <= len(to.Members) && slices.Equal(from.Members, to.Members[:kept])
}

// form is what decides how a value is written. Types that differ only in their range have one family.
type form struct {
	family fairfeedv1.Column_Type
	size   uint32
}

func formOf(c *fairfeedv1.Column) form {
	switch c.Type {
	case fairfeedv1.Column_TINYINT, fairfeedv1.Column_SMALLINT, fairfeedv1.Column_MEDIUMINT, fairfeedv1.Column_INT:
		return form{family: fairfeedv1.Column_BIGINT}
	case fairfeedv1.Column_CHAR, fairfeedv1.Column_VARCHAR, fairfeedv1.Column_TINYTEXT, fairfeedv1.Column_TEXT, fairfeedv1.Column_MEDIUMTEXT:
		return form{family: fairfeedv1.Column_LONGTEXT}
	case fairfeedv1.Column_VARBINARY, fairfeedv1.Column_TINYBLOB, fairfeedv1.Column_BLOB, fairfeedv1.Column_MEDIUMBLOB:
		return form{family: fairfeedv1.Column_LONGBLOB}
	case fairfeedv1.Column_BIT, fairfeedv1.Column_BINARY:
		return form{c.Type, c.GetLength()}
	case fairfeedv1.Column_DECIMAL, fairfeedv1.Column_DATETIME, fairfeedv1.Column_TIMESTAMP, fairfeedv1.Column_TIME:
		return form{c.Type, c.GetScale()}
	}
	return form{family: c.Type}
}

// reshaped reports whether a column is dropped, renamed, or added with another value than NULL.
func reshaped(before, after *fairfeedv1.Table) bool {
	names := make(map[int64]string)
	for _, c := range before.Columns {
		names[c.Id] = c.Name
	}
	for _, c := range after.Columns {
		if name, had := names[c.Id]; had && name != c.Name || !had && (c.OriginalDefault != nil || !c.Nullable) {
			return true
		}
		delete(names, c.Id)
	}
	return len(names) > 0
}
