package files

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"math/bits"
	"unicode/utf8"

	"github.com/parquet-go/parquet-go"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

const (
	// A decimal of up to so many digits fits in 64 bits, and in 128. Readers know no wider ones.
	digitsIn64Bits, digitsIn128Bits = 18, 38
	longestBound                    = 1024
	secondsInADay                   = 24 * 60 * 60
)

// columnType is how a table's column is stored in Parquet.
type columnType struct {
	// name is the type in the stored definitions, which is DuckDB's name for it.
	name    string
	node    parquet.Node
	convert Converter
}

// Converter sets to, which is null before, and may make it point to what it appends to space. It reports false if to does not say
// all that v does. Returning the value instead would copy it three times, which took a sixth of a snapshot's CPU.
type Converter func(to *parquet.Value, v *row.Value, space *[]byte) (exact bool)

func typeOf(c *fairfeedv1.Column, kind row.Kind) columnType {
	switch kind {
	case row.Int, row.Uint, row.Bit:
		return integerType(c)
	case row.Float:
		return columnType{"FLOAT", parquet.Leaf(parquet.FloatType), func(to *parquet.Value, v *row.Value, _ *[]byte) bool {
			*to = parquet.FloatValue(float32(v.Float64()))
			return true
		}}
	case row.Double:
		return columnType{"DOUBLE", parquet.Leaf(parquet.DoubleType), func(to *parquet.Value, v *row.Value, _ *[]byte) bool {
			*to = parquet.DoubleValue(v.Float64())
			return true
		}}
	case row.Decimal:
		return decimalType(int(c.GetLength()), int(c.GetScale()))
	case row.Date:
		return columnType{"DATE", parquet.Date(), toDays}
	case row.DateTime:
		if c.Type == fairfeedv1.Column_TIMESTAMP {
			return columnType{"TIMESTAMPTZ", parquet.TimestampAdjusted(parquet.Microsecond, true), toMicroseconds}
		}
		return columnType{"TIMESTAMP", parquet.TimestampAdjusted(parquet.Microsecond, false), toMicroseconds}
	case row.Time: // Parquet's own is a time of day, and this may be negative or over 800 hours.
		return columnType{"VARCHAR", parquet.String(), func(to *parquet.Value, v *row.Value, space *[]byte) bool {
			*to = parquet.ByteArrayValue(keep(space, v.AppendSQL(*space)))
			return true
		}}
	case row.Binary:
		return columnType{"BLOB", parquet.Leaf(parquet.ByteArrayType), func(to *parquet.Value, v *row.Value, _ *[]byte) bool {
			*to = parquet.ByteArrayValue(v.Bytes())
			return true
		}}
	}
	return textType
}

// IsLong reports whether a column's values may be too long for a file to list the least and the greatest.
func IsLong(c *fairfeedv1.Column) bool {
	switch c.Type {
	case fairfeedv1.Column_CHAR, fairfeedv1.Column_VARCHAR, fairfeedv1.Column_BINARY, fairfeedv1.Column_VARBINARY:
		return c.GetLength() > longestBound
	}
	kind, _ := row.Describe(c)
	return kind == row.Text || kind == row.Binary || kind == row.JSON || kind == row.Vector
}

var textType = columnType{"VARCHAR", parquet.String(), toText}

func integerType(c *fairfeedv1.Column) columnType {
	to64Bits := func(to *parquet.Value, v *row.Value, _ *[]byte) bool {
		*to = parquet.Int64Value(v.Int64())
		return true
	}
	switch {
	case c.Type == fairfeedv1.Column_BIT || c.Type == fairfeedv1.Column_BIGINT && c.Unsigned:
		return columnType{"UBIGINT", parquet.Uint(64), to64Bits}
	case c.Type == fairfeedv1.Column_BIGINT || c.Type == fairfeedv1.Column_INT && c.Unsigned:
		return columnType{"BIGINT", parquet.Int(64), to64Bits}
	}
	return columnType{"INTEGER", parquet.Int(32), func(to *parquet.Value, v *row.Value, _ *[]byte) bool {
		*to = parquet.Int32Value(int32(v.Int64()))
		return true
	}}
}

func decimalType(digits, scale int) columnType {
	name := fmt.Sprintf("DECIMAL(%d,%d)", digits, scale)
	switch {
	case digits == 0 || digits > digitsIn128Bits || scale > digits:
		return textType
	case digits <= digitsIn64Bits:
		return columnType{name, parquet.Decimal(scale, digits, parquet.FixedLenByteArrayType(8)), decimalConverter(digits, scale, 8)}
	}
	return columnType{name, parquet.Decimal(scale, digits, parquet.FixedLenByteArrayType(16)), decimalConverter(digits, scale, 16)}
}

// decimalConverter writes a count of the last digit's units, in two's complement of so many bytes.
func decimalConverter(digits, scale, width int) Converter {
	return func(to *parquet.Value, v *row.Value, space *[]byte) bool {
		high, low, ok := unscaled(v.Bytes(), digits, scale)
		if !ok {
			return false
		}
		whole := keep(space, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(*space, high), low))
		*to = parquet.FixedLenByteArrayValue(whole[len(whole)-width:])
		return true
	}
}

// unscaled reads a decimal as SQL prints it. A stored one has its own scale, which need not be its column's.
func unscaled(text []byte, digits, scale int) (high, low uint64, ok bool) {
	push := func(digit byte) {
		over, product := bits.Mul64(low, 10)
		sum, carry := bits.Add64(product, uint64(digit-'0'), 0)
		if high, low = high*10+over+carry, sum; high|low != 0 {
			digits--
		}
	}
	negative, inFraction := false, false
	for _, b := range text {
		switch {
		case b == '-':
			negative = true
		case b == '.':
			inFraction = true
		case !inFraction:
			push(b)
		case scale > 0:
			push(b)
			scale--
		case b != '0':
			return 0, 0, false
		}
	}
	for range scale {
		push('0')
	}
	if negative {
		var borrow uint64
		low, borrow = bits.Sub64(0, low, 0)
		high = -high - borrow
	}
	return high, low, digits >= 0
}

func toDays(to *parquet.Value, v *row.Value, _ *[]byte) bool {
	if t, ok := v.Time(); ok {
		*to = parquet.Int32Value(int32(t.Unix() / secondsInADay))
		return true
	}
	return false
}

func toMicroseconds(to *parquet.Value, v *row.Value, _ *[]byte) bool {
	if t, ok := v.Time(); ok {
		*to = parquet.Int64Value(t.UnixMicro())
		return true
	}
	return false
}

// toText takes what is not UTF-8 to be Latin-1, since for one such string DuckDB refuses the whole file.
func toText(to *parquet.Value, v *row.Value, space *[]byte) bool {
	if utf8.Valid(v.Bytes()) {
		*to = parquet.ByteArrayValue(v.Bytes())
		return true
	}
	longer := *space
	for _, b := range v.Bytes() {
		longer = utf8.AppendRune(longer, rune(b))
	}
	*to = parquet.ByteArrayValue(keep(space, longer))
	return false
}

// keep returns what was appended to space to make longer.
func keep(space *[]byte, longer []byte) (added []byte) {
	added = longer[len(*space):]
	*space = longer
	return added
}

// spell returns v as text that a reader can cast to the type, but a BLOB in base64. It is nil where a file would have NULL.
func (t columnType) spell(v row.Value) *string {
	if v.IsNull() {
		return nil
	}
	var stored parquet.Value
	switch t.convert(&stored, &v, new([]byte)); {
	case stored.IsNull():
		return nil
	case v.Kind() == row.Binary:
		return new(base64.StdEncoding.EncodeToString(v.Bytes()))
	case stored.Kind() == parquet.ByteArray:
		return new(string(stored.ByteArray()))
	case t.name == "TIMESTAMPTZ":
		return new(v.String() + "+00:00")
	}
	return new(v.String())
}
