package editions

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/capture/feed"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
	"github.com/fairfeed/fairfeed/internal/control/census/censustest"
	"github.com/fairfeed/fairfeed/internal/control/cluster"
	"github.com/fairfeed/fairfeed/internal/deliver/leg"
	"github.com/fairfeed/fairfeed/internal/deliver/start"
	"github.com/fairfeed/fairfeed/internal/front/admin"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// puller is one process: the real catalog, administration and opening of streams.
type puller struct {
	catalog *catalog.Catalog
	admin   *admin.Service
	opener  *leg.Service

	etcd, pd *clientv3.Client
	clock    *catalogtest.Store
	// beatTS is the store's time at its last heartbeat.
	beatTS uint64
	// life ends when it is killed, or exits.
	life      context.Context
	end       context.CancelCauseFunc
	askToStop func()
	running   sync.WaitGroup
}

// leaseGrace is how long a puller serves without a heartbeat. The product counts that in real time, and the model by the store's clock.
const leaseGrace = 68 * time.Second

func startPuller(h *history, m *machine, pd *etcdServer, shards int) (*puller, error) {
	p, quiet := &puller{clock: h.clock, beatTS: h.tick()}, slog.New(slog.DiscardHandler)
	p.life, p.end = context.WithCancelCause(h.ctx)
	p.etcd, p.pd = m.cluster.connect(p.intercept), pd.connect(p.intercept)
	h.clock.TimeLeases(p.pd)
	store := &placement{h.clock, shardMap{Shards: shards, Nodes: 1, RowsPerShard: 1, Start: func(i int) string { return key(i).String() }}}
	var err error
	p.catalog, err = catalog.Open(p.life, catalog.Config{Etcd: p.etcd, Ledger: p.pd, Store: store, Witness: m.dataDir, Self: m.name, Logger: quiet})
	if err != nil {
		p.kill()
		return nil, err
	}
	run, askToStop := context.WithCancel(p.life)
	p.askToStop = askToStop
	p.running.Go(func() { p.end(p.catalog.Run(run)) })
	idle, layout := feed.New(feed.Config{}), func() *pullerv1.Layout { return nil }
	p.opener = leg.NewService(leg.Config{Catalog: p.catalog, Feed: idle, Starts: start.New(idle, p.catalog, layout), Layout: layout})
	p.admin = admin.New(admin.Config{
		Catalog: p.catalog, Store: store, Member: noPeers{}, Sinks: anySink{}, ScanCap: 1, Logger: quiet,
		AwaitHeard: func(context.Context, *catalog.Subscription) error { return nil },
	})
	return p, nil
}

// kill lets no further call through.
func (p *puller) kill() {
	p.end(nil)
	p.etcd.Close()
	p.pd.Close()
}

// stop lets it say goodbye.
func (p *puller) stop() {
	p.askToStop()
	p.running.Wait()
}

// keepUp lets the puller do what it does every few seconds.
func (p *puller) keepUp() error {
	now := p.clock.Advance(0)
	err := cmp.Or(p.catalog.Sync(p.life), p.catalog.Owner.Heartbeat(p.life))
	if err == nil {
		p.beatTS = now
	}
	return err
}

// reconnect returns once a server that was replaced answers.
func (p *puller) reconnect() {
	for _, client := range []*clientv3.Client{p.etcd, p.pd} {
		_, _ = client.Get(p.life, "/") // A read is retried.
	}
}

// leases reports whether a stream may get rows now.
func (p *puller) leases(s *stream) (*catalog.Subscription, error) {
	if tso.Sub(p.clock.Advance(0), p.beatTS) > leaseGrace {
		if err := p.keepUp(); err != nil {
			return nil, err
		}
	}
	if _, err := p.catalog.Refresh(p.life, s.sub.Name); err != nil {
		return nil, err
	}
	if err := p.catalog.Owner.CheckListed(); err != nil {
		return nil, err
	}
	return p.catalog.Identify(p.life, s.plan.Reader)
}

// trap halts a request just before or after one of its writes to an etcd. It travels in the request's context.
type trap struct {
	left             atomic.Int32
	reached, release chan struct{}
}

type trapKey struct{}

// latencyKey gives each call up to so long. No time passes in a bubble otherwise, so no timer would fire within a request.
type latencyKey struct{}

func (t *trap) pass() {
	if t.left.Add(-1) == 0 {
		close(t.reached)
		<-t.release
	}
}

func (p *puller) intercept(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	if t, isSet := ctx.Value(trapKey{}).(*trap); isSet && writes(request) {
		t.pass()
		defer t.pass()
	}
	if latency, isSet := ctx.Value(latencyKey{}).(time.Duration); isSet {
		time.Sleep(rand.N(latency))
	}
	if err := p.life.Err(); err != nil {
		return err
	}
	return invoke(context.WithoutCancel(ctx), method, request, reply, conn, options...) // No call times out on a busy machine.
}

func writes(request any) bool {
	switch request := request.(type) {
	case *etcdserverpb.PutRequest, *etcdserverpb.DeleteRangeRequest:
		return true
	case *etcdserverpb.TxnRequest:
		return slices.ContainsFunc(request.Success, func(op *etcdserverpb.RequestOp) bool { return op.GetRequestRange() == nil })
	}
	return false
}

type shardMap = censustest.Store

// placement is all of PD but its etcd.
type placement struct {
	*catalogtest.Store
	shardMap
}

func (*placement) CheckKeys(context.Context, keys.Set) error  { return nil }
func (*placement) Nodes(context.Context) ([]tikv.Node, error) { return nil, nil }

type noPeers struct{}

func (noPeers) View() *cluster.View { return &cluster.View{Layout: new(pullerv1.Layout)} }

// anySink finds every destination in order, and calls it by its URI.
type anySink struct{ admin.Sinks }

func (anySink) Validate(string) error                                  { return nil }
func (anySink) CheckClear(context.Context, string) error               { return nil }
func (anySink) CheckRoom(context.Context, *catalog.Subscription) error { return nil }
func (anySink) OwnParts(string) int                                    { return 0 }
func (anySink) WithOwnParts(uri string, _ int) string                  { return uri }
func (anySink) PartsWithoutRoom(string) int                            { return 0 }
func (anySink) WhyWaiting(*catalog.Subscription, int) string           { return "" }
func (anySink) FlushInterval(string) time.Duration                     { return 0 }

func (anySink) Check(_ context.Context, spec *fairfeedv1.SubscriptionSpec, _ uint64) (*peerv1.CheckSinkResponse, error) {
	return &peerv1.CheckSinkResponse{Place: identityOf(spec.Sink)}, nil
}

func (anySink) Status(sub *catalog.Subscription) []*fairfeedv1.SinkStatus {
	return slices.Repeat([]*fairfeedv1.SinkStatus{{}}, len(sub.Parts))
}

func (*placement) HotShards(context.Context, int) ([]tikv.HotShard, error) { return nil, nil }
