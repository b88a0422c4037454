package replica

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/sink/encoding"
)

// Statements returns the DDLs that take a plain copy through one commit, for readers who keep their own.
// The store has only definitions, so these are not the statements that were typed. They show no column that is withheld.
// The copy's rows stay if a change has OldRows. A column keeps its values if it keeps its id.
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
		if c.Before != nil && c.Emptied && !c.OldRows {
			add(encoding.Truncate, c.After, c.After, d.Truncate(after))
		}
		if c.Before != nil {
			for _, diff := range alterations(d, c) {
				add(kindOf(diff), c.After, c.After, d.Alter(diff)...)
			}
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

// alterations returns the diffs from one definition to the other, by the columns' ids. A new column
// whose default is not the value that it has in the present rows, such as the time, gets that value first.
func alterations(d Dialect, c *fairfeedv1.TableChange) (diffs []Diff) {
	filled := proto.CloneOf(c.After)
	for _, column := range filled.Columns {
		isNew := !slices.ContainsFunc(c.Before.Columns, func(old *fairfeedv1.Column) bool { return old.Id == column.Id })
		if isNew && column.OriginalDefault != nil && (column.DefaultValue != nil || column.DefaultExpression != "") {
			column.DefaultValue, column.DefaultExpression = column.OriginalDefault, ""
		}
	}
	before := translate(d, c.Before, "")
	for _, definition := range []*fairfeedv1.Table{filled, c.After} {
		after := translate(d, definition, "")
		before.Name = after.Name
		diff := compare(before, after, false)
		diff.Empty = true // This spares the statement the checks that a replica makes of its rows.
		diffs, before = append(diffs, diff), after
	}
	return diffs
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
