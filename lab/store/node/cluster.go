package node

import (
	"context"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// checkCluster refuses a request that names another cluster. As in TiKV, one that names none is served.
func (n *node) checkCluster(request any) error {
	r, ok := request.(interface{ GetContext() *kvrpcpb.Context })
	if !ok {
		return nil
	}
	// A node that has yet to hear from placement has no id, and nothing to serve.
	if named, own := r.GetContext().GetClusterId(), n.clusterID.Load(); named != 0 && own != 0 && named != own {
		return status.Error(codes.InvalidArgument, "the cluster id of the request does not match the TiKV cluster")
	}
	return nil
}

func (n *node) withinCluster(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	if err := n.checkCluster(request); err != nil {
		return nil, err
	}
	return handle(ctx, request)
}

func (k *kv) GetHealthFeedback(context.Context, *kvrpcpb.GetHealthFeedbackRequest) (*kvrpcpb.GetHealthFeedbackResponse, error) {
	return &kvrpcpb.GetHealthFeedbackResponse{HealthFeedback: &kvrpcpb.HealthFeedback{StoreId: k.number.StoreID(), SlowScore: 1}}, nil
}
