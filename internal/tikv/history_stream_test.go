package tikv

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/cdcpb"
	"github.com/pingcap/kvproto/pkg/errorpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding/gzip"
)

// keepingNode answers each registration with its events, and keeps the registration until that is withdrawn or its stream ends.
type keepingNode struct {
	events   func(*cdcpb.ChangeDataRequest) []*cdcpb.Event
	compress bool

	mu                  sync.Mutex
	streams, registered int
}

func (n *keepingNode) count(counter *int, delta int) int {
	n.mu.Lock()
	defer n.mu.Unlock()
	*counter += delta
	return *counter
}

func (n *keepingNode) feed(stream cdcpb.ChangeData_EventFeedV2Server) error {
	if n.count(&n.streams, 1); n.compress {
		_ = grpc.SetSendCompressor(stream.Context(), gzip.Name)
	}
	own := 0
	defer func() { n.count(&n.registered, -own) }()
	for {
		request, err := stream.Recv()
		if err != nil {
			return nil
		}
		message := errorMessage(&cdcpb.Error{RegionNotFound: new(errorpb.RegionNotFound)})
		if request.GetDeregister() != nil {
			own--
			n.count(&n.registered, -1)
		} else {
			own++
			n.count(&n.registered, 1)
			message.Events = append(n.events(request), rowsMessage(&cdcpb.Event_Row{Type: Initialized}).Events...)
		}
		for _, event := range message.Events {
			if event.RequestId != strayGroup {
				event.RequestId = request.RequestId
			}
		}
		_ = stream.Send(&cdcpb.ChangeDataEvent{ResolvedTs: &cdcpb.ResolvedTs{Regions: []uint64{1}, Ts: 300}})
		_ = stream.Send(message)
	}
}

const strayGroup = 1 << 40

// oneVersion is a change just above the checkpoint, after one of another registration's.
func oneVersion(request *cdcpb.ChangeDataRequest) []*cdcpb.Event {
	stray := rowsMessage(&cdcpb.Event_Row{Type: Committed, Key: []byte("b"), CommitTs: 199}, &cdcpb.Event_Row{Type: Initialized}).Events
	stray[0].RequestId = strayGroup
	return append(stray, rowsMessage(&cdcpb.Event_Row{Type: Committed, Key: []byte("b"), CommitTs: request.CheckpointTs + 1}).Events...)
}

func TestTheReadsOfARunShareAStreamAndLeaveNoRegistration(t *testing.T) {
	node := &keepingNode{events: oneVersion}
	store, request := connect(t, &fakeStore{feed: node.feed}), someHistory
	request.Run = new(HistoryRun)
	var visited []uint64
	for ; request.From < 103; request.From++ {
		if err := store.History(t.Context(), request, func(row *Row) bool { visited = append(visited, row.CommitTS); return true }); err != nil {
			t.Fatal(err)
		}
	}
	if streams := node.count(&node.streams, 0); streams != 1 || !slices.Equal(visited, []uint64{101, 102, 103}) {
		t.Errorf("visited %v on %d streams", visited, streams)
	}
	stream, began := request.Run.stream, time.Now()
	for request.Run.Close(); stream.home.take() == nil; time.Sleep(time.Millisecond) {
		if stream.ctx.Err() == nil {
			continue
		}
		if time.Since(began) < confirmPatience {
			t.Fatal("the stream was closed, and not kept")
		}
		t.Skip("the machine stalled for so long that the stream was rightly closed")
	}
	if node.count(&node.registered, 0) > 0 {
		t.Error("an idle stream has registrations")
	}
}

// A slow machine may take too long to confirm the end of a read, whose stream is then closed.
func TestALaterReadTakesAnIdleStream(t *testing.T) {
	node := &keepingNode{events: oneVersion}
	store := connect(t, &fakeStore{feed: node.feed})
	for reads := 0; reads == node.count(&node.streams, 0); reads++ {
		ctx, cancel := context.WithCancel(t.Context())
		if err := store.History(ctx, someHistory, func(*Row) bool { return true }); err != nil || reads == 1000 {
			t.Fatalf("read %d opened another stream, with error %v", reads, err)
		}
		cancel()
		time.Sleep(10 * time.Millisecond)
	}
}

// A node joins up to 6 MiB of events, such as the locks of a large transaction.
func TestOnlyItsEventsCountAgainstTheLimitOfALargeMessage(t *testing.T) {
	const events, valueBytes = 64, 30 << 10
	for _, compress := range []bool{false, true} {
		node := &keepingNode{compress: compress, events: func(*cdcpb.ChangeDataRequest) (all []*cdcpb.Event) {
			for i := range byte(events) {
				all = append(all, rowsMessage(&cdcpb.Event_Row{Type: Committed, Key: []byte{'b', i}, CommitTs: 150, Value: slices.Repeat([]byte{i}, valueBytes)}).Events...)
			}
			return all
		}}
		request, visits := someHistory, 0
		request.Messages = &MessageLimit{MaxBytes: 2 * valueBytes}
		err := connect(t, &fakeStore{feed: node.feed}).History(t.Context(), request, func(row *Row) bool {
			if slices.Equal(row.Value, slices.Repeat(row.Key[1:], valueBytes)) {
				visits++
			}
			return true
		})
		if err != nil || visits != events {
			t.Errorf("compressed %t: %d rows were whole, with error %v", compress, visits, err)
		}
	}
}

func TestDisconnectEndsAReadOfHistory(t *testing.T) {
	var store *Store
	store = connect(t, &fakeStore{feed: func(stream cdcpb.ChangeData_EventFeedV2Server) error {
		_, err := stream.Recv()
		store.Disconnect(wholeRoute.Node)
		<-stream.Context().Done()
		return err
	}})
	if err := store.History(t.Context(), someHistory, nil); !errors.Is(err, errDisconnected) {
		t.Errorf("it ended with %v", err)
	}
}
