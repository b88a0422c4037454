package row

import (
	"encoding/binary"
	"math"
	"slices"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// The tags of the API's Row and Value. Messages would take three allocations a column.
const (
	tagTableID       = 1<<3 | byte(protowire.VarintType)
	tagPartitionID   = 2<<3 | byte(protowire.VarintType)
	tagKey           = 3<<3 | byte(protowire.BytesType)
	tagOp            = 4<<3 | byte(protowire.VarintType)
	tagStartTS       = 5<<3 | byte(protowire.Fixed64Type)
	tagCommitTS      = 6<<3 | byte(protowire.Fixed64Type)
	tagValue         = 7<<3 | byte(protowire.BytesType)
	tagPreviousValue = 8<<3 | byte(protowire.BytesType)

	tagInt    = 1<<3 | byte(protowire.VarintType)
	tagUint   = 2<<3 | byte(protowire.VarintType)
	tagFloat  = 3<<3 | byte(protowire.Fixed32Type)
	tagDouble = 4<<3 | byte(protowire.Fixed64Type)
	tagText   = 5<<3 | byte(protowire.BytesType)
	tagBinary = 6<<3 | byte(protowire.BytesType)
)

// AppendField appends r as the API sends it, in the given field of a message.
func AppendField(dst []byte, field protowire.Number, r *Row) []byte {
	dst = append(protowire.AppendTag(dst, field, protowire.BytesType), 0)
	start := len(dst)
	dst = binary.AppendUvarint(append(dst, tagTableID), uint64(r.Table.Id))
	if r.PartitionID != 0 {
		dst = binary.AppendUvarint(append(dst, tagPartitionID), uint64(r.PartitionID))
	}
	dst = protowire.AppendBytes(append(dst, tagKey), r.Key)
	dst = append(dst, tagOp, byte(r.Op))
	if r.StartTS != 0 {
		dst = binary.LittleEndian.AppendUint64(append(dst, tagStartTS), r.StartTS)
	}
	dst = binary.LittleEndian.AppendUint64(append(dst, tagCommitTS), r.CommitTS)
	return setLength(appendValues(appendValues(dst, tagValue, r.Values), tagPreviousValue, r.PreviousValues), start)
}

func appendValues(dst []byte, tag byte, values []Value) []byte {
	for i := range values {
		dst = append(dst, tag, 0)
		dst = setLength(values[i].appendWire(dst), len(dst))
	}
	return dst
}

func (v Value) appendWire(dst []byte) []byte {
	switch v.kind {
	case Null:
		return dst
	case Int:
		return binary.AppendVarint(append(dst, tagInt), v.Int64())
	case Uint, Bit:
		return binary.AppendUvarint(append(dst, tagUint), v.number)
	case Float:
		return binary.LittleEndian.AppendUint32(append(dst, tagFloat), math.Float32bits(float32(v.Float64())))
	case Double:
		return binary.LittleEndian.AppendUint64(append(dst, tagDouble), v.number)
	}
	if v.kind == Binary || !utf8.Valid(v.text) {
		return protowire.AppendBytes(append(dst, tagBinary), v.text)
	}
	dst = append(dst, tagText, 0)
	return setLength(v.AppendSQL(dst), len(dst))
}

// setLength writes that of dst[start:] in the byte before it, and makes room if it needs more.
func setLength(dst []byte, start int) []byte {
	length := len(dst) - start
	if dst[start-1] = byte(length); length < 0x80 {
		return dst
	}
	var space [binary.MaxVarintLen64]byte
	return slices.Replace(dst, start-1, start, binary.AppendUvarint(space[:0], uint64(length))...)
}

// Proto returns the value as the API sends it.
func (v Value) Proto() *fairfeedv1.Value {
	value := new(fairfeedv1.Value)
	_ = proto.Unmarshal(v.appendWire(nil), value) // What it has just written is valid.
	return value
}
