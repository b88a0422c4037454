package tikv

import (
	"bytes"
	"context"
	"errors"
	"testing"

	"github.com/pingcap/kvproto/pkg/cdcpb"
	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tikv/duplex"
)

func TestReadPage(t *testing.T) {
	row := func(key string) *kvrpcpb.KvPair { return &kvrpcpb.KvPair{Key: []byte(key), Value: []byte("v")} }
	locked := &kvrpcpb.KvPair{Error: &kvrpcpb.KeyError{Locked: &kvrpcpb.LockInfo{Key: []byte("c")}}}
	pairs := func(pairs ...*kvrpcpb.KvPair) *kvrpcpb.ScanResponse { return &kvrpcpb.ScanResponse{Pairs: pairs} }
	for name, test := range map[string]struct {
		response    *kvrpcpb.ScanResponse
		rows, locks int
		end         string
		fails       bool
	}{
		"short":          {response: pairs(row("b")), rows: 1, end: "z"},
		"full":           {response: pairs(row("b"), row("c"), row("d")), rows: 3, end: "d\x00"},
		"locked midway":  {response: pairs(row("b"), locked, row("d")), rows: 1, locks: 1, end: "b\x00"},
		"locked first":   {response: pairs(locked), locks: 1, end: "a"},
		"lock in memory": {response: &kvrpcpb.ScanResponse{Error: locked.Error, Pairs: []*kvrpcpb.KvPair{locked}}, locks: 1, end: "a"},
		"aborted":        {response: &kvrpcpb.ScanResponse{Error: &kvrpcpb.KeyError{Abort: "no"}}, fails: true},
		"stale route":    {response: &kvrpcpb.ScanResponse{RegionError: &errorpb.Error{EpochNotMatch: new(errorpb.EpochNotMatch)}}, fails: true},
	} {
		t.Run(name, func(t *testing.T) {
			store := connect(t, &fakeStore{scan: func(r *kvrpcpb.ScanRequest) *kvrpcpb.ScanResponse {
				if string(r.StartKey) != "a" || string(r.EndKey) != "z" || r.Version != 100 || r.Limit != 3 || r.Context.Peer.Id != wholeRoute.Peer {
					t.Errorf("the node was asked %v", r)
				}
				return test.response
			}})
			answers := 0
			request := PageRequest{Route: wholeRoute, Span: span("a", "z"), TS: 100, MaxRows: 3, MaxBytes: 1 << 10, Answering: func() { answers++ }}
			page, err := store.ReadPage(t.Context(), request)
			if (err != nil) != test.fails || answers != 1 || page.Rows != test.rows || len(page.Locks) != test.locks || page.End != test.end {
				t.Fatalf("got %+v and error %v", page, err)
			}
		})
	}
}

func TestPageBeyondItsMemoryIsNotRead(t *testing.T) {
	store := connect(t, &fakeStore{scan: func(*kvrpcpb.ScanRequest) *kvrpcpb.ScanResponse {
		return &kvrpcpb.ScanResponse{Pairs: []*kvrpcpb.KvPair{{Key: []byte("b"), Value: make([]byte, 2<<10)}}}
	}})
	_, err := store.ReadPage(t.Context(), PageRequest{Route: wholeRoute, Span: span("a", "z"), MaxRows: 1, MaxBytes: 1 << 10})
	if large, ok := errors.AsType[*PageTooLargeError](err); !ok || large.Bytes/1024 != 2 {
		t.Fatalf("got error %v", err)
	}
}

func TestAPageThatTheNodeIsServingOutlastsADisconnect(t *testing.T) {
	stores := make(chan *Store, 1)
	store := connect(t, &fakeStore{scan: func(*kvrpcpb.ScanRequest) *kvrpcpb.ScanResponse {
		(<-stores).Disconnect(wholeRoute.Node)
		return &kvrpcpb.ScanResponse{Pairs: []*kvrpcpb.KvPair{{Key: []byte("b")}}}
	}})
	stores <- store
	page, err := store.ReadPage(t.Context(), PageRequest{Route: wholeRoute, Span: span("a", "z"), MaxRows: 2, MaxBytes: 1 << 10})
	if err != nil || page.Rows != 1 {
		t.Fatalf("got %+v and error %v", page, err)
	}
}

func TestCompressedPageBeyondItsMemoryIsTooLargeAndNotBusy(t *testing.T) {
	store := connect(t, &fakeStore{compresses: true, scan: func(*kvrpcpb.ScanRequest) *kvrpcpb.ScanResponse {
		return &kvrpcpb.ScanResponse{Pairs: []*kvrpcpb.KvPair{{Key: []byte("b"), Value: make([]byte, 20<<10)}}}
	}})
	request := PageRequest{Route: wholeRoute, Span: span("a", "z"), MaxRows: 1, MaxBytes: 1 << 10}
	for range 10 {
		page, err := store.ReadPage(t.Context(), request)
		if page.Rows == 1 {
			return
		}
		large, ok := errors.AsType[*PageTooLargeError](err)
		if !ok {
			t.Fatalf("with room for %d bytes, the error is %v", request.MaxBytes, err)
		}
		request.MaxBytes = large.Bytes
	}
	t.Fatal("the sizes that the errors give never fit the page")
}

func TestPageNeverEndsPastItsShardsBoundary(t *testing.T) {
	odd := region(1, "", "m")
	odd.EndKey = odd.EndKey[:len(odd.EndKey)-1]
	store := connect(t, &fakeStore{scan: func(r *kvrpcpb.ScanRequest) *kvrpcpb.ScanResponse {
		if len(r.EndKey) > 0 && bytes.Compare(encodeKey(string(r.EndKey)), odd.EndKey) > 0 {
			return &kvrpcpb.ScanResponse{Error: &kvrpcpb.KeyError{Abort: "InvalidReqRange"}}
		}
		if len(r.EndKey) == 0 && string(r.StartKey) != "c" {
			t.Errorf("a page from %q that ends within its shard has no end", r.StartKey)
		}
		return new(kvrpcpb.ScanResponse)
	}})
	for _, wanted := range []keys.Range{span("a", "c"), span("c", "m")} {
		page, err := store.ReadPage(t.Context(), PageRequest{Route: newRoute(odd, odd.Peers[0]), Span: wanted, MaxRows: 2, MaxBytes: 1 << 10})
		if err != nil || page.End != wanted.End {
			t.Errorf("a page of %v ends at %q, with error %v", wanted, page.End, err)
		}
	}
}

func TestALargePageOrMessageOfHistoryWaitsForASweep(t *testing.T) {
	value := make([]byte, 1<<20)
	store := connect(t, &fakeStore{
		scan: func(*kvrpcpb.ScanRequest) *kvrpcpb.ScanResponse {
			return &kvrpcpb.ScanResponse{Pairs: []*kvrpcpb.KvPair{{Key: []byte("b"), Value: value}}}
		},
		feed: func(stream cdcpb.ChangeData_EventFeedV2Server) error {
			request, err := stream.Recv()
			message := rowsMessage(&cdcpb.Event_Row{Type: Committed, Key: []byte("order/1"), CommitTs: 120, Value: value}, &cdcpb.Event_Row{Type: Initialized})
			message.Events[0].RequestId = request.GetRequestId()
			_ = stream.Send(message)
			<-stream.Context().Done()
			return err
		},
	})
	sweeps := 0
	store.config.Room = duplex.NewRoom(int64(len(value)), func(context.Context, int64) { sweeps++ })
	_, err := store.ReadPage(t.Context(), PageRequest{Route: wholeRoute, Span: span("a", "z"), MaxRows: 1, MaxBytes: 2 * len(value)})
	if err := errors.Join(err, store.History(t.Context(), someHistory, func(*Row) bool { return true })); err != nil || sweeps != 2 {
		t.Errorf("%d sweeps, and error %v", sweeps, err)
	}
}
