// Package catalogtest gives tests an embedded etcd and a fake placement server.
package catalogtest

import (
	"context"
	"net/url"
	"sync"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"
)

// Etcd starts a server with etcd's default limits, which lasts as long as the test.
func Etcd(t testing.TB) *clientv3.Client { return EtcdWithQuota(t, 0) }

// EtcdWithQuota is Etcd with a quota other than the default.
func EtcdWithQuota(t testing.TB, quotaBytes int64) *clientv3.Client {
	t.Helper()
	cfg := embed.NewConfig()
	cfg.QuotaBackendBytes = quotaBytes
	cfg.Dir, cfg.UnsafeNoFsync = t.TempDir(), true
	cfg.TickMs, cfg.ElectionMs = 10, 100
	cfg.ZapLoggerBuilder = embed.NewZapLoggerBuilder(zap.NewNop())
	anyPort := []url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}
	cfg.ListenClientUrls, cfg.ListenPeerUrls = anyPort, anyPort
	cfg.AdvertiseClientUrls, cfg.AdvertisePeerUrls = anyPort, anyPort
	cfg.InitialCluster = cfg.InitialClusterFromName(cfg.Name)
	cfg.EnableGRPCGateway = false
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
