// Package tidbenc writes rows, index entries and definitions as TiDB stores them.
//
// It shares no code with the product's decoder, so that each checks the other. Both follow
// TiDB's source as read: only the published bytes in the tests tie them to a real TiDB.
package tidbenc

import (
	"encoding/binary"
	"math"
	"strings"
	"time"
)

var be, le = binary.BigEndian, binary.LittleEndian

type kind uint8

const (
	absent kind = iota
	null
	signed
	unsigned
	float
	duration
	text
	decimal
	document
	vector
)

// The flags that begin a datum.
const (
	flagNull         = 0
	flagOrderedBytes = 1
	flagBytes        = 2
	flagInt          = 3
	flagUint         = 4
	flagFloat        = 5
	flagDecimal      = 6
	flagDuration     = 7
	flagVarint       = 8
	flagUvarint      = 9
	flagJSON         = 10
	flagVector       = 20
)

// Value is one column of a row. Values can be compared with ==.
// The zero Value is a column that the row lacks, as rows do that are older than it.
type Value struct {
	kind   kind
	number uint64
	body   string
}

// Null is SQL's NULL.
func Null() Value { return Value{kind: null} }

// Int is a signed integer of any size, or a YEAR.
func Int(n int64) Value { return Value{kind: signed, number: uint64(n)} }

// Uint is an unsigned integer, a BIT, an ENUM's position counted from 1, or a SET's mask.
func Uint(n uint64) Value { return Value{kind: unsigned, number: n} }

// Float is a DOUBLE, or a widened FLOAT.
func Float(f float64) Value {
	if f < 0 {
		return Value{kind: float, number: ^math.Float64bits(f)}
	}
	return Value{kind: float, number: math.Float64bits(f) | 1<<63}
}

// String is any kind of CHAR, BINARY, TEXT or BLOB. Text is in UTF-8, whatever its column's character set.
func String(s string) Value { return Value{kind: text, body: s} }

// Duration is a TIME.
func Duration(d time.Duration) Value { return Value{kind: duration, number: uint64(d)} }

// DateTime is a DATE, a DATETIME, or a TIMESTAMP in UTC. Any part may be 0.
type DateTime struct{ Year, Month, Day, Hour, Minute, Second, Microsecond int }

// At returns t as its own zone shows it.
func At(t time.Time) DateTime {
	year, month, day := t.Date()
	hour, minute, second := t.Clock()
	return DateTime{year, int(month), day, hour, minute, second, t.Nanosecond() / 1000}
}

// Value packs t.
func (t DateTime) Value() Value { return Uint(t.Packed()) }

// Packed returns the number that stands for it.
func (t DateTime) Packed() uint64 {
	return uint64(t.Year*13+t.Month)<<46 | uint64(t.Day)<<41 | uint64(t.Hour)<<36 |
		uint64(t.Minute)<<30 | uint64(t.Second)<<24 | uint64(t.Microsecond)
}

// Vector is a VECTOR.
func Vector(elements ...float32) Value {
	b := le.AppendUint32(nil, uint32(len(elements)))
	for _, e := range elements {
		b = le.AppendUint32(b, math.Float32bits(e))
	}
	return Value{kind: vector, body: string(b)}
}

// groupBytes is the size of a group of that many decimal digits.
var groupBytes = [10]int{0, 1, 1, 2, 2, 3, 3, 4, 4, 4}

// DecimalBytes returns the size of a DECIMAL's packed digits.
func DecimalBytes(precision, scale int) int {
	whole := precision - scale
	return whole/9*4 + groupBytes[whole%9] + scale/9*4 + groupBytes[scale%9]
}

// PackedDecimal is a DECIMAL whose digits are packed already. MySQL packs them as TiDB does.
func PackedDecimal(digits []byte, precision, scale int) Value {
	return Value{kind: decimal, body: string([]byte{byte(precision), byte(scale)}) + string(digits)}
}

// Decimal is a DECIMAL, from text such as "-12.5". It panics if the digits do not fit.
func Decimal(number string, precision, scale int) Value {
	const zeros = "00000000000000000000000000000000000000000000000000000000000000000"
	whole, fraction, _ := strings.Cut(strings.TrimLeft(number, "-0"), ".")
	digits := append(make([]byte, 0, len(zeros)), zeros[:precision-scale-len(whole)]...)
	digits = append(append(append(digits, whole...), fraction...), zeros[:scale-len(fraction)]...)

	packed, sum := make([]byte, 0, 32), 0
	for size := (precision - scale) % 9; len(digits) > 0; size = min(9, len(digits)) {
		group := 0
		for _, digit := range digits[:size] {
			group = group*10 + int(digit-'0')
		}
		for i := groupBytes[size] - 1; i >= 0; i-- {
			packed = append(packed, byte(group>>(8*i)))
		}
		digits, sum = digits[size:], sum+group
	}
	if number[0] == '-' && sum > 0 {
		for i := range packed {
			packed[i] ^= 0xff
		}
	}
	packed[0] ^= 0x80
	return PackedDecimal(packed, precision, scale)
}

func appendOrderedInt(b []byte, n int64) []byte { return be.AppendUint64(b, uint64(n)^1<<63) }

func appendOrderedBytes(b []byte, s string) []byte {
	for ; len(s) >= 8; s = s[8:] {
		b = append(append(b, s[:8]...), 0xff)
	}
	padding := 8 - len(s)
	return append(append(append(b, s...), make([]byte, padding)...), byte(0xff-padding))
}

// appendKeyDatum writes v so that bytes sort as values do.
func (v Value) appendKeyDatum(b []byte) []byte {
	switch v.kind {
	case signed:
		return appendOrderedInt(append(b, flagInt), int64(v.number))
	case unsigned:
		return be.AppendUint64(append(b, flagUint), v.number)
	case duration:
		return appendOrderedInt(append(b, flagDuration), int64(v.number))
	case text:
		return appendOrderedBytes(append(b, flagOrderedBytes), v.body)
	default:
		return v.appendDatum(b)
	}
}

// appendDatum writes v as row format 1 has it.
func (v Value) appendDatum(b []byte) []byte {
	switch v.kind {
	case signed, duration:
		return binary.AppendVarint(append(b, flagVarint), int64(v.number))
	case unsigned:
		return binary.AppendUvarint(append(b, flagUvarint), v.number)
	case float:
		return be.AppendUint64(append(b, flagFloat), v.number)
	case text:
		return append(binary.AppendVarint(append(b, flagBytes), int64(len(v.body))), v.body...)
	case decimal:
		return append(append(b, flagDecimal), v.body...)
	case document:
		return append(append(b, flagJSON), v.body...)
	case vector:
		return append(append(b, flagVector), v.body...)
	default:
		return append(b, flagNull)
	}
}

// bareSize returns the size of v in row format 2.
func (v Value) bareSize() int {
	size := 1
	switch v.kind {
	case signed, duration:
		for n := int64(v.number); size < 8 && n>>(8*size-1) != n>>63; {
			size *= 2
		}
	case unsigned:
		for size < 8 && v.number>>(8*size) != 0 {
			size *= 2
		}
	case float:
		size = 8
	default:
		size = len(v.body)
	}
	return size
}

// appendBare writes v as row format 2 has it.
func (v Value) appendBare(b []byte) []byte {
	switch v.kind {
	case signed, duration, unsigned:
		return le.AppendUint64(b, v.number)[:len(b)+v.bareSize()]
	case float:
		return be.AppendUint64(b, v.number)
	default:
		return append(b, v.body...)
	}
}
