package schema

import (
	"fmt"
	"slices"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// KeyColumns returns the places, among a table's columns, of those that tell its rows apart: the primary key's,
// or else those of the first unique index whose columns are all stored and NOT NULL. It is nil if there is neither.
func KeyColumns(table *fairfeedv1.Table) []int {
	for _, index := range table.Indexes {
		var places []int
		for _, part := range index.Parts {
			places = append(places, slices.IndexFunc(table.Columns, func(c *fairfeedv1.Column) bool {
				return c.Name == part.Column && (index.Primary || index.Unique && !c.Nullable)
			}))
		}
		if !slices.Contains(places, -1) {
			return places
		}
	}
	return nil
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

// SpellOut suits an effect to a copy that takes only rows. They come again if their Address changes, and
// if they would read differently, unless the copy has never asked for existing rows.
func SpellOut(effect *fairfeedv1.TableChange, wantsRows bool) {
	before, after := effect.Before, effect.After
	if before != nil && after != nil && (Address(before) != Address(after) || wantsRows && reshaped(before, after)) {
		effect.Emptied, effect.EmptiedPartitions, effect.Snapshot = true, nil, true
	}
}

// Overwrites reports whether each row that an effect empties comes again with the same values of its key, so that it needs no delete.
func Overwrites(effect *fairfeedv1.TableChange) bool {
	before, after := effect.Before, effect.After
	return before != nil && after != nil && reshaped(before, after) && !rewritten(before, after) &&
		KeyColumns(after) != nil && Address(before) == Address(after) && slices.Equal(PhysicalIDs(before), PhysicalIDs(after))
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
