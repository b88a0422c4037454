package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/health"
	"github.com/fairfeed/fairfeed/internal/base/peers"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/control/census/censustest"
	"github.com/fairfeed/fairfeed/internal/model/capacity"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

const shardCount = 2400

func shardKey(shard int) string {
	if shard == 0 {
		return ""
	}
	return fmt.Sprintf("k%05d", shard)
}

// fixture is an etcd, a store and the pullers that tests start.
type fixture struct {
	t      *testing.T
	timing timing
	// resource names what a puller's capacity is of.
	resource capacity.Kind
	etcd     *clientv3.Client
	addr     string // etcd's
	pool     *peers.Pool

	listedHot  []tikv.HotShard
	shards     atomic.Int64
	storeCalls atomic.Int64
	storeDown  atomic.Bool
	idle       atomic.Bool  // whether there is no subscription
	hotShards  atomic.Int64 // the shards before this one are busy
	saturated  atomic.Bool  // what all heartbeats say
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	cfg := embed.NewConfig()
	anyPort := []url.URL{{Scheme: "http", Host: "127.0.0.1:0"}}
	cfg.ListenClientUrls, cfg.ListenPeerUrls = anyPort, anyPort
	cfg.Dir, cfg.UnsafeNoFsync, cfg.EnableGRPCGateway = t.TempDir(), true, false
	cfg.TickMs, cfg.ElectionMs = 20, 200
	cfg.ZapLoggerBuilder = embed.NewZapLoggerBuilder(zap.NewNop())
	server := must(embed.StartEtcd(cfg))
	t.Cleanup(server.Close)
	<-server.Server.ReadyNotify()

	f := &fixture{t: t, timing: defaultTiming, addr: server.Clients[0].Addr().String(), pool: peers.New()}
	f.timing.tick, f.timing.settle, f.timing.regroup = 10*time.Millisecond, 20*time.Millisecond, time.Nanosecond
	f.timing.peerCall, f.timing.loadCheck = 10*time.Second, time.Hour
	f.etcd = f.dial()
	f.shards.Store(shardCount)
	t.Cleanup(f.pool.Close)
	return f
}

// newLoadFixture returns one whose coordinator checks the load at every pass.
func newLoadFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.timing.loadCheck = time.Nanosecond
	return f
}

func (f *fixture) dial(options ...grpc.DialOption) *clientv3.Client {
	client := must(clientv3.New(clientv3.Config{Endpoints: []string{f.addr}, Logger: zap.NewNop(), DialOptions: options}))
	f.t.Cleanup(func() { _ = client.Close() })
	return client
}

// placement fails every tenth call, as a struggling placement server would.
func (f *fixture) placement() censustest.Store {
	return censustest.Store{Shards: int(f.shards.Load()), Nodes: 1, Start: shardKey, Fail: func(context.Context) error {
		if f.storeDown.Load() || f.storeCalls.Add(1)%10 == 0 {
			return errors.New("placement is down")
		}
		return nil
	}}
}

func (f *fixture) Lookup(ctx context.Context, set keys.Set, limit int) ([]tikv.Route, keys.Set, error) {
	return f.placement().Lookup(ctx, set, min(limit, 1000))
}

func (f *fixture) Count(ctx context.Context, span keys.Range) (uint64, error) {
	return f.placement().Count(ctx, span)
}

func (*fixture) Size(context.Context, keys.Range) (tikv.Size, error) { return tikv.Size{}, nil }

// puller is a real member with a fake data path.
type puller struct {
	*Member
	peerv1.UnimplementedPeerServer
	pullerv1.UnimplementedPullerServer
	f    *fixture
	addr string
	zone string
	stop func()

	filling, lagging, scanning atomic.Bool
	// unregistered is how many shards of each slice it has yet to register. Each Inspect registers one.
	unregistered atomic.Int64
	// capacity, unless 0, is how many shards it can own. Past that it is over capacity, and never fills.
	capacity            atomic.Int64
	inspections, gauged atomic.Int64 // calls of Inspect and Load

	link struct {
		sync.Mutex
		cut   bool
		conns []net.Conn
	}
}

// start runs a puller on a free port.
func (f *fixture) start(prepare ...func(*puller)) *puller {
	return f.startOn(testtool.Listen(f.t), prepare...)
}

func (f *fixture) startAt(addr string) *puller { return f.startOn(must(net.Listen("tcp", addr))) }

func (f *fixture) startOn(listener net.Listener, prepare ...func(*puller)) *puller {
	p := &puller{f: f, addr: listener.Addr().String()}
	for _, do := range prepare {
		do(p)
	}
	cfg := f.config(p.addr)
	cfg.Etcd, cfg.Zone = f.dial(grpc.WithContextDialer(p.dialEtcd)), p.zone
	p.Member = must(Join(f.t.Context(), cfg))

	server := grpc.NewServer()
	peerv1.RegisterPeerServer(server, p)
	pullerv1.RegisterPullerServer(server, p)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { _ = server.Serve(listener) })
	running.Go(func() { _ = p.Run(ctx) })
	p.stop = func() { server.Stop(); cancel(); running.Wait() }
	f.t.Cleanup(p.stop)
	return p
}

func (f *fixture) config(self string) Config {
	hot := func(context.Context, int) ([]tikv.HotShard, error) { return f.listedHot, nil }
	beat := func(string) health.Health { return health.Health{Saturated: f.saturated.Load()} }
	return Config{Health: beat, HotShards: hot, Etcd: f.etcd, Self: self, Version: "test", Store: f, Peers: f.pool, Logger: slog.New(slog.DiscardHandler), timing: f.timing}
}

// startSettled starts n pullers, and a subscription once they have settled.
func (f *fixture) startSettled(n int) []*puller {
	f.idle.Store(true)
	defer f.idle.Store(false)
	var all []*puller
	for range n {
		all = append(all, f.start())
	}
	f.settled(all...)
	return all
}

func (p *puller) dialEtcd(_ context.Context, addr string) (net.Conn, error) {
	p.link.Lock()
	defer p.link.Unlock()
	if p.link.cut {
		return nil, errors.New("cut off")
	}
	conn, err := net.Dial("tcp", addr)
	if err == nil {
		p.link.conns = append(p.link.conns, conn)
	}
	return conn, err
}

func (p *puller) cutFromEtcd(cut bool) {
	p.link.Lock()
	defer p.link.Unlock()
	p.link.cut = cut
	for _, conn := range p.link.conns {
		_ = conn.Close()
	}
}

// kill stops p without giving back its lease.
func (p *puller) kill() {
	_ = p.cfg.Etcd.Close()
	p.stop()
}

func (p *puller) GetLayout(context.Context, *pullerv1.GetLayoutRequest) (*pullerv1.Layout, error) {
	return p.View().Layout, nil
}

func (p *puller) Inspect(context.Context, *peerv1.InspectRequest) (*peerv1.InspectResponse, error) {
	p.inspections.Add(1)
	status := &fairfeedv1.PullerStatus{Shards: &fairfeedv1.ShardCounts{Total: 1000, Live: 998}, ResolvedTs: tso.FromTime(time.Unix(1000, 0))}
	status.ChangesPerSecond = 1000 * float64(p.owns(int(p.f.hotShards.Load())))
	link := &fairfeedv1.Headroom_Resource{Name: string(cmp.Or(p.f.resource, capacity.CPU)), LiveUse: float64(p.owns(shardCount)), Limit: float64(p.capacity.Load())}
	link.Scarce = p.scanning.Load()
	link.OverCapacity = link.Limit > 0 && link.LiveUse > link.Limit
	status.Headroom = &fairfeedv1.Headroom{Resources: []*fairfeedv1.Headroom_Resource{link}}
	resolved := status.ResolvedTs
	switch left := p.unregistered.Add(-1); {
	case left > 0:
		status.Shards.Live, resolved = 998-uint64(left), 0
	case p.f.idle.Load():
		status = nil
	case p.filling.Load() || link.OverCapacity:
		status.Shards.Live, resolved = 500, 0
	case p.lagging.Load():
		resolved = tso.Add(resolved, -time.Minute)
	}
	// Like a real puller, it follows only the slices that it owns or is about to.
	response, view := &peerv1.InspectResponse{Puller: status}, p.View()
	for _, r := range view.Owned(p.addr).Union(view.Awaited(p.addr)) {
		response.Slices = append(response.Slices, &peerv1.Resolved{Slice: r.Proto(), Ts: resolved, Shards: status.GetShards()})
	}
	return response, nil
}

func (p *puller) Load(context.Context, *peerv1.LoadRequest) (*peerv1.LoadResponse, error) {
	p.gauged.Add(1)
	response, owned := &peerv1.LoadResponse{}, p.View().Owned(p.addr)
	for shard := range shardCount {
		if owned.Contains(shardKey(shard)) {
			sample := &peerv1.LoadSample{Start: []byte(shardKey(shard)), Shards: 1}
			if shard < int(p.f.hotShards.Load()) {
				sample.ChangesPerSecond = 1000
			}
			response.Samples = append(response.Samples, sample)
		}
	}
	return response, nil
}

// owns counts p's shards among the first few.
func (p *puller) owns(first int) int {
	owned, count := p.View().Owned(p.addr), 0
	for shard := range first {
		if owned.Contains(shardKey(shard)) {
			count++
		}
	}
	return count
}

func (f *fixture) await(what string, done func() bool) {
	f.t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			f.t.Fatalf("still waiting until %s", what)
		}
	}
}

// awaitMore waits until a count of calls has risen by enough for any decision.
func (f *fixture) awaitMore(calls *atomic.Int64) {
	f.t.Helper()
	target := calls.Load() + 10
	f.await("the coordinator has asked again", func() bool { return calls.Load() >= target })
}

// settled waits until exactly these pullers are members, all see one layout,
// and it is a plan for just them. It returns that state.
func (f *fixture) settled(all ...*puller) state {
	f.t.Helper()
	var first *snapshot
	f.await("the cluster has settled", func() bool {
		first = all[0].snapshot()
		return len(first.state.seats) == len(all) && first.state.live.Equal(first.state.plan) &&
			!slices.ContainsFunc(all, func(p *puller) bool {
				s := p.snapshot()
				return s.layoutRevision != first.layoutRevision || s.selfRevision == 0 ||
					len(s.view.Members) != len(all) || !slices.Contains(s.state.seats, p.addr)
			})
	})
	return first.state
}

func (f *fixture) checkEven(all ...*puller) {
	f.t.Helper()
	for _, p := range all {
		if share := float64(p.owns(shardCount)*len(all)) / shardCount; share < 0.84 || share > 1.1 {
			f.t.Errorf("%s owns %.2f of its share", p.addr, share)
		}
	}
}
