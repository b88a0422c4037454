package server

import (
	"context"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/stats"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/front/security"
)

// answerEncoding notes how the last answer was compressed.
type answerEncoding struct{ atomic.Value }

func (*answerEncoding) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context   { return ctx }
func (*answerEncoding) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context { return ctx }
func (*answerEncoding) HandleConn(context.Context, stats.ConnStats)                       {}

func (e *answerEncoding) HandleRPC(_ context.Context, event stats.RPCStats) {
	if header, ok := event.(*stats.InHeader); ok {
		e.Store(header.Compression)
	}
}

func TestOnlyAStreamThatAsksIsCompressed(t *testing.T) {
	f := start(t, newConfig(t, security.Files{}))
	for _, asked := range []string{"gzip", ""} {
		var encoding answerEncoding
		conn := f.dialWith(grpc.WithStatsHandler(&encoding))
		stream, err := fairfeedv1.NewFairfeedClient(conn).Subscribe(t.Context(), &fairfeedv1.SubscribeRequest{Name: "orders"}, grpc.UseCompressor(asked))
		check(t, err)
		event, err := stream.Recv()
		check(t, err)
		if got := encoding.Load(); got != asked || len(event.GetChanges().GetChanges()) != 1 {
			t.Errorf("a stream that asked for %q got %v in %q", asked, event, got)
		}
	}
}
