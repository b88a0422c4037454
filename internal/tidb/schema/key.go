package schema

import (
	"bytes"
	"strconv"

	"github.com/tikv/client-go/v2/util/codec"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// Keys covers the hash "DBs", whose fields are the databases, and each hash "DB:<id>", whose fields include the tables.
var Keys = keys.Prefix([]byte("mDB"))

// lastIDKey holds the last id that TiDB has given to anything.
var lastIDKey = codec.EncodeUint(codec.EncodeBytes([]byte("m"), []byte("NextGlobalID")), 's')

// LastIDKey covers just that key.
var LastIDKey = keys.Prefix(lastIDKey)

// SnapshotKeys is what a Schema is loaded from.
var SnapshotKeys = keys.Set{Keys, LastIDKey}

// place is where a definition is stored. A database's has no table.
type place struct{ database, table int64 }

// parseKey is false for the other keys within Keys, such as a table's counter of ids.
func parseKey(key []byte) (p place, ok bool) {
	const hashField = 'h'
	rest, hash, err := codec.DecodeBytes(bytes.TrimPrefix(key, []byte("m")), nil)
	if err != nil {
		return p, false
	}
	rest, kind, err := codec.DecodeUint(rest)
	if err != nil || kind != hashField {
		return p, false
	}
	_, field, _ := codec.DecodeBytes(rest, nil) // No field has no id.
	if string(hash) == "DBs" {
		p.database = idAfter("DB:", field)
		return p, p.database != 0
	}
	p = place{idAfter("DB:", hash), idAfter("Table:", field)}
	return p, p.database != 0 && p.table != 0
}

func idAfter(prefix string, name []byte) int64 {
	digits, ok := bytes.CutPrefix(name, []byte(prefix))
	if id, err := strconv.ParseInt(string(digits), 10, 64); ok && err == nil {
		return id
	}
	return 0
}
