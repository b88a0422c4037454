package pipeline

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// eventBytes keeps a list well within the 4 MiB that gRPC's libraries accept by default.
const eventBytes = 512 << 10

// listField is the number of the only field of Rows.
const listField = 1

// decoding turns the changes of tables into rows.
func decoding(out Output) Output {
	var tracker row.Tracker
	return Output{
		Event: func(event *fairfeedv1.SubscribeResponse) error {
			tracker.See(event)
			return out.Event(event)
		},
		Changes: func(encoded []byte) error {
			var rows []byte
			var decoded row.Row
			var buffer row.Buffer
			var c change.Change
			for n := change.Next(encoded, &c); n > 0; n = change.Next(encoded, &c) {
				buffer.Reset()
				if err := tracker.Current().Decode(&decoded, &buffer, &c); err != nil {
					return status.Error(codes.FailedPrecondition, err.Error())
				}
				if rows == nil { // A row grows by about half.
					rows = make([]byte, 0, min(len(encoded)*3/2, eventBytes))
				}
				before := len(rows)
				if rows = row.AppendField(rows, listField, &decoded); len(rows) > eventBytes && before > 0 {
					if err := out.Event(rowsEvent(rows[:before:before])); err != nil {
						return err
					}
					rows = rows[before:]
				}
				encoded = encoded[n:]
			}
			return out.Event(rowsEvent(rows))
		},
	}
}

// rowsEvent is changesEvent for rows.
func rowsEvent(encoded []byte) *fairfeedv1.SubscribeResponse {
	rows := new(fairfeedv1.Rows)
	rows.ProtoReflect().SetUnknown(encoded)
	return &fairfeedv1.SubscribeResponse{Event: &fairfeedv1.SubscribeResponse_Rows{Rows: rows}}
}

// inEvents calls send with each event's share of items, and at least once.
func inEvents[T proto.Message](items []T, send func(some []T, more bool) error) error {
	start, size := 0, 0
	for i, item := range items {
		bytes := proto.Size(item)
		if size += bytes; size > eventBytes && i > start {
			if err := send(items[start:i], true); err != nil {
				return err
			}
			start, size = i, bytes
		}
	}
	return send(items[start:], false)
}
