package packing

import (
	"encoding/binary"
	"math"

	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	protocodec "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/base/bufpool"
)

// tagPacked begins a packed ReadResponse. That field has the size of the encoded changes, and then the packed ones.
const tagPacked = 11<<3 | byte(protowire.BytesType)

// Message is packed as a puller's port sends it.
type Message struct {
	// ReadResponse is nil once it has been packed, so that a send which blocks keeps only one copy.
	*pullerv1.ReadResponse
	// OmitReplaced leaves a put only the fact that it has a previous value.
	OmitReplaced bool
	// PackedBytes is what the changes came to.
	PackedBytes int
}

// AppendBinary may be called once.
func (m *Message) AppendBinary(dst []byte) ([]byte, error) {
	response, encoded := m.ReadResponse, m.Changes
	m.ReadResponse, response.Changes = nil, nil
	defer func() { response.Changes = encoded }()
	if len(encoded) > 0 {
		// The two sizes are known only afterwards, so they get room for more than they can be.
		at, width := len(dst)+1, protowire.SizeVarint(uint64(2*len(encoded)))
		dst = append(append(dst, tagPacked), make([]byte, 2*width)...)
		var size int
		dst, size = appendChanges(dst, encoded, m.OmitReplaced)
		m.PackedBytes = len(dst) - at - width
		fillVarint(dst[at:at+width], m.PackedBytes)
		fillVarint(dst[at+width:at+2*width], size)
	}
	return proto.MarshalOptions{}.MarshalAppend(dst, response)
}

func fillVarint(room []byte, value int) {
	for i := range room {
		room[i] = byte(value>>(7*i)) | 0x80
	}
	room[len(room)-1] &^= 0x80
}

// Unpack makes a call to Read take packed messages too.
func Unpack() grpc.CallOption { return grpc.ForceCodecV2(codec{encoding.GetCodecV2(protocodec.Name)}) }

type codec struct{ encoding.CodecV2 }

func (codec) Unmarshal(data mem.BufferSlice, message any) error {
	whole := data.MaterializeToBuffer(bufpool.Pool{})
	defer whole.Free()
	return unmarshal(whole.ReadOnlyData(), message.(*pullerv1.ReadResponse))
}

func unmarshal(data []byte, response *pullerv1.ReadResponse) (err error) {
	if len(data) == 0 || data[0] != tagPacked {
		return proto.Unmarshal(data, response)
	}
	field, fieldBytes := protowire.ConsumeBytes(data[1:])
	size, sizeBytes := binary.Uvarint(field)
	if sizeBytes <= 0 || size > math.MaxInt32 {
		return errDamaged
	}
	if err = proto.Unmarshal(data[1+fieldBytes:], response); err == nil {
		response.Changes, err = unpackChanges(field[sizeBytes:], int(size))
	}
	return err
}
