package pipeline

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// told has the tables that a stream knows, by id.
//
// While a restore ingests definitions, pullers differ on those by when they loaded them, and a stream may move from one to another.
type told map[int64]*fairfeedv1.Table

// reconcile makes c lead on from the tables that the stream knows, and takes note of it.
func (t told) reconcile(c *schemaChange) {
	var changes []*fairfeedv1.TableChange
	after := make(told, len(c.tables))
	for _, change := range c.tables {
		if after[change.After.GetId()] != nil { // The leg has moved in mid-commit, and both pullers have named the table.
			continue
		}
		known := t.take(change.Before.GetId(), change.After.GetId())
		if change.After != nil {
			after[change.After.Id] = change.After
		}
		// Pullers of different releases may spell a definition differently, so only a restore has all of it compared.
		if !slices.Equal(schema.PhysicalIDs(known), schema.PhysicalIDs(change.Before)) || c.whole && !proto.Equal(known, change.Before) {
			change = replacement(known, change.After)
		}
		if change.Snapshot || change.Before != change.After {
			changes = append(changes, change)
		}
	}
	if c.tables = nil; c.whole {
		for _, id := range slices.Sorted(maps.Keys(t)) {
			c.tables = append(c.tables, replacement(t.take(id), nil))
		}
	}
	c.tables = append(c.tables, changes...)
	maps.Copy(t, after)
}

// take removes the table with the first of ids that t has. It returns nil if there is none.
func (t told) take(ids ...int64) *fairfeedv1.Table {
	for _, id := range ids {
		if table := t[id]; table != nil {
			delete(t, id)
			return table
		}
	}
	return nil
}

// replacement keeps no row. Either table may be nil.
func replacement(before, after *fairfeedv1.Table) *fairfeedv1.TableChange {
	change := &fairfeedv1.TableChange{Before: before, After: after, Emptied: before != nil, Snapshot: after != nil}
	if before != nil && after != nil {
		schema.Replace(change)
	}
	return change
}
