package consumer

import (
	"iter"
	"math"

	"google.golang.org/grpc/encoding"
	grpcproto "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/lab/check"
)

// Generated code allocates some twenty times for a typed row, on the one goroutine that receives.
// So a plain consumer leaves rows encoded, and the checker's workers read them by the rules of protobuf.

// The fields of a SubscribeResponse that hold rows.
const changesField, rowsField = 2, 9

// plainResponse is a SubscribeResponse. Changes is set in place of one that has changes or typed rows.
type plainResponse struct {
	*fairfeedv1.SubscribeResponse
	changes iter.Seq[client.Change]
}

// plainCodec decodes a plainResponse.
type plainCodec struct{ encoding.CodecV2 }

func newPlainCodec() plainCodec { return plainCodec{encoding.GetCodecV2(grpcproto.Name)} }

func (plainCodec) Unmarshal(data mem.BufferSlice, into any) error {
	return into.(*plainResponse).decode(data.Materialize())
}

func (r *plainResponse) decode(encoded []byte) error {
	if r.changes = rowsIn(encoded); r.changes != nil {
		return nil
	}
	r.SubscribeResponse = new(fairfeedv1.SubscribeResponse)
	err := proto.Unmarshal(encoded, r.SubscribeResponse)
	if err == nil && (r.GetChanges() != nil || r.GetRows() != nil) { // A field may come in pieces, which are now merged.
		encoded, err = proto.Marshal(&fairfeedv1.SubscribeResponse{Event: r.Event})
		r.changes = rowsIn(encoded)
	}
	return err
}

// rowsIn returns nil unless a response is nothing but one field with rows.
func rowsIn(response []byte) iter.Seq[client.Change] {
	list := fields{rest: response}
	if !list.next() || len(list.rest) > 0 || list.tag != changesField<<3|delimited && list.tag != rowsField<<3|delimited {
		return nil
	}
	return func(yield func(client.Change) bool) {
		rows, cells, whole := fields{rest: list.bytes}, check.NewCells(), true
		for whole && rows.next() {
			if rows.tag != 1<<3|delimited {
				continue
			}
			var c client.Change
			if list.tag>>3 == changesField {
				whole = decodeChange(&c, rows.bytes)
			} else {
				whole = decodeRow(&c, rows.bytes, cells)
				cells = c.Value
			}
			if whole && !yield(c) {
				return
			}
		}
		if !whole || rows.broken { // With no operation, it is a violation that quotes the key.
			yield(client.Change{Key: []byte("a row that is not valid protobuf")})
		}
	}
}

// The wire types.
const (
	varint    = uint64(protowire.VarintType)
	fixed64   = uint64(protowire.Fixed64Type)
	delimited = uint64(protowire.BytesType)
	fixed32   = uint64(protowire.Fixed32Type)
)

// fields reads those of one message in turn. The current one has a number, or else bytes.
type fields struct {
	rest        []byte
	tag, number uint64
	bytes       []byte
	broken      bool
}

func (f *fields) next() bool {
	if len(f.rest) == 0 {
		return false
	}
	tag, tagBytes := protowire.ConsumeVarint(f.rest)
	rest, n := f.rest[max(tagBytes, 0):], -1
	switch {
	case tagBytes < 0 || tag>>3 == 0 || tag>>3 > uint64(protowire.MaxValidNumber):
	case tag&7 == delimited:
		f.bytes, n = protowire.ConsumeBytes(rest)
	case tag&7 == varint:
		f.number, n = protowire.ConsumeVarint(rest)
	case tag&7 == fixed64:
		f.number, n = protowire.ConsumeFixed64(rest)
	default:
		number, kind := protowire.DecodeTag(tag)
		n = protowire.ConsumeFieldValue(number, kind, rest)
	}
	f.tag, f.rest, f.broken = tag, rest[max(n, 0):], n < 0
	return !f.broken
}

func decodeChange(c *client.Change, encoded []byte) (whole bool) {
	f := fields{rest: encoded}
	for f.next() {
		switch f.tag {
		case 1<<3 | delimited:
			c.Key = f.bytes
		case 2<<3 | fixed64:
			c.CommitTS = f.number
		case 3<<3 | varint:
			c.Op = fairfeedv1.Change_Op(f.number)
		case 4<<3 | delimited:
			c.Value = f.bytes
		case 6<<3 | fixed64:
			c.StartTS = f.number
		}
	}
	return !f.broken
}

// decodeRow makes the change's value of the row's cells, in the space given.
func decodeRow(c *client.Change, encoded []byte, cells check.Cells) (whole bool) {
	var table, partition int64
	var op fairfeedv1.Row_Op
	f, columns := fields{rest: encoded}, 0
	for cells, whole = cells.Begin(0, 0, 0, 0), true; whole && f.next(); {
		switch f.tag {
		case 1<<3 | varint:
			table = int64(f.number)
		case 2<<3 | varint:
			partition = int64(f.number)
		case 3<<3 | delimited:
			c.Key = f.bytes
		case 4<<3 | varint:
			op = fairfeedv1.Row_Op(f.number)
		case 5<<3 | fixed64:
			c.StartTS = f.number
		case 6<<3 | fixed64:
			c.CommitTS = f.number
		case 7<<3 | delimited:
			cells, whole = appendValue(cells, f.bytes)
			columns++
		case 8<<3 | delimited:
			_, whole = appendValue(nil, f.bytes)
		}
	}
	cells.Begin(columns, op, table, partition) // over the head that was left for it
	c.Value, c.Op = cells, changeOp(op)
	return whole && !f.broken
}

// appendValue appends the last member of a Value's oneof, or NULL.
func appendValue(cells check.Cells, encoded []byte) (_ check.Cells, whole bool) {
	f, with := fields{rest: encoded}, check.Cells(nil)
	for f.next() {
		switch f.tag {
		case 1<<3 | varint:
			with = cells.Int(protowire.DecodeZigZag(f.number))
		case 2<<3 | varint:
			with = cells.Uint(f.number)
		case 4<<3 | fixed64:
			with = cells.Double(math.Float64frombits(f.number))
		case 5<<3 | delimited:
			with = cells.Text(f.bytes)
		case 3<<3 | fixed32, 6<<3 | delimited:
			with = cells.Other()
		}
	}
	if with == nil {
		with = cells.Null()
	}
	return with, !f.broken
}
