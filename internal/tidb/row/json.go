package row

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"strconv"
	"unicode/utf8"

	"github.com/fairfeed/fairfeed/internal/base/jsontext"
)

// The types within TiDB's binary JSON.
const (
	jsonObject    = 1
	jsonArray     = 3
	jsonLiteral   = 4
	jsonInt       = 9
	jsonUint      = 10
	jsonDouble    = 11
	jsonString    = 12
	jsonOpaque    = 13
	jsonDate      = 14
	jsonDateTime  = 15
	jsonTimestamp = 16
	jsonTime      = 17
)

const (
	jsonHeaderBytes, jsonKeyEntryBytes, jsonValueEntryBytes = 8, 6, 5
	// maxJSONDepth is far past TiDB's own limit of 100, which early releases lacked.
	maxJSONDepth = 10_000
)

var errJSON = errors.New("not binary JSON")

// jsonSize returns the length of the body that data begins with, or 0.
func jsonSize(kind byte, data []byte) int {
	var size uint64
	switch kind {
	case jsonObject, jsonArray:
		if len(data) < jsonHeaderBytes {
			return 0
		}
		if size = uint64(binary.LittleEndian.Uint32(data[4:])); size < jsonHeaderBytes {
			return 0
		}
	case jsonLiteral:
		size = 1
	case jsonInt, jsonUint, jsonDouble, jsonDate, jsonDateTime, jsonTimestamp:
		size = 8
	case jsonTime:
		size = 12
	case jsonString:
		if length, n := binary.Uvarint(data); n > 0 && length <= uint64(len(data)) {
			size = length + uint64(n)
		}
	case jsonOpaque:
		if rest := jsonSize(jsonString, data[min(1, len(data)):]); rest > 0 {
			size = 1 + uint64(rest)
		}
	}
	if size > uint64(len(data)) {
		return 0
	}
	return int(size)
}

// appendJSON appends a column's value, spaced as SQL prints it.
func appendJSON(dst, data []byte) ([]byte, error) {
	if len(data) < 2 || jsonSize(data[0], data[1:]) != len(data)-1 {
		return dst, errJSON
	}
	return appendJSONValue(dst, data[0], data[1:], 0)
}

// appendJSONValue is given a body of exactly jsonSize.
func appendJSONValue(dst []byte, kind byte, body []byte, depth int) ([]byte, error) {
	switch kind {
	case jsonObject, jsonArray:
		return appendJSONContainer(dst, kind == jsonObject, body, depth+1)
	case jsonLiteral:
		literals := [...]string{"null", "true", "false"}
		if int(body[0]) >= len(literals) {
			return dst, errJSON
		}
		return append(dst, literals[body[0]]...), nil
	case jsonString:
		_, n := binary.Uvarint(body)
		return appendJSONString(dst, body[n:]), nil
	case jsonOpaque:
		_, n := binary.Uvarint(body[1:])
		return append(base64.StdEncoding.AppendEncode(fmt.Appendf(dst, `"base64:type%d:`, body[0]), body[1+n:]), '"'), nil
	default:
		return appendJSONNumber(dst, kind, binary.LittleEndian.Uint64(body))
	}
}

// appendJSONString replaces what is not UTF-8, as TiDB does when it prints.
func appendJSONString(dst, text []byte) []byte {
	if !utf8.Valid(text) {
		text = []byte(string(bytes.Runes(text)))
	}
	return jsontext.AppendString(dst, text)
}

func appendJSONNumber(dst []byte, kind byte, number uint64) ([]byte, error) {
	f, t := math.Float64frombits(number), unpackJSONTime(number)
	switch {
	case kind == jsonInt:
		return strconv.AppendInt(dst, int64(number), 10), nil
	case kind == jsonUint:
		return strconv.AppendUint(dst, number, 10), nil
	case kind == jsonDouble && finite(f):
		start := len(dst)
		if dst = appendFloat(dst, f, 64); !bytes.ContainsAny(dst[start:], ".e") {
			dst = append(dst, ".0"...) // or a replica would store an integer
		}
		return dst, nil
	case kind == jsonDate && t.valid():
		return append(t.appendDate(append(dst, '"')), '"'), nil
	case (kind == jsonDateTime || kind == jsonTimestamp) && t.valid():
		return append(t.appendDateTime(append(dst, '"'), maxTimeScale), '"'), nil
	case kind == jsonTime && validDuration(int64(number)):
		return append(appendDuration(append(dst, '"'), int64(number), maxTimeScale), '"'), nil
	}
	return dst, errJSON
}

// appendJSONContainer requires the keys and then the values to lie in order, as TiDB writes them.
// Entries that shared their bytes could make a few hundred of those print as gigabytes.
func appendJSONContainer(dst []byte, object bool, body []byte, depth int) (_ []byte, err error) {
	count, brackets, keyEntryBytes := int(binary.LittleEndian.Uint32(body)), "[]", 0
	if object {
		brackets, keyEntryBytes = "{}", jsonKeyEntryBytes
	}
	valueEntries := jsonHeaderBytes + count*keyEntryBytes
	keysAt := valueEntries + count*jsonValueEntryBytes
	if keysAt > len(body) || depth > maxJSONDepth {
		return dst, errJSON
	}
	valuesAt := keysAt
	if object && count > 0 {
		_, valuesAt = jsonKeyBounds(body, count-1)
	}
	dst = append(dst, brackets[0])
	for i := range count {
		if i > 0 {
			dst = append(dst, ", "...)
		}
		if object {
			start, end := jsonKeyBounds(body, i)
			if start < keysAt || end > len(body) {
				return dst, errJSON
			}
			dst, keysAt = append(appendJSONString(dst, body[start:end]), ": "...), end
		}
		entry := body[valueEntries+i*jsonValueEntryBytes:]
		kind, value := entry[0], entry[1:2]
		if kind != jsonLiteral {
			start := min(int(binary.LittleEndian.Uint32(entry[1:])), len(body))
			size := jsonSize(kind, body[start:])
			if start < valuesAt || size == 0 {
				return dst, errJSON
			}
			value, valuesAt = body[start:start+size], start+size
		}
		if dst, err = appendJSONValue(dst, kind, value, depth); err != nil {
			return dst, err
		}
	}
	return append(dst, brackets[1]), nil
}

func jsonKeyBounds(object []byte, i int) (start, end int) {
	entry := object[jsonHeaderBytes+i*jsonKeyEntryBytes:]
	start = int(binary.LittleEndian.Uint32(entry))
	return start, start + int(binary.LittleEndian.Uint16(entry[4:]))
}
