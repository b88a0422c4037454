package catalog

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/backend"
)

func TestAHeartbeatThatEtcdRefusesIsLogged(t *testing.T) {
	refuseBeats := func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		if txn, ok := request.(*etcdserverpb.TxnRequest); ok && len(txn.Success) == 1 && string(txn.Success[0].GetRequestPut().GetKey()) == backend.BeatKey {
			return errors.New("the disk is failing")
		}
		return invoke(ctx, method, request, reply, conn, options...)
	}
	client := must(clientv3.New(clientv3.Config{Endpoints: catalogtest.Etcd(t).Endpoints(), Logger: zap.NewNop(), DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(refuseBeats)}}))
	t.Cleanup(func() { _ = client.Close() })
	var log strings.Builder
	_, err := Open(t.Context(), Config{Etcd: client, Store: catalogtest.NewStore(), Logger: slog.New(slog.NewTextHandler(&log, nil))})
	if err != nil || !strings.Contains(log.String(), "the disk is failing") {
		t.Errorf("it returned %v, and logged %q", err, log.String())
	}
}
