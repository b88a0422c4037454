// Package catalogtest gives tests an embedded etcd and a fake placement server.
package catalogtest

import (
	"context"
	"net/url"
	"sync"
	"testing"
	_ "unsafe" // for go:linkname

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"
)

// Etcd starts a server with etcd's default limits, which lasts as long as the test.
func Etcd(t testing.TB) *clientv3.Client { return EtcdWithQuota(t, 0) }

// EtcdWithQuota is Etcd with a quota other than the default.
func EtcdWithQuota(t testing.TB, quotaBytes int64) *clientv3.Client {
	t.Helper()
	cfg := Config(t.TempDir())
	cfg.QuotaBackendBytes, cfg.ListenClientUrls = quotaBytes, cfg.AdvertiseClientUrls
	server, err := embed.StartEtcd(cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(server.Close)
	AwaitReads(server)
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{server.Clients[0].Addr().String()}, Logger: zap.NewNop()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = client.Close() })
	return client
}

// Config is that of a quick server that listens nowhere.
func Config(dir string) *embed.Config {
	cfg := embed.NewConfig()
	cfg.Dir, cfg.UnsafeNoFsync, cfg.EnableGRPCGateway = dir, true, false
	cfg.TickMs, cfg.ElectionMs = 10, 100
	cfg.ZapLoggerBuilder = embed.NewZapLoggerBuilder(zap.NewNop())
	anyPort := []url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}
	cfg.ListenClientUrls, cfg.ListenPeerUrls, cfg.AdvertiseClientUrls, cfg.AdvertisePeerUrls = nil, nil, anyPort, anyPort
	cfg.InitialCluster = cfg.InitialClusterFromName(cfg.Name)
	return cfg
}

// ServeInMemory serves etcd's API with no network, as a synctest bubble needs.
// hangUp waits for the calls, since a watch that outlasts the server reads its closed database and panics.
func ServeInMemory(server *embed.Etcd) (_ *bufconn.Listener, hangUp func()) {
	listener, api := bufconn.Listen(64<<10), v3rpc.Server(server.Server, nil, nil, grpc.WaitForHandlers(true))
	go api.Serve(listener) //nolint:errcheck // It ends with hangUp.
	return listener, api.Stop
}

// etcd's watches wait on this global channel, which would stop a bubble's clock. It never closes, and neither does nil.
//
//go:linkname neverCloses go.etcd.io/etcd/client/v3.valCtxCh
var neverCloses chan struct{}

func init() { neverCloses = nil }

// AwaitReads returns once a new server has answered a read. Its election can fail one even after it is ready.
func AwaitReads(server *embed.Etcd) {
	<-server.Server.ReadyNotify()
	for {
		if _, err := server.Server.Range(context.Background(), &etcdserverpb.RangeRequest{Key: []byte("any")}); err == nil {
			return
		}
	}
}

// Background calls run until the test ends.
func Background(t testing.TB, run func(context.Context) error) {
	var group sync.WaitGroup
	group.Go(func() {
		if err := run(t.Context()); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(group.Wait)
}
