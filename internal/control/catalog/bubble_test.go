package catalog

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"

	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// bubble is a store whose clock is synctest's, with real etcds and running catalogs. Nothing in it is shortened.
type bubble struct {
	t     *testing.T
	store *catalogtest.Store
	pd    *bufconn.Listener
}

func inBubble(t *testing.T, test func(*bubble)) {
	synctest.Test(t, func(t *testing.T) {
		b := &bubble{t: t, store: catalogtest.NewStoreAt(tso.FromTime(time.Now()))}
		catalogtest.Background(t, func(ctx context.Context) error {
			for wait.Sleep(ctx, storeTick) {
				b.store.Advance(storeTick)
			}
			return nil
		})
		b.pd = b.newEtcd()
		test(b)
	})
}

// storeTick is how often PD's clock moves.
const storeTick = 50 * time.Millisecond

func (b *bubble) newEtcd() *bufconn.Listener {
	config := catalogtest.Config(b.t.TempDir())
	config.TickMs, config.ElectionMs = 100, 1000
	server := must(embed.StartEtcd(config))
	catalogtest.AwaitReads(server)
	listener, hangUp := catalogtest.ServeInMemory(server)
	b.t.Cleanup(func() {
		hangUp()
		server.Close()
		time.Sleep(time.Minute) // for etcd's last timers
	})
	return listener
}

// process is one puller's catalog, and its link to every etcd.
type process struct {
	*world
	// delay is how long each call takes. A process that is cut off gets no answer at all.
	delay    atomic.Int64
	isCutOff atomic.Bool
	// calls counts those that it has made, and writes those that were to change a subscription.
	calls, writes atomic.Int64
	// crash ends it with no farewell.
	crash func()
}

// start runs a process whose catalog is in etcd. The chosen one keeps the GC hold.
func (b *bubble) start(etcd *bufconn.Listener, config Config, isChosen bool) *process {
	p := new(process)
	config.Etcd, config.Ledger = p.connect(etcd), p.connect(b.pd)
	config.Store, config.Logger, config.LeaseTerm = b.store, slog.New(slog.DiscardHandler), 5*time.Second
	ctx, cancel := context.WithCancel(b.t.Context())
	p.world = &world{must(Open(ctx, config)), b.t, ctx, b.store, config.Ledger, config.Etcd}
	var running sync.WaitGroup
	running.Go(func() {
		if err := p.Run(ctx); err != nil {
			b.t.Errorf("%s has stopped: %v", config.Self, err)
		}
	})
	running.Go(func() { _ = p.RunUpkeep(ctx, func() bool { return isChosen }) })
	p.crash = sync.OnceFunc(func() {
		p.isCutOff.Store(true)
		cancel()
		running.Wait()
		_, _ = config.Etcd.Close(), config.Ledger.Close()
	})
	b.t.Cleanup(p.crash)
	return p
}

func (p *process) connect(etcd *bufconn.Listener) *clientv3.Client {
	dial := func(ctx context.Context, _ string) (net.Conn, error) { return etcd.DialContext(ctx) }
	return must(clientv3.New(clientv3.Config{Endpoints: []string{"127.0.0.1:0"}, Logger: zap.NewNop(), DialOptions: []grpc.DialOption{
		grpc.WithContextDialer(dial), grpc.WithChainUnaryInterceptor(p.call), grpc.WithChainStreamInterceptor(p.stream),
	}}))
}

// travel lets a message cross the link once.
func (p *process) travel(ctx context.Context) error {
	for arrived := wait.Sleep(ctx, time.Duration(p.delay.Load()/2)); arrived; arrived = wait.Sleep(ctx, storeTick) {
		if !p.isCutOff.Load() {
			return nil
		}
	}
	return status.FromContextError(ctx.Err()).Err()
}

func (p *process) call(
	ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	p.calls.Add(1)
	if txn, isTxn := request.(*etcdserverpb.TxnRequest); isTxn && len(txn.Compare) > 0 && len(txn.Success) == 2 && txn.Success[1].GetRequestPut() != nil {
		p.writes.Add(1)
	}
	if err := p.travel(ctx); err != nil {
		return err
	}
	if err := invoke(ctx, method, request, reply, conn, options...); err != nil {
		return err
	}
	return p.travel(ctx)
}

func (p *process) stream(
	ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	stream, err := open(ctx, desc, conn, method, options...)
	return slowStream{stream, p, ctx}, err
}

type slowStream struct {
	grpc.ClientStream
	over *process
	ctx  context.Context
}

func (s slowStream) SendMsg(message any) error {
	if err := s.over.travel(s.ctx); err != nil {
		return err
	}
	return s.ClientStream.SendMsg(message)
}

// RecvMsg adds no delay, since a backlog of events would not wait for each in turn.
func (s slowStream) RecvMsg(message any) error {
	err := s.ClientStream.RecvMsg(message)
	for err == nil && s.over.isCutOff.Load() {
		if !wait.Sleep(s.ctx, storeTick) {
			return status.Error(codes.Canceled, "cut off")
		}
	}
	return err
}
