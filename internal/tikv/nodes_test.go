package tikv

import (
	"context"
	"io"
	"net"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"golang.org/x/net/http2"
	"google.golang.org/grpc"
)

func TestPagesFollowANodeToItsNewAddress(t *testing.T) {
	fake := &fakeStore{
		nodeAddress: serve(t, func(*grpc.Server, string) {}),
		scan:        func(*kvrpcpb.ScanRequest) *kvrpcpb.ScanResponse { return new(kvrpcpb.ScanResponse) },
	}
	store := connect(t, fake)
	_, err := store.ReadPage(t.Context(), somePage)
	if err == nil {
		t.Fatal("the old address serves pages")
	}
	fake.nodeMoved.Store(true)
	for deadline := time.Now().Add(time.Minute); err != nil; _, err = store.ReadPage(t.Context(), somePage) {
		if time.Sleep(100 * time.Millisecond); time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}

// Hundreds of large pages on the wire would silence the live feeds behind them.
func TestEachConnectionHasASmallWindow(t *testing.T) {
	for name, call := range map[string]func(context.Context, *Store){
		"page":    func(ctx context.Context, s *Store) { _, _ = s.ReadPage(ctx, PageRequest{Route: wholeRoute}) },
		"history": func(ctx context.Context, s *Store) { _ = s.History(ctx, someHistory, nil) },
		"long history": func(ctx context.Context, s *Store) {
			_ = s.History(ctx, HistoryRequest{Route: wholeRoute, Long: true}, nil)
		},
		"feed": func(ctx context.Context, s *Store) {
			if stream, err := s.dialStream(ctx, wholeRoute.Node); err == nil {
				_ = stream.Send(Request{Route: wholeRoute})
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			node, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			defer func() { _ = node.Close() }()
			go call(t.Context(), connect(t, &fakeStore{nodeAddress: node.Addr().String()}))
			want := uint32(1 << 20)
			if name == "history" { // Each slot has a connection.
				want /= 4
			}
			if got := offeredWindow(t, node); got != want {
				t.Errorf("the node may send %d bytes unanswered, want %d", got, want)
			}
		})
	}
}

// offeredWindow accepts a connection, and returns its HTTP/2 window as of its first request.
func offeredWindow(t *testing.T, node net.Listener) uint32 {
	conn, err := node.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = conn.Close() }()
	frames := http2.NewFramer(conn, conn)
	if err = frames.WriteSettings(); err == nil {
		_, err = io.CopyN(io.Discard, conn, int64(len(http2.ClientPreface)))
	}
	window := uint32(1<<16 - 1) // the protocol's default
	for err == nil {
		var frame http2.Frame
		frame, err = frames.ReadFrame()
		switch frame := frame.(type) {
		case *http2.WindowUpdateFrame:
			window += frame.Increment
		case *http2.HeadersFrame:
			return window
		}
	}
	t.Fatal(err)
	return 0
}
