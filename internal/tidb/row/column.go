package row

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"strconv"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

const signBit = 1 << 63

var kinds = map[fairfeedv1.Column_Type]Kind{
	fairfeedv1.Column_TINYINT: Int, fairfeedv1.Column_SMALLINT: Int, fairfeedv1.Column_MEDIUMINT: Int,
	fairfeedv1.Column_INT: Int, fairfeedv1.Column_BIGINT: Int, fairfeedv1.Column_YEAR: Int,
	fairfeedv1.Column_FLOAT: Float, fairfeedv1.Column_DOUBLE: Double, fairfeedv1.Column_DECIMAL: Decimal, fairfeedv1.Column_BIT: Bit,
	fairfeedv1.Column_DATE: Date, fairfeedv1.Column_DATETIME: DateTime, fairfeedv1.Column_TIMESTAMP: DateTime, fairfeedv1.Column_TIME: Time,
	fairfeedv1.Column_CHAR: Text, fairfeedv1.Column_VARCHAR: Text, fairfeedv1.Column_TINYTEXT: Text,
	fairfeedv1.Column_TEXT: Text, fairfeedv1.Column_MEDIUMTEXT: Text, fairfeedv1.Column_LONGTEXT: Text,
	fairfeedv1.Column_BINARY: Binary, fairfeedv1.Column_VARBINARY: Binary, fairfeedv1.Column_TINYBLOB: Binary,
	fairfeedv1.Column_BLOB: Binary, fairfeedv1.Column_MEDIUMBLOB: Binary, fairfeedv1.Column_LONGBLOB: Binary,
	fairfeedv1.Column_ENUM: Enum, fairfeedv1.Column_SET: Set, fairfeedv1.Column_JSON: JSON, fairfeedv1.Column_VECTOR: Vector,
}

// column makes values of what either row format, or a key, holds for it.
type column struct {
	id int64
	// index is its place among a row's values.
	index      int
	kind       Kind
	scale      uint8
	members    [][]byte
	definition *fairfeedv1.Column
	// inHandle is its place in the handle, or -1.
	inHandle int
	// absent is its value in a row that lacks it, unless there is an errAbsent or it is in the handle.
	absent    Value
	errAbsent error
}

func newColumn(index int, definition *fairfeedv1.Column) (column, error) {
	c := column{id: definition.Id, index: index, kind: kinds[definition.Type], definition: definition, inHandle: -1}
	switch c.kind {
	case Null:
		return c, errors.New("its type is not known")
	case Int:
		if definition.Unsigned && definition.Type != fairfeedv1.Column_YEAR {
			c.kind = Uint
		}
	case DateTime, Time:
		if definition.GetScale() > maxTimeScale {
			return c, fmt.Errorf("a second cannot have %d digits", definition.GetScale())
		}
		c.scale = uint8(definition.GetScale())
	}
	for _, member := range definition.Members {
		c.members = append(c.members, []byte(member))
	}
	c.absent, c.errAbsent = c.originalDefault()
	return c, nil
}

func (c *column) signed() bool { return c.kind == Int || c.kind == Time }

// setBytes reads a value as format 2 has it.
func (c *column) setBytes(v *Value, data []byte, b *Buffer) (err error) {
	switch c.kind {
	case Text, Binary:
		v.set(c.kind, 0, 0, data)
	case Float, Double:
		if len(data) != 8 {
			return fmt.Errorf("a float of %d bytes", len(data))
		}
		*v, err = c.fromFloat(orderedFloat(data))
	case Decimal:
		*v, err = b.print(Decimal, appendDecimal, data)
	case JSON:
		*v, err = b.print(JSON, appendJSON, data)
	case Vector:
		*v, err = b.print(Vector, appendVector, data)
	default:
		err = c.setLittleEndian(v, data, b)
	}
	return err
}

func (c *column) setLittleEndian(v *Value, data []byte, b *Buffer) error {
	var n uint64
	switch len(data) {
	case 1:
		n = uint64(data[0])
	case 2:
		n = uint64(binary.LittleEndian.Uint16(data))
	case 4:
		n = uint64(binary.LittleEndian.Uint32(data))
	case 8:
		n = binary.LittleEndian.Uint64(data)
	default:
		return fmt.Errorf("an integer of %d bytes", len(data))
	}
	if spare := 64 - 8*len(data); c.signed() {
		n = uint64(int64(n) << spare >> spare)
	}
	return c.setInteger(v, n, b)
}

func (c *column) fromInteger(n uint64, b *Buffer) (v Value, err error) {
	err = c.setInteger(&v, n, b)
	return v, err
}

func (c *column) setInteger(v *Value, n uint64, b *Buffer) error {
	v.set(c.kind, c.scale, n, nil)
	valid := false
	switch c.kind {
	case Int, Uint, Bit:
		valid = true
	case Date, DateTime:
		valid = unpackTime(n).valid()
	case Time:
		valid = validDuration(int64(n))
	case Enum:
		if valid = n <= uint64(len(c.members)); valid && n > 0 { // 0 is what a lenient SQL mode stores for an unknown member
			v.text = c.members[n-1]
		}
	case Set:
		if valid = bits.Len64(n) <= len(c.members); valid {
			v.text = b.keep(c.appendMembers(b.text, n))
		}
	}
	if !valid {
		return fmt.Errorf("its integer is no value of this %s", c.definition.Type)
	}
	return nil
}

func (c *column) appendMembers(dst []byte, mask uint64) []byte {
	for ; mask != 0; mask &= mask - 1 {
		if dst = append(dst, c.members[bits.TrailingZeros64(mask)]...); mask&(mask-1) != 0 {
			dst = append(dst, ',')
		}
	}
	return dst
}

func (c *column) fromFloat(f float64) (Value, error) {
	narrowed := f
	if c.kind == Float {
		narrowed = float64(float32(f))
	}
	if !finite(narrowed) {
		return Value{}, fmt.Errorf("%g is no %s", f, c.definition.Type)
	}
	return Value{kind: c.kind, number: math.Float64bits(narrowed)}, nil
}

func finite(f float64) bool { return math.Abs(f) <= math.MaxFloat64 }

func orderedInt(data []byte) int64 { return int64(binary.BigEndian.Uint64(data) ^ signBit) }

func orderedFloat(data []byte) float64 {
	n := binary.BigEndian.Uint64(data)
	if n&signBit == 0 {
		return math.Float64frombits(^n)
	}
	return math.Float64frombits(n ^ signBit)
}

// vectorSize returns the length of the vector that data begins with, or 0.
func vectorSize(data []byte) int {
	if len(data) < 4 {
		return 0
	}
	return 4 + 4*int(binary.LittleEndian.Uint32(data))
}

func appendVector(dst, data []byte) ([]byte, error) {
	if size := vectorSize(data); size == 0 || size != len(data) {
		return dst, errors.New("not a vector")
	}
	dst = append(dst, '[')
	for at := 4; at < len(data); at += 4 {
		f := float64(math.Float32frombits(binary.LittleEndian.Uint32(data[at:])))
		if !finite(f) {
			return dst, fmt.Errorf("a vector with %g", f)
		}
		if at > 4 {
			dst = append(dst, ',')
		}
		dst = strconv.AppendFloat(dst, f, 'f', -1, 32)
	}
	return append(dst, ']'), nil
}
