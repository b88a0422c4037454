package replica

import (
	"fmt"
	"slices"
	"strings"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/sink/encoding"
)

// Statements returns the DDLs that take a plain copy through one commit, for readers who keep their own.
// The store has only definitions, so these are not the statements that were typed. They show no column that is withheld.
func Statements(d Dialect, changes []*fairfeedv1.TableChange) (all []encoding.DDL) {
	add := func(kind string, before, after *fairfeedv1.Table, statements ...string) {
		for _, sql := range statements {
			all = append(all, encoding.DDL{Kind: kind, SQL: sql, Before: before, After: after, Number: len(all)})
		}
	}
	// A name is free before it is taken.
	var renamed []*fairfeedv1.TableChange
	for _, c := range changes {
		if c.After == nil {
			add(encoding.Drop, c.Before, nil, "DROP TABLE "+nameOf(d, c.Before).SQL(d))
		} else if c.Before != nil && nameOf(d, c.Before) != nameOf(d, c.After) {
			renamed = append(renamed, c)
		}
	}
	for _, c := range orderRenames(d, renamed) {
		add(encoding.Rename, c.Before, c.After, d.Rename([]Move{{From: nameOf(d, c.Before), To: nameOf(d, c.After)}})...)
	}
	for _, c := range changes {
		if c.After == nil {
			continue
		}
		after := translate(d, c.After, "")
		if c.Before == nil {
			add(encoding.Create, nil, c.After, d.Create(after)...)
		}
		if c.Before != nil && c.Emptied && !c.OldRows && (!c.Snapshot || c.Replaced || c.Before.Id != c.After.Id) {
			add(encoding.Truncate, c.After, c.After, d.Truncate(after))
		}
		if c.Before != nil {
			diff := compareConverted(translate(d, c.Before, ""), after, c.Emptied && !c.Overwritten)
			add(kindOf(diff), c.After, c.After, d.Alter(diff)...)
		}
		add(encoding.Alter, c.After, c.After, repartition(d, after, c)...)
	}
	return all
}

// orderRenames breaks a cycle by way of another name. Each step's After has all the columns that its table will have.
func orderRenames(d Dialect, left []*fairfeedv1.TableChange) (steps []*fairfeedv1.TableChange) {
	for len(left) > 0 {
		next := slices.IndexFunc(left, func(c *fairfeedv1.TableChange) bool {
			return !slices.ContainsFunc(left, func(other *fairfeedv1.TableChange) bool { return nameOf(d, other.Before) == nameOf(d, c.After) })
		})
		if next >= 0 {
			steps, left = append(steps, left[next]), slices.Delete(left, next, next+1)
			continue
		}
		c := left[0]
		aside := &fairfeedv1.Table{Id: c.Before.Id, Database: c.Before.Database, Name: fmt.Sprint("_fairfeed_", c.Before.Id), Columns: c.After.Columns}
		steps, left[0] = append(steps, &fairfeedv1.TableChange{Before: c.Before, After: aside}), &fairfeedv1.TableChange{Before: aside, After: c.After}
	}
	return steps
}

// compareConverted keeps a column whose values were converted, though it has another id. If it has another name too, it has the same place.
func compareConverted(before, after *Table, rewritten bool) Diff {
	for place := range after.Columns {
		c := &after.Columns[place]
		former := slices.IndexFunc(before.Columns, func(old Column) bool { return strings.EqualFold(old.Name, c.Name) })
		if former < 0 && len(before.Columns) == len(after.Columns) {
			former = place
		}
		if !rewritten || former < 0 || before.has(c.ID) || after.has(before.Columns[former].ID) {
			continue
		}
		for _, index := range after.Indexes {
			for i, part := range index.Parts {
				if part.Column == c.ID {
					index.Parts[i].Column = before.Columns[former].ID
				}
			}
		}
		c.ID = before.Columns[former].ID
	}
	before.Name = after.Name
	diff := compare(before, after, false)
	diff.Empty = true // This spares the statement the checks that a replica makes of its rows.
	return diff
}

func kindOf(diff Diff) string {
	switch added, dropped := len(diff.AddedIndexes) > 0, len(diff.DroppedIndexes) > 0; {
	case added == dropped || !slices.Equal(diff.Before.Columns, diff.After.Columns):
		return encoding.Alter
	case added:
		return encoding.CreateIndex
	}
	return encoding.DropIndex
}

// repartition empties the partitions whose rows go, and then gives the table its new ones.
func repartition(d Dialect, t *Table, c *fairfeedv1.TableChange) (statements []string) {
	// REMOVE PARTITIONING passes through one partition that has no method.
	partition := func(table *fairfeedv1.Table) []string {
		if table.GetPartitioning().GetMethod() == fairfeedv1.Partitioning_METHOD_UNSPECIFIED {
			return nil
		}
		return d.Partition(t, table.Partitioning)
	}
	former := partition(c.Before)
	for _, p := range c.Before.GetPartitioning().GetPartitions() {
		if former != nil && !c.OldRows && slices.Contains(c.EmptiedPartitions, p.Id) {
			statements = append(statements, fmt.Sprintf("ALTER TABLE %s TRUNCATE PARTITION %s", t.SQL(d), d.Quote(p.Name)))
		}
	}
	switch present := partition(c.After); {
	case slices.Equal(present, former):
		return statements
	case present == nil:
		return append(statements, d.Unpartition(t, nil)...)
	default:
		return append(statements, present...)
	}
}
