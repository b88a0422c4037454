package tikv

import (
	"encoding/binary"
	"errors"

	"google.golang.org/protobuf/encoding/protowire"
)

// A hand-written decoder goes round a message's fields in the order in which encoders write them, taking each
// if it is next. One round then reads a whole message, which is much quicker than dispatching on each tag.

var errMalformed = errors.New("malformed message from a storage node")

// takeNumber reads the field of that number, below 16, if it begins at data[at] and is whole. Otherwise it returns absent and at.
func takeNumber(data []byte, at int, number byte, absent uint64) (value uint64, end int) {
	return takeVarint(data, at, number<<3, absent)
}

// takeTimestamp is takeNumber, but quick for the nine bytes that the store's timestamps take from 1978 to 3084.
func takeTimestamp(data []byte, at int, number byte, absent uint64) (value uint64, end int) {
	const more = 0x8080808080808080
	field := data[at:]
	if len(field) < 10 || field[0] != number<<3 || field[9] >= 0x80 || binary.LittleEndian.Uint64(field[1:])&more != more {
		return takeNumber(data, at, number, absent)
	}
	// Groups of 7 bits are joined in pairs, three times over.
	v := binary.LittleEndian.Uint64(field[1:])
	v = v&0x007f007f007f007f | v&0x7f007f007f007f00>>1
	v = v&0x00003fff00003fff | v&0x3fff00003fff0000>>2
	v = v&0x000000000fffffff | v&0x0fffffff00000000>>4
	return v | uint64(field[9])<<56, at + 10
}

// takeBytes is takeNumber for a field of bytes, or a message.
func takeBytes(data []byte, at int, number byte, absent []byte) (value []byte, end int) {
	size, from := takeVarint(data, at, number<<3|byte(protowire.BytesType), 0)
	if from == at || size > uint64(len(data)-from) {
		return absent, at
	}
	return data[from : from+int(size)], from + int(size)
}

func takeVarint(data []byte, at int, tag byte, absent uint64) (value uint64, end int) {
	if at < len(data) && data[at] == tag {
		for i, b := range data[at+1:] {
			value |= uint64(b&0x7f) << (7 * i & 63)
			if b < 0x80 {
				return value, at + i + 2
			}
		}
	}
	return absent, at
}

// skipField ends a round that took nothing.
func skipField(data []byte, at int) (end int, _ error) {
	_, _, size := protowire.ConsumeField(data[at:])
	if size < 0 {
		return 0, errMalformed
	}
	return at + size, nil
}

// appendPacked appends the numbers of a packed field.
func appendPacked(numbers []uint64, packed []byte) ([]uint64, error) {
	for len(packed) > 0 {
		number, size := binary.Uvarint(packed)
		if size <= 0 {
			return numbers, errMalformed
		}
		numbers, packed = append(numbers, number), packed[size:]
	}
	return numbers, nil
}
