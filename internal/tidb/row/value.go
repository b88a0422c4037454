package row

import (
	"bytes"
	"encoding/base64"
	"math"
	"strconv"
	"time"
	"unicode/utf8"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/jsontext"
)

// Kind is a family of SQL types whose values are stored alike.
type Kind uint8

// The kinds. YEAR is an Int.
const (
	Null Kind = iota
	Int
	Uint
	Bit
	Float
	Double
	Decimal
	Date
	// DateTime is DATETIME, and TIMESTAMP in UTC.
	DateTime
	Time
	Text
	Binary
	Enum
	Set
	JSON
	Vector
)

// Value is one column of one row. The zero value is NULL.
type Value struct {
	kind Kind
	// scale is how many digits of a second a DateTime or a Time shows.
	scale uint8
	// number is an integer, a float64's bits, a packed date, nanoseconds, or the members of an Enum or a Set.
	number uint64
	// text is set for a Decimal, and for every kind from Text on.
	text []byte
}

// set writes in place. Returning each Value instead makes decoding a third slower.
func (v *Value) set(kind Kind, scale uint8, number uint64, text []byte) {
	v.kind, v.scale, v.number, v.text = kind, scale, number, text
}

// Kind is Null for a NULL of any type.
func (v Value) Kind() Kind { return v.kind }

// IsNull reports whether it is SQL's NULL.
func (v Value) IsNull() bool { return v.kind == Null }

// Uint64 returns a Uint or a Bit, an Enum's position from 1, or a Set's mask.
func (v Value) Uint64() uint64 { return v.number }

// Int64 returns an Int.
func (v Value) Int64() int64 { return int64(v.number) }

// Float64 returns a Float or a Double.
func (v Value) Float64() float64 { return math.Float64frombits(v.number) }

// Bytes returns a Text or a Binary, or the text of a Decimal, Enum, Set, JSON or Vector. Do not write to it.
func (v Value) Bytes() []byte { return v.text }

// Duration returns a Time.
func (v Value) Duration() time.Duration { return time.Duration(v.number) }

// Time returns a Date or a DateTime, in UTC. It reports false for one that no calendar has, such as 0000-00-00.
func (v Value) Time() (_ time.Time, ok bool) {
	c := unpackTime(v.number)
	t := time.Date(int(c.year), time.Month(c.month), int(c.day), int(c.hour), int(c.minute), int(c.second), int(c.micro)*1000, time.UTC)
	return t, c.month != 0 && t.Day() == int(c.day)
}

// In returns a DateTime as a zone's clock shows it. It leaves NULL and 0000-00-00 as they are.
func (v Value) In(zone *time.Location) Value {
	if t, ok := v.Time(); ok {
		t = t.In(zone)
		year, month, day := t.Date()
		hour, minute, second := t.Clock()
		v.number = civilTime{uint32(year), uint32(month), uint32(day), uint32(hour), uint32(minute), uint32(second), uint32(t.Nanosecond() / 1000)}.pack()
	}
	return v
}

// AppendJSON appends integers and floats as numbers, a Binary as a string in base64, and the rest as SQL prints them.
// Text that is not UTF-8 becomes {"base64": "…"}.
func (v Value) AppendJSON(dst []byte) []byte {
	switch v.kind {
	case Null:
		return append(dst, "null"...)
	case Int, Uint, Bit, Float, Double:
		return v.AppendSQL(dst)
	case Date, DateTime, Time:
		return append(v.AppendSQL(append(dst, '"')), '"')
	case Binary:
		return append(base64.StdEncoding.AppendEncode(append(dst, '"'), v.text), '"')
	}
	if !utf8.Valid(v.text) {
		return append(base64.StdEncoding.AppendEncode(append(dst, `{"base64":"`...), v.text), `"}`...)
	}
	return jsontext.AppendString(dst, v.text)
}

// AppendObject appends a row's values as a JSON object, by their columns' names.
func AppendObject(dst []byte, table *fairfeedv1.Table, values []Value) []byte {
	dst = append(dst, '{')
	for i, v := range values {
		if i > 0 {
			dst = append(dst, ',')
		}
		dst = v.AppendJSON(append(jsontext.AppendString(dst, []byte(table.Columns[i].Name)), ':'))
	}
	return append(dst, '}')
}

// AppendSQL appends the value as SQL prints it, but a Bit as a number.
func (v Value) AppendSQL(dst []byte) []byte {
	switch v.kind {
	case Null:
		return append(dst, "NULL"...)
	case Int:
		return strconv.AppendInt(dst, int64(v.number), 10)
	case Uint, Bit:
		return strconv.AppendUint(dst, v.number, 10)
	case Float:
		return appendFloat(dst, math.Float64frombits(v.number), 32)
	case Double:
		return appendFloat(dst, math.Float64frombits(v.number), 64)
	case Date:
		return unpackTime(v.number).appendDate(dst)
	case DateTime:
		return unpackTime(v.number).appendDateTime(dst, v.scale)
	case Time:
		return appendDuration(dst, int64(v.number), v.scale)
	default:
		return append(dst, v.text...)
	}
}

func (v Value) String() string { return string(v.AppendSQL(nil)) }

// appendFloat gives the shortest digits that read back as f, with an exponent where TiDB has one.
func appendFloat(dst []byte, f float64, bits int) []byte {
	if size := math.Abs(f); size == 0 || 1e-15 <= size && size < 1e15 {
		return strconv.AppendFloat(dst, f, 'f', -1, bits)
	}
	var space [32]byte
	mantissa, exponent, _ := bytes.Cut(strconv.AppendFloat(space[:0], f, 'e', -1, bits), []byte("+"))
	return append(append(dst, mantissa...), exponent...)
}
