package protocol

import (
	"context"
	"encoding/binary"

	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protowire"
)

// The JSON API is a gRPC client of its own process. To parse each row's messages only to print them would be most of its
// work, so it asks for rows that are JSON already. They are in one field of Rows or Transaction that the API does not declare.

const (
	jsonHeader          = "fairfeed-rows-as-json"
	jsonField, tagBytes = 1000, 2
	// lengthBytes is enough for any length, as a padded varint that can be filled in afterwards.
	lengthBytes = binary.MaxVarintLen32
)

// JSONHeader asks for such rows.
func JSONHeader() metadata.MD { return metadata.Pairs(jsonHeader, "true") }

// WantsJSON reports whether a call has that header.
func WantsJSON(ctx context.Context) bool {
	return len(metadata.ValueFromIncomingContext(ctx, jsonHeader)) > 0
}

// AppendJSONRow adds a row, whose text write appends, to a field that is empty or that it has begun.
func AppendJSONRow[Row any](field []byte, row Row, write func([]byte, Row) []byte) []byte {
	if len(field) == 0 {
		field = append(protowire.AppendTag(field, jsonField, protowire.BytesType), make([]byte, lengthBytes)...)
	} else {
		field = append(field, ',')
	}
	field = write(field, row)
	for i := range lengthBytes {
		field[tagBytes+i] = byte((len(field)-tagBytes-lengthBytes)>>(7*i)) | 0x80
	}
	field[tagBytes+lengthBytes-1] &^= 0x80
	return field
}

// AppendJSONList appends the rows of a message's unknown field, if it has one.
func AppendJSONList(dst, field []byte) []byte {
	rows, _ := protowire.ConsumeBytes(field[min(tagBytes, len(field)):])
	return append(append(append(dst, '['), rows...), ']')
}
