package editions

import (
	"bytes"
	"context"
	"io/fs"
	"math"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing/fstest"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/test/bufconn"

	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
)

// Each backup copies the log, whose files are allocated whole.
func init() { wal.SegmentSizeBytes = 1 << 20 }

// etcdServer is a real etcd whose volume can be backed up, restored and lost. Its revisions go back with it.
type etcdServer struct {
	name string
	// scratch holds its volumes.
	scratch string
	server  atomic.Pointer[etcdProcess]
}

func newEtcd(name, scratch string) *etcdServer {
	e := &etcdServer{name: name, scratch: scratch}
	e.restore(nil)
	return e
}

// volume is the files of an etcd.
type volume = fstest.MapFS

// blankVolume has no keys, but a Raft snapshot. An etcd that restarts without one can panic, if it compacts its log before its first election.
var blankVolume = sync.OnceValue(func() volume {
	e := &etcdServer{scratch: must(os.MkdirTemp("", "editions"))}
	defer os.RemoveAll(e.scratch)
	server := e.start(volume{}, 1)
	server.hangUp()
	server.Close()
	return readVolume(server.Config().Dir, volume{}, "member/snap/db")
})

func (e *etcdServer) start(files volume, snapshotCount uint64) *etcdProcess {
	cfg := catalogtest.Config(must(os.MkdirTemp(e.scratch, "")))
	cfg.SnapshotCount, cfg.TickMs, cfg.ElectionMs = snapshotCount, 5, 25
	must(0, os.CopyFS(cfg.Dir, files))
	server := &etcdProcess{Etcd: must(embed.StartEtcd(cfg))}
	catalogtest.AwaitReads(server.Etcd)
	server.listener, server.hangUp = catalogtest.ServeInMemory(server.Etcd)
	return server
}

// restore replaces the server by one on a backup, or on a blank volume if that is nil. Clients reconnect by themselves.
func (e *etcdServer) restore(backup volume) {
	if backup == nil {
		backup = blankVolume()
	}
	if former := e.server.Swap(e.start(backup, math.MaxUint32)); former != nil {
		former.halt()
	}
}

// backUp takes the log last, which may be ahead of the database but not behind.
func (e *etcdServer) backUp() volume {
	server := e.server.Load()
	server.Server.KV().Commit()
	database, data := server.Server.Backend().Snapshot(), new(bytes.Buffer)
	defer database.Close()
	must(database.WriteTo(data))
	return readVolume(server.Config().Dir, volume{"member/snap/db": {Data: data.Bytes()}})
}

// readVolume adds Raft's files, and some others, to files.
func readVolume(dir string, files volume, others ...string) volume {
	root := os.DirFS(dir)
	for _, name := range slices.Concat(others, must(fs.Glob(root, "member/snap/*.snap")), must(fs.Glob(root, "member/wal/*.wal"))) {
		files[name] = &fstest.MapFile{Data: must(fs.ReadFile(root, name))}
	}
	return files
}

func (e *etcdServer) close() { e.server.Load().halt() }

// etcdProcess is one start of a server.
type etcdProcess struct {
	*embed.Etcd
	listener *bufconn.Listener
	hangUp   func()
}

// halt hangs up first, since Close waits for watches to end.
func (p *etcdProcess) halt() {
	p.hangUp()
	p.Close()
	os.RemoveAll(p.Config().Dir)
}

func (e *etcdServer) connect(intercept grpc.UnaryClientInterceptor) *clientv3.Client {
	dial := func(ctx context.Context, _ string) (net.Conn, error) {
		return e.server.Load().listener.DialContext(ctx)
	}
	soon := grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: time.Millisecond, MaxDelay: time.Millisecond}, MinConnectTimeout: time.Minute}
	return must(clientv3.New(clientv3.Config{Endpoints: []string{"127.0.0.1:0"}, Logger: zap.NewNop(), DialOptions: []grpc.DialOption{
		grpc.WithContextDialer(dial), grpc.WithConnectParams(soon), grpc.WithChainUnaryInterceptor(intercept),
	}}))
}

// disk is a puller's data directory.
type disk struct{ notes sync.Map }

func (d *disk) Notes(context.Context) (all [][]byte, _ error) {
	for _, note := range d.notes.Range {
		all = append(all, note.([]byte))
	}
	return all, nil
}

func (d *disk) PutNote(_ context.Context, name string, note []byte) error {
	d.notes.Store(name, note)
	return nil
}

func (d *disk) PutTag(ctx context.Context, note []byte) error { return d.PutNote(ctx, "tag", note) }

// copyOf returns an empty disk for nil.
func copyOf(original *disk) *disk {
	copied := new(disk)
	if original != nil {
		for name, note := range original.notes.Range {
			copied.notes.Store(name, note)
		}
	}
	return copied
}
