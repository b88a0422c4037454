package schema

import (
	"bytes"
	"slices"

	"github.com/tikv/client-go/v2/util/codec"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// A prefix is "t", an id, and then either "_r" for the rows, or "_i" and an index's id. DDLs drop and fill whole prefixes.
const (
	idEnd          = 1 + 8
	rowsPrefixEnd  = idEnd + 2
	indexPrefixEnd = rowsPrefixEnd + 8
)

// MaxGivenID is above the ids that TiDB gives out, and below the fixed ones of its own tables.
const MaxGivenID = 1 << 47

const tablesPrefix = "t\x80"

// TableKeys covers the rows and indexes of every table.
var TableKeys = keys.Prefix([]byte(tablesPrefix))

// IsTableKey reports whether key is in TableKeys.
func IsTableKey(key []byte) bool { return bytes.HasPrefix(key, []byte(tablesPrefix)) }

func idPrefix(id int64) []byte { return codec.EncodeInt([]byte("t"), id) }

func rowsPrefix(id int64) string { return string(idPrefix(id)) + "_r" }

func indexesPrefix(id int64) string { return string(idPrefix(id)) + "_i" }

// IDKeys covers the rows and indexes under the ids from first to last.
func IDKeys(first, last int64) keys.Range { return keys.NewRange(idPrefix(first), idPrefix(last+1)) }

// PrefixOf returns the prefix of a row's or an index's key, and the id in it. The prefix is nil for any other key.
func PrefixOf(key []byte) (prefix []byte, id int64) {
	if len(key) < rowsPrefixEnd || !IsTableKey(key) {
		return nil, 0
	}
	_, id, _ = codec.DecodeInt(key[1:])
	switch kind := string(key[idEnd:rowsPrefixEnd]); {
	case kind == "_r":
		return key[:rowsPrefixEnd], id
	case kind == "_i" && len(key) >= indexPrefixEnd:
		return key[:indexPrefixEnd], id
	}
	return nil, id
}

// ids has the table's own id too, under which a partitioned table keeps its global indexes.
func (d *Definition) ids() []int64 {
	if d.Partitioning == nil {
		return []int64{d.Id}
	}
	return append(PhysicalIDs(d.Table), d.Id)
}

// prefixes returns in order those that SQL can see, and that have keys in within.
func (d *Definition) prefixes(within keys.Set) (prefixes []string) {
	if d == nil {
		return nil
	}
	for _, id := range d.ids() {
		if !within.Overlaps(IDKeys(id, id)) {
			continue
		}
		indexes := d.globalIndexIDs
		if d.Partitioning == nil || id != d.Id {
			prefixes, indexes = append(prefixes, rowsPrefix(id)), d.indexIDs
		}
		for _, index := range indexes {
			prefixes = append(prefixes, string(codec.EncodeInt([]byte(indexesPrefix(id)), index)))
		}
	}
	slices.Sort(prefixes)
	return slices.DeleteFunc(prefixes, func(prefix string) bool { return !meets(within, prefix) })
}

func meets(set keys.Set, prefix string) bool { return set.Overlaps(keys.Prefix([]byte(prefix))) }
