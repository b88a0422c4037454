package tikv

import (
	"bytes"
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/pingcap/kvproto/pkg/cdcpb"
	"github.com/pingcap/kvproto/pkg/errorpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding/gzip"
)

// deletes is an event of shard's, whose rows have old values of the given sizes.
func deletes(shard uint64, sizes ...int) *cdcpb.Event {
	entries := new(cdcpb.Event_Entries)
	for _, size := range sizes {
		entries.Entries = append(entries.Entries, &cdcpb.Event_Row{
			Type: Prewrite, OpType: cdcpb.Event_Row_DELETE, StartTs: 7, Key: []byte("k"), OldValue: make([]byte, size),
		})
	}
	return &cdcpb.Event{RegionId: shard, RequestId: 9, Event: &cdcpb.Event_Entries_{Entries: entries}}
}

func TestOnlyTheEventThatIsTooLargeLosesItsRows(t *testing.T) {
	const large = keptRowBytes / 2
	messages := []*cdcpb.ChangeDataEvent{
		{Events: []*cdcpb.Event{deletes(1, 10), deletes(2, large, large, large, large), deletes(3, 20, 30)}},
		{Events: []*cdcpb.Event{deletes(4, large, 3*large)}},
	}
	for _, compresses := range []bool{false, true} {
		stream := register(t, &fakeStore{feed: func(stream cdcpb.ChangeData_EventFeedV2Server) (err error) {
			if compresses {
				err = grpc.SetSendCompressor(stream.Context(), gzip.Name)
			}
			for i := 0; i < len(messages) && err == nil; i++ {
				err = stream.Send(messages[i])
			}
			return err
		}}, Request{Group: 9, Route: wholeRoute})
		for _, message := range messages {
			batch, err := stream.Recv()
			if err != nil || len(batch.Events) != len(message.Events) {
				t.Fatalf("with compression %t, the error is %v", compresses, err)
			}
			for i, got := range batch.Events {
				sent := message.Events[i]
				want := sent.GetEntries().Entries
				if sent.RegionId == 2 {
					want = nil
				}
				if got.Shard != sent.RegionId || got.Group != 9 || got.Skipped != (want == nil) || len(got.Rows) != len(want) {
					t.Fatalf("shard %d came as %d of group %d, with %d rows; skipped: %t", sent.RegionId, got.Shard, got.Group, len(got.Rows), got.Skipped)
				}
				for j, row := range got.Rows {
					if !row.Delete || !bytes.Equal(row.OldValue, want[j].OldValue) {
						t.Errorf("row %d of shard %d has changed", j, got.Shard)
					}
				}
			}
		}
	}
}

func TestAbridgingRefusesAMessageThatIsCutShort(t *testing.T) {
	whole := encode(t, &cdcpb.ChangeDataEvent{Events: []*cdcpb.Event{deletes(1, 10, 200)}})
	for size := 1; size <= len(whole); size++ {
		copied, err := abridge(bytes.NewReader(whole[:size]), size)
		if (err == nil) != (size == len(whole)) || err == nil && !bytes.Equal(copied, whole) {
			t.Fatalf("%d bytes of %d gave %d, and the error %v", size, len(whole), len(copied), err)
		}
	}
}

func TestALargeDeleteInTheMiddleOfAHistoryReadIsNotHeld(t *testing.T) {
	version := func(key string, ts uint64) *cdcpb.Event_Row {
		return &cdcpb.Event_Row{Type: Committed, Key: []byte(key), CommitTs: ts}
	}
	var streams atomic.Int32
	store := connect(t, &fakeStore{feed: func(stream cdcpb.ChangeData_EventFeedV2Server) error {
		streams.Add(1)
		request, err := stream.Recv()
		for _, message := range []*cdcpb.ChangeDataEvent{
			rowsMessage(version("order/1", 120)),
			{Events: []*cdcpb.Event{deletes(request.GetRegionId(), keptRowBytes/2, keptRowBytes/2, keptRowBytes/2)}},
			rowsMessage(version("order/2", 130), &cdcpb.Event_Row{Type: Initialized}),
		} {
			message.Events[0].RequestId = request.GetRequestId()
			_ = stream.Send(message)
		}
		<-stream.Context().Done()
		return err
	}})
	var visited []uint64
	err := store.History(t.Context(), someHistory, func(row *Row) bool {
		visited = append(visited, row.CommitTS)
		return true
	})
	if err != nil || !slices.Equal(visited, []uint64{120, 130}) || streams.Load() != 1 {
		t.Errorf("visited %v on %d streams; error %v", visited, streams.Load(), err)
	}
}

func TestAHistoryReadRefusesAMessageOverItsLimit(t *testing.T) {
	const valueBytes = 1 << 20
	for name, test := range map[string]struct {
		limit          int
		stops, refused bool
	}{
		"too large":             {limit: valueBytes, refused: true},
		"while it is withdrawn": {limit: valueBytes, stops: true},
		"within the limit":      {limit: 2 * valueBytes},
	} {
		var withdrawn atomic.Bool
		store := connect(t, &fakeStore{feed: func(stream cdcpb.ChangeData_EventFeedV2Server) error {
			request, err := stream.Recv()
			if err != nil {
				return err
			}
			for _, row := range []*cdcpb.Event_Row{
				{Type: Committed, Key: []byte("order/1"), CommitTs: 120},
				{Type: Committed, Key: []byte("order/2"), CommitTs: 130, Value: make([]byte, valueBytes)},
				{Type: Initialized},
			} {
				message := rowsMessage(row)
				message.Events[0].RequestId = request.GetRequestId()
				_ = stream.Send(message)
			}
			if request, err = stream.Recv(); request.GetDeregister() != nil {
				withdrawn.Store(true)
				err = stream.Send(errorMessage(&cdcpb.Error{RegionNotFound: new(errorpb.RegionNotFound)}))
			}
			<-stream.Context().Done()
			return err
		}})
		request, visits := someHistory, 0
		request.Messages = &MessageLimit{MaxBytes: test.limit}
		err := store.History(t.Context(), request, func(*Row) bool { visits++; return !test.stops })
		if errors.Is(err, ErrMessageTooLarge) != test.refused || (visits == 1) != (test.refused || test.stops) || request.Messages.LargestBytes < valueBytes {
			t.Errorf("%s: %d visits, a message of %d bytes, and error %v", name, visits, request.Messages.LargestBytes, err)
		}
		if visits == 1 && !withdrawn.Load() {
			t.Errorf("%s: the read has returned, and its catch-up may still have a slot", name)
		}
	}
}
