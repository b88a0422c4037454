package tikv

import (
	"context"
	"errors"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

var somePage = PageRequest{Route: wholeRoute, Span: span("a", "z"), MaxRows: 1, MaxBytes: 1 << 20}

func TestPagesGiveWayToTheDatabasesOwnReads(t *testing.T) {
	for _, group := range []string{"", "bulk"} {
		asked := make(chan *kvrpcpb.Context, 1)
		store := connect(t, &fakeStore{scan: func(r *kvrpcpb.ScanRequest) *kvrpcpb.ScanResponse {
			asked <- r.Context
			return new(kvrpcpb.ScanResponse)
		}})
		store.config.ResourceGroup = group
		if _, err := store.ReadPage(t.Context(), somePage); err != nil {
			t.Fatal(err)
		}
		got := <-asked
		if got.Priority != kvrpcpb.CommandPri_Low || !got.NotFillCache || got.BusyThresholdMs == 0 ||
			got.RequestSource != "external_fairfeed_background" || got.GetResourceControlContext().GetResourceGroupName() != group {
			t.Errorf("with resource group %q the node was asked %v", group, got)
		}
	}
}

type exhaustedNode struct {
	tikvpb.UnimplementedTikvServer
	message string
}

func (n *exhaustedNode) KvScan(context.Context, *kvrpcpb.ScanRequest) (*kvrpcpb.ScanResponse, error) {
	return nil, status.Error(codes.ResourceExhausted, n.message)
}

func TestAnExhaustedNodeIsBusyAndNoLargePage(t *testing.T) {
	for _, message := range []string{"Buffers full", "Received message larger than max (9 vs. 8)"} {
		node := serve(t, func(server *grpc.Server, _ string) {
			tikvpb.RegisterTikvServer(server, &exhaustedNode{message: message})
		})
		_, err := connect(t, &fakeStore{nodeAddress: node}).ReadPage(t.Context(), somePage)
		var refusal *ShardError
		if !errors.As(err, &refusal) || refusal.Reason != Busy {
			t.Errorf("the refusal %q became: %v", message, err)
		}
	}
}
