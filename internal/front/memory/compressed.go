package memory

import (
	"bytes"
	"encoding/binary"
	"errors"
	"reflect"

	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"

	"github.com/fairfeed/fairfeed/internal/base/bufpool"
)

// compressor returns the one with which the stream is answered, or nil.
func (s rationedStream) compressor() encoding.Compressor {
	wire, _ := grpc.ServerTransportStreamFromContext(s.call.ctx).(wireStream)
	if wire == nil {
		return nil
	}
	return encoding.GetCompressor(wire.SendCompress())
}

// sendCompressed hands gRPC the message already compressed. SendMsg would free the message at once, and queue a copy that nothing counts.
func (s rationedStream) sendCompressed(m *outgoing, compressor encoding.Compressor) error {
	encoded, err := m.marshal()
	if err != nil {
		return err
	}
	defer bufpool.Put(encoded)
	out := bytes.NewBuffer(bufpool.Get(m.size))
	w, err := compressor.Compress(out)
	if err == nil {
		_, err = w.Write(encoded)
		err = errors.Join(err, w.Close())
	}
	pieces := m.cut(out.Bytes())
	defer pieces.Free()
	if err != nil {
		return err
	}
	header := binary.BigEndian.AppendUint32([]byte{1}, uint32(out.Len()))
	// No interface can name Write, since the type of its options is internal to gRPC.
	write := reflect.ValueOf(grpc.ServerTransportStreamFromContext(s.call.ctx)).MethodByName("Write")
	noOptions := reflect.New(write.Type().In(2).Elem())
	err, _ = reflect.TypeAssert[error](write.Call([]reflect.Value{reflect.ValueOf(header), reflect.ValueOf(pieces), noOptions})[0])
	return wireError(err)
}
