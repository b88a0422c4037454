package iceberg

import (
	"encoding/binary"
	"math"

	"github.com/parquet-go/parquet-go"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/sink/files"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// Package files stores a decimal in 8 or 16 bytes, and the specification in an integer, or else in the fewest bytes.
// A field keeps the form with which it began. Its Digits say which, and have an earlier release reload the table, not misread it.

const digitsIn32Bits, digitsIn64Bits = 9, 18

// asSpecified takes the node and the converter that package files has for a decimal.
func asSpecified(c *fairfeedv1.Column, wide files.Converter) (parquet.Node, files.Converter) {
	digits := int(c.GetLength())
	stored := parquet.FixedLenByteArrayType(int(math.Ceil((float64(digits)*math.Log2(10) + 1) / 8)))
	switch {
	case digits <= digitsIn32Bits:
		stored = parquet.Int32Type
	case digits <= digitsIn64Bits:
		stored = parquet.Int64Type
	}
	kind, width := stored.Kind(), stored.Length()
	return parquet.Decimal(int(c.GetScale()), digits, stored), func(to *parquet.Value, v *row.Value, space *[]byte) bool {
		if !wide(to, v, space) {
			return false
		}
		switch units := to.ByteArray(); kind {
		case parquet.Int32:
			*to = parquet.Int32Value(int32(binary.BigEndian.Uint64(units)))
		case parquet.Int64:
			*to = parquet.Int64Value(int64(binary.BigEndian.Uint64(units)))
		default:
			*to = parquet.FixedLenByteArrayValue(units[len(units)-width:])
		}
		return true
	}
}

// shortestDecimal gives the same value for a decimal in any of those forms.
func shortestDecimal(v parquet.Value) parquet.Value {
	var units []byte
	switch v.Kind() {
	case parquet.Int32, parquet.Int64:
		units = binary.BigEndian.AppendUint64(nil, uint64(integer(v)))
	case parquet.FixedLenByteArray:
		units = v.ByteArray()
	default:
		return v
	}
	for len(units) > 1 && int8(units[0]) == int8(units[1])>>7 {
		units = units[1:]
	}
	return parquet.FixedLenByteArrayValue(units)
}
