package tables

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
)

// typedCopy applies a stream as the manual says to. It demands that each old row is the one that it holds.
type typedCopy struct {
	t      *testing.T
	name   string
	stream *client.Stream
	tables map[int64]*fairfeedv1.Table
	// rows is by physical id, and then by key.
	rows    map[int64]map[string]cells
	waiting []rowChange
	altered []*fairfeedv1.TableChange
	// While scanning, a change may come in place of its row.
	scanning  bool
	watermark uint64
	edition   uint64
	// atWatermark, if set, is called at each.
	atWatermark func()
}

// cells is a row's canonical values by column id.
type cells map[int64]string

func (c cells) notIn(other cells) (differences []string) {
	for _, id := range slices.Sorted(maps.Keys(c)) {
		if value, found := other[id]; !found || value != c[id] {
			differences = append(differences, fmt.Sprint(id, "=", c[id]))
		}
	}
	return differences
}

type rowChange struct {
	op            fairfeedv1.Row_Op
	id            int64
	key           string
	ts            uint64
	before, after cells
}

// subscribe follows a database from now on.
func (l *lab) subscribe(t *testing.T, name, database string) {
	spec := &fairfeedv1.SubscriptionSpec{Name: name, Tables: []string{quote(database) + ".*"}, PreviousValues: true, Renames: dropRenamed}
	_, err := l.api.CreateSubscription(t.Context(), &fairfeedv1.CreateSubscriptionRequest{Spec: spec})
	check(t, err)
}

func (l *lab) openCopy(t *testing.T, name string, options client.Options) *typedCopy {
	stream, err := l.api.Subscribe(t.Context(), name, options)
	check(t, err)
	t.Cleanup(func() { stream.Close() })
	return &typedCopy{t: t, name: name, stream: stream, rows: map[int64]map[string]cells{}}
}

func (c *typedCopy) readTo(ts uint64) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), patience)
	defer cancel()
	for c.watermark < ts {
		event, err := c.stream.Next(ctx)
		if err != nil {
			c.t.Fatalf("%s: %v", c.name, err)
		}
		switch event.Kind {
		case client.Opened:
			c.waiting, c.altered, c.edition = nil, nil, event.Edition
		case client.Tables:
			c.tables = map[int64]*fairfeedv1.Table{}
			for _, table := range event.Tables {
				c.tables[table.Id] = table
			}
		case client.Clear:
			c.empty(event.ClearedIDs)
			c.scanning = true
		case client.SchemaChange:
			c.altered = event.TableChanges
		case client.Rows:
			c.hold(event)
		case client.Checkpoint:
			c.commit(event)
		}
	}
}

func (c *typedCopy) hold(event client.Event) {
	for row, err := range event.Rows() {
		check(c.t, err)
		change := rowChange{row.Op, cmp.Or(row.PartitionID, row.Table.Id), string(row.Key), row.CommitTS, cellsOf(row.Table, row.PreviousValues), cellsOf(row.Table, row.Values)}
		if row.Op == fairfeedv1.Row_DELETE {
			change.before, change.after = change.after, nil
		}
		c.waiting = append(c.waiting, change)
	}
}

func cellsOf(table *fairfeedv1.Table, values []client.Value) cells {
	row := cells{}
	for i, v := range values {
		if row[table.Columns[i].Id] = null; !v.IsNull() {
			row[table.Columns[i].Id] = canonical(table.Columns[i].Type.String(), v.String())
		}
	}
	return row
}

func (c *typedCopy) commit(checkpoint client.Event) {
	c.alter()
	c.waiting = slices.DeleteFunc(c.waiting, func(change rowChange) bool {
		if change.ts <= checkpoint.TS {
			c.apply(change)
		}
		return change.ts <= checkpoint.TS
	})
	if checkpoint.Watermark > c.watermark {
		if c.watermark, c.scanning = checkpoint.Watermark, false; c.atWatermark != nil {
			c.atWatermark()
		}
	}
}

func (c *typedCopy) apply(change rowChange) {
	if c.rows[change.id] == nil {
		c.rows[change.id] = map[string]cells{}
	}
	held, found := c.rows[change.id][change.key]
	if change.op != fairfeedv1.Row_SNAPSHOT && (found || !c.scanning) && !maps.Equal(held, change.before) {
		c.t.Errorf("%s: the old row of the %v of key %x has %.100q, and the copy %.100q", c.name, change.op, change.key, change.before.notIn(held), held.notIn(change.before))
	}
	if c.rows[change.id][change.key] = change.after; change.after == nil {
		delete(c.rows[change.id], change.key)
	}
}

// partitionsOf returns their names by id. A table with none counts as one with no name.
func partitionsOf(table *fairfeedv1.Table) map[int64]string {
	names := map[int64]string{}
	for _, partition := range table.GetPartitioning().GetPartitions() {
		names[partition.Id] = partition.Name
	}
	if table != nil && len(names) == 0 {
		names[table.Id] = ""
	}
	return names
}

func (c *typedCopy) empty(ids []int64) {
	for _, id := range ids {
		delete(c.rows, id)
	}
}

func (c *typedCopy) alter() {
	for _, change := range c.altered {
		delete(c.tables, change.Before.GetId())
		if c.empty(change.EmptiedPartitions); change.Emptied || change.After == nil {
			c.empty(slices.Collect(maps.Keys(partitionsOf(change.Before))))
		}
	}
	for _, change := range c.altered {
		if change.After == nil {
			continue
		}
		c.tables[change.After.Id], c.scanning = change.After, c.scanning || change.Snapshot
		for id := range partitionsOf(change.After) {
			for key, row := range c.rows[id] {
				c.rows[id][key] = reshape(row, change)
			}
		}
	}
	c.altered = nil
}

func reshape(old cells, change *fairfeedv1.TableChange) cells {
	row := cells{}
	for _, column := range change.After.Columns {
		value, kept := old[column.Id]
		if !kept {
			value = canonical(column.Type.String(), textOf(column.AddedValue))
		}
		row[column.Id] = value
	}
	return row
}

func textOf(value *fairfeedv1.Value) string {
	switch v := value.Value.(type) {
	case nil:
		return null
	case *fairfeedv1.Value_Int:
		return fmt.Sprint(v.Int)
	case *fairfeedv1.Value_Uint:
		return fmt.Sprint(v.Uint)
	case *fairfeedv1.Value_Float:
		return fmt.Sprint(v.Float)
	case *fairfeedv1.Value_Double:
		return fmt.Sprint(v.Double)
	}
	return value.GetText() + string(value.GetBinary())
}

// dump is like that of a session.
func (c *typedCopy) dump() (lines []string) {
	for _, table := range c.tables {
		for _, column := range slices.Concat(table.Columns, table.VirtualColumns) {
			lines = append(lines, line(table.Name, "column", fmt.Sprint(column.Position), column.Name, column.Type.String(), fmt.Sprint(column.Nullable)))
		}
		for _, index := range table.Indexes {
			for i, part := range index.Parts {
				lines = append(lines, line(table.Name, "index", index.Name, fmt.Sprint(index.Unique), fmt.Sprint(i), part.Column))
			}
		}
		for id, partition := range partitionsOf(table) {
			if partition != "" {
				lines = append(lines, line(table.Name, "partition", partition))
			}
			for _, row := range c.rows[id] {
				var values []string
				for _, column := range table.Columns {
					values = append(values, row[column.Id])
				}
				lines = append(lines, line(table.Name, "row "+partition, values...))
			}
		}
	}
	return lines
}

// mustEqual reads up to the present, and compares the copy with MySQL's own tables.
func (c *typedCopy) mustEqual(s *session) {
	c.t.Helper()
	c.readTo(s.landed())
	compareLines(c.t, c.name, c.dump(), s.dump())
}
