package schema

import (
	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// What each message takes in memory, apart from its text.
const tableBytes, columnBytes, partitionBytes, indexPartBytes, pointerBytes = 700, 260, 100, 220, 8

// Weigh estimates the memory of a definition, less the columns and partitions that it shares with another. Either may be nil.
func Weigh(table, other *fairfeedv1.Table) int64 {
	if table == nil || table == other {
		return 0
	}
	bytes := tableBytes + len(table.Name) + len(table.Comment) +
		weighOwn(table.Columns, other.GetColumns(), weighColumn) + weighOwn(table.VirtualColumns, nil, weighColumn) +
		weighOwn(table.GetPartitioning().GetPartitions(), other.GetPartitioning().GetPartitions(), weighPartition)
	for _, index := range table.Indexes {
		bytes += indexPartBytes*len(index.Parts) + proto.Size(index)
	}
	return int64(bytes)
}

func weighColumn(c *fairfeedv1.Column) int {
	return columnBytes + 3*pointerBytes*len(c.Members) + proto.Size(c)
}

func weighPartition(p *fairfeedv1.Partitioning_Partition) int { return partitionBytes + proto.Size(p) }

func weighOwn[T comparable](items, others []T, weigh func(T) int) (bytes int) {
	var shared map[T]bool
	if len(others) > 0 {
		shared = make(map[T]bool, len(others))
	}
	for _, item := range others {
		shared[item] = true
	}
	for _, item := range items {
		if bytes += pointerBytes; !shared[item] {
			bytes += weigh(item)
		}
	}
	return bytes
}

// Weigh estimates the memory of what the commit adds to the definitions, and of what it takes out of them.
func (c Commit) Weigh() (added, removed int64) {
	for _, change := range c.Changes {
		var before, after *fairfeedv1.Table
		if change.Before != nil {
			before = change.Before.Table
		}
		if change.After != nil {
			after = change.After.Table
		}
		added, removed = added+Weigh(after, before), removed+Weigh(before, after)
	}
	return added, removed
}

func (s *Schema) weighAt(p place) int64 {
	if d := s.databases[p.database]; d != nil && d.tables[p.table] != nil {
		return Weigh(d.tables[p.table].Table, nil)
	}
	return 0
}
