package editions

import (
	"context"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
)

// Each backup copies the log, whose files are allocated whole.
func init() { wal.SegmentSizeBytes = 1 << 20 }

// etcdServer is a real etcd whose volume can be backed up, restored and lost. Its revisions go back with it.
type etcdServer struct {
	name string
	// scratch holds its volumes and their backups.
	scratch string
	server  atomic.Pointer[embed.Etcd]
}

func newEtcd(name, scratch string) *etcdServer {
	e := &etcdServer{name: name, scratch: scratch}
	e.restore("")
	return e
}

// restore replaces the server by one on a copy of backup, or on an empty volume if that is "". Clients reconnect by themselves.
func (e *etcdServer) restore(backup string) {
	cfg := embed.NewConfig()
	cfg.Dir, cfg.UnsafeNoFsync = copyOf(backup, e.scratch), true
	cfg.TickMs, cfg.ElectionMs = 5, 25
	cfg.ZapLoggerBuilder = embed.NewZapLoggerBuilder(zap.NewNop())
	anyPort := []url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}
	cfg.ListenClientUrls, cfg.ListenPeerUrls = anyPort, nil
	cfg.AdvertiseClientUrls, cfg.AdvertisePeerUrls = anyPort, anyPort
	cfg.InitialCluster, cfg.EnableGRPCGateway = cfg.InitialClusterFromName(cfg.Name), false
	next := must(embed.StartEtcd(cfg))
	<-next.Server.ReadyNotify()
	if former := e.server.Swap(next); former != nil {
		halt(former)
	}
}

// backUp returns a copy of the volume. It takes the log last, which may be ahead of the database but not behind.
func (e *etcdServer) backUp() string {
	server, backup := e.server.Load(), copyOf("", e.scratch)
	must(0, os.MkdirAll(filepath.Join(backup, "member/snap"), 0o700))
	file := must(os.Create(filepath.Join(backup, "member/snap/db")))
	defer file.Close()
	server.Server.KV().Commit()
	database := server.Server.Backend().Snapshot()
	defer database.Close()
	must(database.WriteTo(file))
	log := filepath.Join(server.Config().Dir, "member/wal")
	must(0, os.Mkdir(filepath.Join(backup, "member/wal"), 0o700))
	for _, segment := range must(filepath.Glob(filepath.Join(log, "*.wal"))) {
		must(0, os.WriteFile(filepath.Join(backup, "member/wal", filepath.Base(segment)), must(os.ReadFile(segment)), 0o600))
	}
	return backup
}

func (e *etcdServer) close() { halt(e.server.Load()) }

// halt does not wait for watches to end, as Close by itself would.
func halt(server *embed.Etcd) {
	server.Server.HardStop()
	server.Close()
}

func (e *etcdServer) connect(intercept grpc.UnaryClientInterceptor) *clientv3.Client {
	dial := func(ctx context.Context, _ string) (net.Conn, error) {
		server := e.server.Load()
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", server.Clients[0].Addr().String())
		if err == nil {
			go func() {
				<-server.Server.StoppingNotify()
				conn.Close()
			}()
		}
		return conn, err
	}
	soon := grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: time.Millisecond, MaxDelay: time.Millisecond}, MinConnectTimeout: time.Minute}
	return must(clientv3.New(clientv3.Config{Endpoints: []string{"127.0.0.1:0"}, Logger: zap.NewNop(), DialOptions: []grpc.DialOption{
		grpc.WithContextDialer(dial), grpc.WithConnectParams(soon), grpc.WithChainUnaryInterceptor(intercept),
	}}))
}

// copyOf returns a new directory in scratch with the files of dir, or with none if that is "".
func copyOf(dir, scratch string) string {
	result := must(os.MkdirTemp(scratch, ""))
	if dir != "" {
		must(0, os.CopyFS(result, os.DirFS(dir)))
	}
	return result
}
