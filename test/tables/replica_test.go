package tables

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// replica is a copy that keeps no raw keys. It applies rows at the checkpoint that covers them.
type replica struct {
	// tables is by name, then by physical id and primary key, and then by column.
	tables  map[string]map[rowID]map[string]string
	waiting []replicaRow
	// change waits for its checkpoint too.
	change []*fairfeedv1.TableChange
	ts     uint64
	seen   []state
	// byTable lets the rows of other tables wait at a schema change, and overtaken counts those at which some did.
	byTable   bool
	overtaken int
}

type rowID struct {
	physical int64
	key      string
}

type replicaRow struct {
	table  string
	id     rowID
	ts     uint64
	values map[string]string
}

func (r *replica) handle(event client.Event) error {
	switch event.Kind {
	case client.Opened:
		r.waiting, r.change, r.ts = nil, nil, event.TS
	case client.Tables:
		kept := make(map[string]map[rowID]map[string]string)
		for _, table := range event.Tables {
			kept[table.Name] = make(map[rowID]map[string]string)
			maps.Copy(kept[table.Name], r.tables[table.Name])
		}
		r.tables = kept
	case client.Clear:
		for _, rows := range r.tables {
			maps.DeleteFunc(rows, func(id rowID, _ map[string]string) bool { return slices.Contains(event.ClearedIDs, id.physical) })
		}
	case client.SchemaChange:
		if r.overtaken += min(len(r.waiting), 1); event.TS != r.ts+1 || slices.ContainsFunc(r.waiting, func(row replicaRow) bool { return r.mustFollow(row, event) }) {
			return fmt.Errorf("a schema change at %d follows a checkpoint at %d, and %d later rows", event.TS, r.ts, len(r.waiting))
		}
		r.change = event.TableChanges
	case client.Rewind:
		if r.byTable {
			r.waiting = slices.DeleteFunc(r.waiting, func(row replicaRow) bool {
				key := rowKey([2]int64{row.id.physical, must(strconv.ParseInt(row.id.key, 10, 64))})
				return row.ts > event.TS && keys.SetFromProto(event.Ranges).Contains(key)
			})
		}
	case client.Rows:
		return r.hold(event)
	case client.Checkpoint:
		r.commit(event)
	}
	return nil
}

func (r *replica) mustFollow(row replicaRow, change client.Event) bool {
	return !r.byTable || row.ts < change.TS || slices.ContainsFunc(change.TableChanges, func(c *fairfeedv1.TableChange) bool {
		return c.Before.GetName() == row.table || c.After.GetName() == row.table
	})
}

func (r *replica) hold(event client.Event) error {
	for row, err := range event.Rows() {
		if err != nil {
			return err
		}
		held := replicaRow{table: row.Table.Name, id: rowID{cmp.Or(row.PartitionID, row.Table.Id), row.Values[0].String()}, ts: row.CommitTS}
		if row.Op != fairfeedv1.Row_DELETE {
			held.values = make(map[string]string)
			for i, column := range row.Table.Columns {
				held.values[column.Name] = row.Values[i].String()
			}
		}
		r.waiting = append(r.waiting, held)
	}
	return nil
}

func (r *replica) commit(checkpoint client.Event) {
	r.alter()
	r.ts, r.waiting = checkpoint.TS, slices.DeleteFunc(r.waiting, func(row replicaRow) bool {
		if row.ts <= checkpoint.TS {
			if r.tables[row.table][row.id] = row.values; row.values == nil {
				delete(r.tables[row.table], row.id)
			}
		}
		return row.ts <= checkpoint.TS
	})
	if checkpoint.Watermark == 0 {
		return
	}
	var lines []string
	for name, rows := range r.tables {
		lines = append(lines, name)
		for _, values := range rows {
			lines = append(lines, fmt.Sprint(name, values))
		}
	}
	slices.Sort(lines)
	r.seen = append(r.seen, state{checkpoint.Watermark, strings.Join(lines, "\n")})
}

func (r *replica) alter() {
	before := maps.Clone(r.tables)
	for _, c := range r.change {
		delete(r.tables, c.Before.GetName())
	}
	for _, c := range r.change {
		if c.After == nil {
			continue
		}
		rows := make(map[rowID]map[string]string)
		for id, old := range before[c.Before.GetName()] {
			if c.Emptied || slices.Contains(c.EmptiedPartitions, id.physical) {
				continue
			}
			rows[id] = make(map[string]string)
			for _, column := range c.After.Columns {
				rows[id][column.Name] = cmp.Or(old[column.Name], column.GetOriginalDefault())
			}
		}
		r.tables[c.After.Name] = rows
	}
	r.change = nil
}
