package row

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/tikv/client-go/v2/util/codec"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// A datum's first byte says how the rest is encoded.
const (
	flagNull         = 0
	flagOrderedBytes = 1
	flagBytes        = 2
	flagOrderedInt   = 3
	flagOrderedUint  = 4
	flagFloat        = 5
	flagDecimal      = 6
	flagDuration     = 7
	flagVarint       = 8
	flagUvarint      = 9
	flagJSON         = 10
	flagVector       = 20
)

// datum is a value as keys and format 1 have it.
type datum struct {
	// kind is one of Null, Int, Uint, Double, Binary, Decimal, JSON and Vector. The last five have data, as format 2 would.
	kind   Kind
	number uint64
	data   []byte
}

func cutDatum(data []byte) (d datum, rest []byte, err error) {
	if len(data) == 0 {
		return d, nil, errors.New("a datum is missing")
	}
	flag, body, size := data[0], data[1:], 0
	switch flag {
	case flagNull:
		return d, body, nil
	case flagOrderedBytes:
		rest, body, err = codec.DecodeBytes(body, []byte{}) // Given nil, it would allocate for the whole row.
		return datum{kind: Binary, data: body}, rest, err
	case flagBytes:
		if length, n := binary.Varint(body); n > 0 && uint64(length) <= uint64(len(body)-n) {
			end := n + int(length)
			return datum{kind: Binary, data: body[n:end:end]}, body[end:], nil
		}
	case flagOrderedInt, flagDuration:
		if len(body) >= 8 {
			d.kind, d.number, size = Int, uint64(orderedInt(body)), 8
		}
	case flagOrderedUint:
		if len(body) >= 8 {
			d.kind, d.number, size = Uint, binary.BigEndian.Uint64(body), 8
		}
	case flagVarint:
		signed, n := binary.Varint(body)
		d.kind, d.number, size = Int, uint64(signed), n
	case flagUvarint:
		d.kind = Uint
		d.number, size = binary.Uvarint(body)
	case flagFloat:
		d.kind, size = Double, 8
	case flagDecimal:
		d.kind, size = Decimal, decimalSize(body)
	case flagVector:
		d.kind, size = Vector, vectorSize(body)
	case flagJSON:
		if len(body) > 0 && jsonSize(body[0], body[1:]) > 0 {
			d.kind, size = JSON, 1+jsonSize(body[0], body[1:])
		}
	default:
		return d, nil, fmt.Errorf("a datum has the unknown flag %d", flag)
	}
	if size <= 0 || size > len(body) {
		return d, nil, fmt.Errorf("a datum with the flag %d is malformed", flag)
	}
	d.data = body[:size]
	return d, body[size:], nil
}

func (c *column) fromDatum(d datum, b *Buffer) (Value, error) {
	switch {
	case d.kind == Null:
		return Value{}, nil
	case d.kind == Int || d.kind == Uint:
		if d.number < signBit || c.signed() == (d.kind == Int) {
			return c.fromInteger(d.number, b)
		}
	case d.kind == c.kind, d.kind == Binary && c.kind == Text, d.kind == Double && c.kind == Float:
		var v Value
		err := c.setBytes(&v, d.data, b)
		return v, err
	}
	return Value{}, fmt.Errorf("its datum is of another type than %s", c.definition.Type)
}

// fromHandle reads a column of the primary key that the row's value does not repeat.
func (c *column) fromHandle(kind fairfeedv1.Table_Handle, handle []byte, b *Buffer) (Value, error) {
	if kind == fairfeedv1.Table_INTEGER {
		return c.fromInteger(uint64(orderedInt(handle)), b)
	}
	for i := 0; ; i++ {
		d, rest, err := cutDatum(handle)
		switch {
		case err != nil:
			return Value{}, fmt.Errorf("in the key: %w", err)
		case d.kind == Null: // the padding of a short handle
			return Value{}, errors.New("the key ends before it")
		case i == c.inHandle:
			return c.fromDatum(d, b)
		}
		handle = rest
	}
}
