package source

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
)

// fields walks the fields of a protobuf message.
type fields struct {
	rest   []byte
	number protowire.Number
	varint uint64
	bytes  []byte // nil unless the field is length-delimited
	err    error
}

func (f *fields) next() bool {
	if len(f.rest) == 0 || f.err != nil {
		return false
	}
	if f.nextShort() {
		return true
	}
	number, kind, n := protowire.ConsumeTag(f.rest)
	if n > 0 {
		f.rest, f.number, f.varint, f.bytes = f.rest[n:], number, 0, nil
		switch kind {
		case protowire.VarintType:
			f.varint, n = protowire.ConsumeVarint(f.rest)
		case protowire.BytesType:
			f.bytes, n = protowire.ConsumeBytes(f.rest)
		default:
			n = protowire.ConsumeFieldValue(number, kind, f.rest)
		}
	}
	if n < 0 {
		f.err = fmt.Errorf("%w: %w", errMalformed, protowire.ParseError(n))
		return false
	}
	f.rest = f.rest[n:]
	return true
}

// nextShort takes a field whose tag and value, or length, are one byte each, as most are.
func (f *fields) nextShort() bool {
	rest := f.rest
	if len(rest) < 2 || rest[0]|rest[1] >= 0x80 || rest[0] < 1<<3 {
		return false
	}
	switch value := int(rest[1]); protowire.Type(rest[0] & 7) {
	case protowire.VarintType:
		f.rest, f.varint, f.bytes = rest[2:], uint64(value), nil
	case protowire.BytesType:
		if 2+value > len(rest) {
			return false
		}
		f.rest, f.varint, f.bytes = rest[2+value:], 0, rest[2:2+value]
	default:
		return false
	}
	f.number = protowire.Number(rest[0] >> 3)
	return true
}

func (f *fields) check(err error) {
	if err != nil {
		f.err = err
	}
}
