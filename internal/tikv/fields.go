package tikv

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
)

// fields walks the fields of a protobuf message. It keeps offsets rather than
// slices, since storing a pointer is slow during a garbage collection.
type fields struct {
	message []byte
	number  protowire.Number
	varint  uint64
	// The field's bytes are message[from:end]. from is 0 unless it is length-delimited.
	from, end int
	err       error
}

// bytes is nil unless the field is length-delimited.
func (f *fields) bytes() []byte {
	if f.from == 0 {
		return nil
	}
	return f.message[f.from:f.end]
}

func (f *fields) next() bool {
	if f.end == len(f.message) || f.err != nil {
		return false
	}
	// Most fields have a tag and a value, or a length, of one byte each.
	rest := f.message[f.end:]
	if len(rest) < 2 || rest[0]|rest[1] >= 0x80 || rest[0] < 1<<3 {
		return f.nextLong(rest)
	}
	switch value, kind := int(rest[1]), protowire.Type(rest[0]&7); {
	case kind == protowire.VarintType:
		f.varint, f.from, f.end = uint64(value), 0, f.end+2
	case kind == protowire.BytesType && 2+value <= len(rest):
		f.varint, f.from, f.end = 0, f.end+2, f.end+2+value
	default:
		return f.nextLong(rest)
	}
	f.number = protowire.Number(rest[0] >> 3)
	return true
}

func (f *fields) nextLong(rest []byte) bool {
	number, kind, n := protowire.ConsumeTag(rest)
	if n > 0 {
		rest, f.number, f.varint, f.from, f.end = rest[n:], number, 0, 0, f.end+n
		switch kind {
		case protowire.VarintType:
			f.varint, n = protowire.ConsumeVarint(rest)
		case protowire.BytesType:
			var value []byte
			value, n = protowire.ConsumeBytes(rest)
			f.from = f.end + n - len(value)
		default:
			n = protowire.ConsumeFieldValue(number, kind, rest)
		}
	}
	if n < 0 {
		f.err = fmt.Errorf("%w: %w", errMalformed, protowire.ParseError(n))
		return false
	}
	f.end += n
	return true
}

func (f *fields) check(err error) {
	if err != nil {
		f.err = err
	}
}
