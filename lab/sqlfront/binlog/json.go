package binlog

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/fairfeed/fairfeed/lab/tidbenc"
)

// The tags of MySQL's binary JSON.
const (
	smallObject = iota
	largeObject
	smallArray
	largeArray
	jsonLiteral
	jsonInt16
	jsonUint16
	jsonInt32
	jsonUint32
	jsonInt64
	jsonUint64
	jsonDouble
	jsonString
)

// parseJSON returns a tree for tidbenc.JSON. MySQL reads an empty document as null.
func parseJSON(b []byte) any {
	if len(b) == 0 {
		return nil
	}
	return jsonValue(b[0], b[1:])
}

func jsonValue(tag byte, c cursor) any {
	switch tag {
	case smallObject, smallArray:
		return jsonContainer(c, 2, tag == smallObject)
	case largeObject, largeArray:
		return jsonContainer(c, 4, tag == largeObject)
	case jsonLiteral:
		return []any{nil, true, false}[c[0]]
	case jsonInt16, jsonInt32, jsonInt64:
		return c.signed(2 << ((tag - jsonInt16) / 2))
	case jsonUint16, jsonUint32, jsonUint64:
		return c.little(2 << ((tag - jsonUint16) / 2))
	case jsonDouble:
		return math.Float64frombits(c.little(8))
	case jsonString:
		return string(jsonBytes(c))
	}
	switch t, b := tidbenc.Type(c[0]), jsonBytes(c[1:]); t {
	case tidbenc.TypeDate, tidbenc.TypeDatetime, tidbenc.TypeTimestamp:
		return tidbenc.JSONTime{Type: t, DateTime: unpackDateTime(b.signed(8))}
	case tidbenc.TypeTime:
		return unpackDuration(b.signed(8))
	case tidbenc.TypeDecimal:
		return decimalAsDouble(int(b[0]), int(b[1]), slices.Clone(b[2:]))
	default:
		return tidbenc.Opaque{Type: t, Bytes: string(b)}
	}
}

func jsonBytes(c cursor) cursor {
	length, size := binary.Uvarint(c)
	return c[size:][:length]
}

// jsonContainer reads one whose counts and offsets have that size.
func jsonContainer(whole cursor, size int, isObject bool) any {
	c := whole
	values := make([]any, c.little(size))
	c.take(size)
	var keys []string
	for isObject && len(keys) < len(values) {
		offset := c.little(size)
		keys = append(keys, string(whole[offset:][:c.little(2)]))
	}
	for i := range values {
		tag, entry := c.take(1)[0], cursor(c.take(size))
		if inline := jsonLiteral <= tag && (tag <= jsonUint16 || size == 4 && tag <= jsonUint32); !inline {
			entry = whole[entry.little(size):]
		}
		values[i] = jsonValue(tag, entry)
	}
	if !isObject {
		return values
	}
	object := make(map[string]any, len(keys))
	for i, key := range keys {
		object[key] = values[i]
	}
	return object
}

// decimalAsDouble is for TiDB's JSON, which has no decimals. It overwrites digits.
func decimalAsDouble(precision, scale int, digits cursor) float64 {
	text := "0"
	if digits[0] ^= 0x80; digits[0]&0x80 != 0 {
		text = "-0"
		for i := range digits {
			digits[i] ^= 0xff
		}
	}
	for left, group := precision, (precision-scale)%9; left > 0; left, group = left-group, min(9, left-group) {
		if group > 0 {
			text += fmt.Sprintf("%0*d", group, digits.big(tidbenc.DecimalBytes(group, 0)))
		}
	}
	f, _ := strconv.ParseFloat(fmt.Sprint(text, "e-", scale), 64) // 65 digits are in range
	return f
}
