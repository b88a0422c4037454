package memory

import (
	"context"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// What a call holds at its peak, for each element and byte. The journal has the measurements.
var (
	// A request is decoded, sorted, encoded for etcd, and sent back.
	requestCost = Size{Elements: 400, Bytes: 7}
	// What is copied from the puller's data goes into a message, and that into bytes.
	copyCost = Size{Elements: 120, Bytes: 3}
	// JSON is held as text, as a message and as bytes, on either way.
	jsonCost = Size{Elements: 120, Bytes: 4}
)

const (
	// streamBytes is for a new stream's goroutines and buffers.
	streamBytes = 128 << 10
	// trivialBytes needs no promise. So acknowledgements, status and deletes work however full the heap is.
	trivialBytes = 64 << 10
)

func (s Size) times(cost Size) int64 { return s.Elements*cost.Elements + s.Bytes*cost.Bytes }

func (g *Guard) promise(ctx context.Context, bytes, spare int64) (done func(), _ error) {
	if bytes <= trivialBytes {
		return func() {}, nil
	}
	done, err := g.heap.promise(ctx, bytes, spare)
	if err != nil && ctx.Err() == nil {
		g.refusals.WithLabelValues(refusedRequest).Inc()
	}
	return done, err
}

// countElements counts the entries of an encoded message's lists without decoding it. An
// empty range is two bytes on the wire, and forty times that in memory. It stops at any damage.
func countElements(message protoreflect.MessageDescriptor, encoded []byte) (count int64) {
	for len(encoded) > 0 {
		number, kind, tagBytes := protowire.ConsumeTag(encoded)
		if tagBytes < 0 {
			break
		}
		value := encoded[tagBytes:]
		valueBytes := protowire.ConsumeFieldValue(number, kind, value)
		if valueBytes < 0 {
			break
		}
		encoded = value[valueBytes:]
		field := message.Fields().ByNumber(number)
		if field == nil || kind != protowire.BytesType {
			continue
		}
		if field.IsList() {
			count++
		}
		if field.Message() != nil {
			inner, _ := protowire.ConsumeBytes(value)
			count += countElements(field.Message(), inner)
		}
	}
	return count
}
