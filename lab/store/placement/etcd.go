package placement

import (
	"context"
	"net/url"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"github.com/fairfeed/fairfeed/lab/store/internal/listen"
	"github.com/fairfeed/fairfeed/lab/store/internal/rpc"
)

// startEtcd returns a gRPC server with etcd's services, for PD's to join.
// etcd opens no port itself, so cutting off an endpoint cuts off both.
func startEtcd(ctx context.Context, dir string, endpoints *listen.Endpoints) (_ *grpc.Server, stop func(), _ error) {
	config := embed.NewConfig()
	config.Dir = dir
	config.ListenClientUrls, config.ListenPeerUrls = nil, nil
	config.AdvertiseClientUrls = []url.URL{{Scheme: "http", Host: endpoints.Addresses[0]}}
	config.ZapLoggerBuilder = embed.NewZapLoggerBuilder(zap.NewNop())
	// A lone member need not wait long to elect itself.
	config.TickMs, config.ElectionMs = 50, 500
	config.AutoCompactionMode, config.AutoCompactionRetention = embed.CompactorModePeriodic, "1m"
	config.QuotaBackendBytes = 8 << 30 // PD's
	etcd, err := embed.StartEtcd(config)
	if err != nil {
		return nil, nil, err
	}
	select {
	case <-etcd.Server.ReadyNotify():
	case <-ctx.Done():
	}

	// A client that refreshes its endpoints must stay on its own.
	keepEndpoint := func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		reply, err := handle(ctx, request)
		if list, ok := reply.(*etcdserverpb.MemberListResponse); ok && err == nil {
			for _, m := range list.Members {
				m.ClientURLs = clientURLs(ctx, endpoints)
			}
		}
		return reply, err
	}
	return v3rpc.Server(etcd.Server, nil, keepEndpoint, append(rpc.ServerOptions(), grpc.WaitForHandlers(true))...), etcd.Close, nil
}

func clientURLs(ctx context.Context, endpoints *listen.Endpoints) []string {
	return []string{"http://" + endpoints.Addresses[listen.Index(ctx)]}
}
