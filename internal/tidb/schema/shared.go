package schema

import (
	"crypto/sha256"
	"runtime"
	"slices"
	"sync"
	"weak"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

type digest = [sha256.Size]byte

// shared has the definitions that are in use anywhere in the process, and one with each shape. It keeps none of them alive.
var shared = struct {
	sync.Mutex
	tables, shapes weakTables
}{tables: make(weakTables), shapes: make(weakTables)}

type weakTables map[digest]weak.Pointer[fairfeedv1.Table]

// Share returns the process's one copy of a definition, which nobody may change. The caller gives up table, which may be nil.
// A new one takes the columns and partitions that it has in common with earlier, so a DDL costs little more than what it alters.
// With no earlier, it takes the columns and indexes of any table that has the same.
func Share(table, earlier *fairfeedv1.Table) *fairfeedv1.Table {
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(table)
	if table == nil || err != nil { // Whoever sends it meets the error again.
		return table
	}
	sum, shape := sha256.Sum256(encoded), shapeOf(encoded)
	shared.Lock()
	found, like := shared.tables[sum].Value(), shared.shapes[shape].Value()
	shared.Unlock()
	switch {
	case found != nil:
		return found
	case earlier != nil:
		table.Columns = slices.Clone(table.Columns) // Tables of one shape have one list.
		reuse(table.Columns, earlier.Columns)
		reuse(table.GetPartitioning().GetPartitions(), earlier.GetPartitioning().GetPartitions())
	case like != nil:
		table.Columns, table.VirtualColumns, table.Indexes = like.Columns, like.VirtualColumns, like.Indexes
	}

	shared.Lock()
	defer shared.Unlock()
	if found := shared.tables[sum].Value(); found != nil {
		return found
	}
	if shared.tables.add(sum, table); like == nil {
		shared.shapes.add(shape, table)
	}
	return table
}

// shapeOf returns the digest of an encoded table's columns, virtual columns and indexes.
func shapeOf(encoded []byte) digest {
	const columnsField, indexesField = 4, 6
	hash := sha256.New()
	for len(encoded) > 0 {
		field, _, size := protowire.ConsumeField(encoded)
		if columnsField <= field && field <= indexesField {
			hash.Write(encoded[:size])
		}
		encoded = encoded[size:]
	}
	return digest(hash.Sum(nil))
}

func (m weakTables) add(sum digest, table *fairfeedv1.Table) {
	m[sum] = weak.Make(table)
	runtime.AddCleanup(table, m.forget, sum)
}

func (m weakTables) forget(sum digest) {
	shared.Lock()
	defer shared.Unlock()
	if m[sum].Value() == nil {
		delete(m, sum)
	}
}

type identified interface {
	proto.Message
	GetId() int64
}

// reuse replaces each of items by its equal in earlier, if there is one.
func reuse[T identified](items, earlier []T) {
	byID := make(map[int64]T, len(earlier))
	for _, item := range earlier {
		byID[item.GetId()] = item
	}
	for i, item := range items {
		if same, ok := byID[item.GetId()]; ok && proto.Equal(same, item) {
			items[i] = same
		}
	}
}
