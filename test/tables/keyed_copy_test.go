package tables

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
)

var databaseNames = [3]string{shop: "shop", attic: "attic"}

// chosenRules is what a subscription follows of a source.
type chosenRules struct {
	follows   [3]bool
	lowestKey int64
	onlyKeys  bool
}

// keyedCopy is shared by parts, and goes by ids and by the rows' keys, as the manual says.
type keyedCopy map[string]keyedRow

type keyedRow struct {
	physical int64
	cells    cells
	// ts is that of its last change or scan. A change that follows a rescan stands in for its row.
	ts uint64
}

func (c keyedCopy) apply(batch *client.Batch) error {
	own := func(key string) bool { return batch.Keys == nil || batch.Keys.Contains([]byte(key)) }
	drop := func(goes func(physical int64) bool) {
		maps.DeleteFunc(c, func(key string, r keyedRow) bool { return own(key) && goes(r.physical) })
	}
	define := func(tables ...*fairfeedv1.Table) {
		for key, r := range c {
			if table := tableWith(tables, r.physical); table != nil && own(key) {
				r.cells = reshape(r.cells, &fairfeedv1.TableChange{After: withKnownValues(table)})
				c[key] = r
			}
		}
	}
	if batch.Tables != nil {
		drop(func(physical int64) bool { return tableWith(batch.Tables, physical) == nil })
		define(batch.Tables...)
	}
	for _, cleared := range batch.Clear {
		maps.DeleteFunc(c, func(key string, _ keyedRow) bool { return cleared.Contains([]byte(key)) })
	}
	for _, change := range batch.TableChanges {
		drop(func(physical int64) bool {
			return change.Emptied && tableWith([]*fairfeedv1.Table{change.Before}, physical) != nil || slices.Contains(change.EmptiedPartitions, physical)
		})
	}
	for _, change := range batch.TableChanges {
		define(change.After)
	}
	for row, err := range batch.Rows() {
		if err != nil {
			return err
		}
		r := keyedRow{physical: cmp.Or(row.PartitionID, row.Table.Id), cells: cellsOf(row.Table, row.Values), ts: row.CommitTS}
		if c[string(row.Key)] = r; row.Op == fairfeedv1.Row_DELETE {
			delete(c, string(row.Key))
		}
	}
	return nil
}

func tableWith(tables []*fairfeedv1.Table, physical int64) *fairfeedv1.Table {
	for _, table := range tables {
		if _, has := partitionsOf(table)[physical]; has {
			return table
		}
	}
	return nil
}

// withKnownValues returns a table's columns, with NULL as the added value of those that have none.
func withKnownValues(table *fairfeedv1.Table) *fairfeedv1.Table {
	known := new(fairfeedv1.Table)
	for _, c := range table.Columns {
		known.Columns = append(known.Columns, &fairfeedv1.Column{Id: c.Id, Type: c.Type, AddedValue: cmp.Or(c.AddedValue, new(fairfeedv1.Value))})
	}
	return known
}

// compare fails unless c has the rows that rules pick, and has read those of rescanned since its times.
func (c keyedCopy) compare(s *source, rules chosenRules, rescanned map[int64]uint64) error {
	count := 0
	for _, t := range s.tables {
		for at, stored := range t.rows {
			if !rules.follows[t.database] || at[1] < rules.lowestKey || !slices.Contains(t.physical(), at[0]) {
				continue
			}
			want := cells{1: fmt.Sprint(at[1])}
			for i := 0; i < len(t.columns) && !rules.onlyKeys; i++ {
				want[t.columns[i]] = fmt.Sprint(t.columns[i])
				if value, written := stored[t.columns[i]]; written {
					want[t.columns[i]] = fmt.Sprint(value)
				}
			}
			switch got := c[rowKey(at)]; {
			case !maps.Equal(got.cells, want):
				return fmt.Errorf("row %v of %s is %v, and the copy has %v", at, t.name, want, got.cells)
			case got.ts < rescanned[at[0]]:
				return fmt.Errorf("row %v of %s was not scanned again", at, t.name)
			}
			count++
		}
	}
	if count != len(c) {
		return fmt.Errorf("the tables have %d rows, and the copy %d: %v", count, len(c), slices.Collect(maps.Values(c)))
	}
	return nil
}
