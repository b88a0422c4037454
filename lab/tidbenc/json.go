package tidbenc

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"
)

// Opaque is a value of a column's type inside JSON, such as a BLOB.
type Opaque struct {
	Type  Type
	Bytes string
}

// JSONTime is a DATE, DATETIME or TIMESTAMP inside JSON.
type JSONTime struct {
	Type Type
	DateTime
}

const (
	jsonObject   = 1
	jsonArray    = 3
	jsonLiteral  = 4
	jsonInt      = 9
	jsonUint     = 10
	jsonDouble   = 11
	jsonString   = 12
	jsonOpaque   = 13
	jsonDuration = 17
)

var jsonTimes = map[Type]byte{TypeDate: 14, TypeDatetime: 15, TypeTimestamp: 16}

// JSON is a document made of map[string]any, []any, nil, bool, int64, uint64,
// float64, string, Opaque, JSONTime and time.Duration. It panics at anything else.
func JSON(tree any) Value {
	b, tag := appendJSON([]byte{0}, tree)
	b[0] = tag
	return Value{kind: document, body: string(b)}
}

func appendJSON(b []byte, tree any) (_ []byte, tag byte) {
	switch v := tree.(type) {
	case nil:
		return append(b, 0), jsonLiteral
	case bool:
		if v {
			return append(b, 1), jsonLiteral
		}
		return append(b, 2), jsonLiteral
	case int64:
		return le.AppendUint64(b, uint64(v)), jsonInt
	case uint64:
		return le.AppendUint64(b, v), jsonUint
	case float64:
		return le.AppendUint64(b, math.Float64bits(v)), jsonDouble
	case string:
		return append(binary.AppendUvarint(b, uint64(len(v))), v...), jsonString
	case Opaque:
		return append(binary.AppendUvarint(append(b, byte(v.Type)), uint64(len(v.Bytes))), v.Bytes...), jsonOpaque
	case JSONTime:
		return le.AppendUint64(b, uint64(v.Year)<<50|uint64(v.Month)<<46|uint64(v.Day)<<41|uint64(v.Hour)<<36|
			uint64(v.Minute)<<30|uint64(v.Second)<<24|uint64(v.Microsecond)<<4), jsonTimes[v.Type]
	case time.Duration:
		const precision = 6
		return le.AppendUint32(le.AppendUint64(b, uint64(v)), precision), jsonDuration
	case []any:
		return appendContainer(b, nil, v), jsonArray
	case map[string]any:
		keys := slices.Sorted(maps.Keys(v))
		values := make([]any, len(keys))
		for i, key := range keys {
			values[i] = v[key]
		}
		return appendContainer(b, keys, values), jsonObject
	}
	panic(fmt.Sprintf("JSON cannot hold a %T", tree))
}

func appendContainer(b []byte, keys []string, values []any) []byte {
	const headerBytes, keyEntryBytes, valueEntryBytes = 8, 6, 5
	start := len(b)
	b = append(b, make([]byte, headerBytes+keyEntryBytes*len(keys)+valueEntryBytes*len(values))...)
	entry := start + headerBytes
	for _, key := range keys {
		le.PutUint32(b[entry:], uint32(len(b)-start))
		le.PutUint16(b[entry+4:], uint16(len(key)))
		b, entry = append(b, key...), entry+keyEntryBytes
	}
	for _, value := range values {
		at := len(b)
		var tag byte
		b, tag = appendJSON(b, value)
		if b[entry] = tag; tag == jsonLiteral {
			b[entry+1] = b[at]
			b = b[:at]
		} else {
			le.PutUint32(b[entry+1:], uint32(at-start))
		}
		entry += valueEntryBytes
	}
	le.PutUint32(b[start:], uint32(len(values)))
	le.PutUint32(b[start+4:], uint32(len(b)-start))
	return b
}
