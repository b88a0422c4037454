package tables

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
)

// documents is a copy that parts share, by the rows' keys.
type documents map[string]document

type document struct {
	table    *fairfeedv1.Table
	physical int64
	values   map[string]string
}

func (d documents) apply(t *testing.T, batch *client.Batch) {
	for key, old := range d {
		i := slices.IndexFunc(batch.TableChanges, func(c *fairfeedv1.TableChange) bool { return c.Before.GetId() == old.table.Id })
		if i < 0 || !batch.Keys.Contains([]byte(key)) {
			continue
		}
		c, values := batch.TableChanges[i], make(map[string]string)
		for _, column := range c.After.GetColumns() {
			values[column.Name] = cmp.Or(old.values[column.Name], column.GetOriginalDefault())
		}
		if d[key] = (document{c.After, old.physical, values}); c.Emptied || slices.Contains(c.EmptiedPartitions, old.physical) {
			delete(d, key)
		}
	}
	for row, err := range batch.Rows() {
		check(t, err)
		values := make(map[string]string)
		for i, column := range row.Table.Columns {
			values[column.Name] = row.Values[i].String()
		}
		if d[string(row.Key)] = (document{row.Table, cmp.Or(row.PartitionID, row.Table.Id), values}); row.Op == fairfeedv1.Row_DELETE {
			delete(d, string(row.Key))
		}
	}
}

// Each part goes through all of a round's DDLs before the next begins on them.
func TestPartsShareOneCopyThroughRandomDDL(t *testing.T) {
	t.Parallel()
	lab := startLab(t)
	source, shared := newSource(t, lab.store, *seed), make(documents)
	lab.expect(t, `fairfeed subscription create shared --table 'shop.*' --renames=drop --parts 3`)
	var parts []*client.Batches
	for part := range uint32(3) {
		stream := must(lab.api.Subscribe(t.Context(), "shared", client.Options{Part: part}))
		defer stream.Close()
		parts = append(parts, stream.Batches(client.BatchOptions{}))
	}
	for range 4 {
		for range 60 {
			source.step()
		}
		end := source.states[len(source.states)-1]
		for _, batches := range parts {
			for batch := new(client.Batch); batch.Watermark < end.ts; shared.apply(t, batch) {
				batch = must(batches.Next(t.Context()))
			}
		}
		var got []string
		for d := range maps.Values(shared) {
			got = append(got, fmt.Sprint(d.table.Name, d.values))
		}
		want := slices.DeleteFunc(strings.Split(end.text, "\n"), func(line string) bool { return !strings.Contains(line, "map") })
		if slices.Sort(got); !slices.Equal(got, want) {
			t.Fatalf("the copy has\n%s\nand the tables\n%s", got, want)
		}
	}
}
