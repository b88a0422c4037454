package row

import (
	"github.com/tikv/client-go/v2/util/codec"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// prefixBytes is "t", an id and "_r".
const prefixBytes = 1 + 8 + 2

// AllTables has the keys of every table.
var AllTables = keys.Prefix([]byte("t"))

// Range returns the keys of the rows of a partition, or of a table that has none.
func Range(id int64) keys.Range {
	return keys.Prefix(append(codec.EncodeInt([]byte("t"), id), "_r"...))
}

// Ranges is Range for several ids.
func Ranges(ids []int64) keys.Set {
	ranges := make([]keys.Range, len(ids))
	for i, id := range ids {
		ranges[i] = Range(id)
	}
	return keys.NewSet(ranges...)
}

// Selected returns the keys of tables that lie in a part's. A stream needs some key for its
// watermarks, so in place of none it gets the part's first, which is no row of a followed table.
func Selected(tables, part keys.Set) keys.Set {
	if len(tables) > 0 && len(part) == 1 && part[0].Intersect(tables.Span()) == tables.Span() {
		return tables
	}
	if selected := tables.Intersect(part); len(selected) > 0 || len(part) == 0 {
		return selected
	}
	return keys.Set{{Start: part[0].Start, End: keys.Next(part[0].Start)}}
}

// SplitKey returns the id of the partition or table that a row's key lies in, and the handle that follows it.
func SplitKey(key []byte) (id int64, handle []byte, ok bool) {
	if len(key) < prefixBytes || key[0] != 't' || string(key[9:prefixBytes]) != "_r" {
		return 0, nil, false
	}
	return orderedInt(key[1:]), key[prefixBytes:], true
}

// IntHandle returns the row id, or the integer primary key, that a handle of eight bytes holds.
func IntHandle(handle []byte) int64 { return orderedInt(handle) }
