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

// decoding turns the changes of tables into rows.
func decoding(out Output) Output {
	var tracker row.Tracker
	return Output{
		Event: func(event *fairfeedv1.SubscribeResponse) error {
			tracker.See(event)
			return out.Event(event)
		},
		Changes: func(encoded []byte) error {
			var rows []*fairfeedv1.Row
			var decoded row.Row
			var buffer row.Buffer
			for c := range change.All(encoded) {
				buffer.Reset()
				if err := tracker.Current().Decode(&decoded, &buffer, &c); err != nil {
					return status.Error(codes.FailedPrecondition, err.Error())
				}
				rows = append(rows, decoded.Proto())
			}
			return inEvents(rows, func(some []*fairfeedv1.Row, _ bool) error {
				return out.Event(&fairfeedv1.SubscribeResponse{Event: &fairfeedv1.SubscribeResponse_Rows{Rows: &fairfeedv1.Rows{Rows: some}}})
			})
		},
	}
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
