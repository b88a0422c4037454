// Package convert turns slices and messages into other forms.
package convert

import (
	"slices"

	"google.golang.org/protobuf/proto"
)

// Each converts every item.
func Each[From, To any](items []From, convert func(From) To) []To {
	converted := slices.Grow([]To(nil), len(items))
	for _, item := range items {
		converted = append(converted, convert(item))
	}
	return converted
}

// Bytes encodes a message, and equal messages alike.
func Bytes(m proto.Message) []byte {
	data, err := proto.MarshalOptions{Deterministic: true}.Marshal(m)
	if err != nil {
		panic(err) // Only invalid UTF-8 can cause this, and the catalog stores none.
	}
	return data
}
