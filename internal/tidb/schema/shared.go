package schema

import (
	"crypto/sha256"
	"runtime"
	"slices"
	"sync"
	"weak"

	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

type digest = [sha256.Size]byte

// shared has the definitions that are in use anywhere in the process. It keeps none of them alive.
var shared = struct {
	sync.Mutex
	tables map[digest]weak.Pointer[fairfeedv1.Table]
}{tables: make(map[digest]weak.Pointer[fairfeedv1.Table])}

// Share returns the process's one copy of a definition, which nobody may change. The caller gives up table, which may be nil.
// A new one takes the columns and partitions that it has in common with earlier, so a DDL costs little more than what it alters.
func Share(table, earlier *fairfeedv1.Table) *fairfeedv1.Table {
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(table)
	if table == nil || err != nil { // Whoever sends it meets the error again.
		return table
	}
	sum := sha256.Sum256(encoded)
	shared.Lock()
	found := shared.tables[sum].Value()
	shared.Unlock()
	if found != nil {
		return found
	}
	if earlier != nil {
		table.Columns = slices.Clone(table.Columns) // Tables of one shape have one list.
		reuse(table.Columns, earlier.Columns)
		reuse(table.GetPartitioning().GetPartitions(), earlier.GetPartitioning().GetPartitions())
	}

	shared.Lock()
	defer shared.Unlock()
	if found := shared.tables[sum].Value(); found != nil {
		return found
	}
	shared.tables[sum] = weak.Make(table)
	runtime.AddCleanup(table, forgetShared, sum)
	return table
}

func forgetShared(sum digest) {
	shared.Lock()
	defer shared.Unlock()
	if shared.tables[sum].Value() == nil {
		delete(shared.tables, sum)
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
