package store_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/tikv/client-go/v2/util/codec"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/lab/proc"
	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/store"
	"github.com/fairfeed/fairfeed/lab/store/control"
	"github.com/fairfeed/fairfeed/lab/store/internal/rpc"
	"github.com/fairfeed/fairfeed/lab/store/node"
	"github.com/fairfeed/fairfeed/lab/store/placement"
	"github.com/fairfeed/fairfeed/lab/workload"
)

const baseScenario = `
seed: 7
duration_s: 600
store:
  nodes: 3
  shards: 24
  data:
    - {range: [0, 24], rows_per_shard: 16, value_bytes: [[40, 0.7], [600, 0.3]]}
  resolved_interval_ms: 20
  scan_slots_per_node: 2
  initial_setup_ms: 1
  catchup_setup_ms: 3
  handoff_ms: 5
  failover_s: 600
  routing_stale_ms: 20
writes:
  - {id: shop, range: [0, 20], changes_per_s: 2000, zipf_s: 0.9, delete_share: 0.1, txn_ms: 20, rollback_share: 0.1}
subscriptions:
  - {id: everything, range: [0, 24]}
pass:
  - {check: safety, basis: promise}
`

// quickFailover is for tests that stop a node. In others, it would depose one that was only short of CPU.
const quickFailover = "store.failover_s=2"

// cluster is a whole store inside the test's process, seen as puller 0 sees it.
type cluster struct {
	t        *testing.T
	ctx      context.Context
	scenario *scenario.Scenario
	truth    *workload.Workload
	control  *control.Client
	pd       pdpb.PDClient
	header   *pdpb.RequestHeader

	placement     store.Config
	stopPlacement func()
	nodeDirs      []string
	stopNode      []func()

	mu    sync.Mutex
	conns map[string]*grpc.ClientConn
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func freePorts() []store.Endpoint {
	return []store.Endpoint{{Listen: proc.NewAddress()}, {Listen: proc.NewAddress()}}
}

// newCluster starts the base scenario with some values overridden.
func newCluster(t *testing.T, sets ...string) *cluster {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	c := &cluster{t: t, ctx: ctx, scenario: must(scenario.Parse([]byte(baseScenario), sets...)), conns: map[string]*grpc.ClientConn{}}
	c.placement = store.Config{Scenario: c.scenario, Dir: t.TempDir(), Endpoints: freePorts()}
	c.startPlacement()
	c.stopNode = make([]func(), c.scenario.Store.Nodes)
	for i := range c.stopNode {
		c.nodeDirs = append(c.nodeDirs, t.TempDir())
		c.startNode(i)
	}
	c.control = must(control.Dial(c.placement.Endpoints[0].Listen))
	t.Cleanup(func() { _ = c.control.Close() })
	c.header = &pdpb.RequestHeader{ClusterId: must(c.control.WaitReady(ctx)).ClusterID}
	c.truth = must(c.control.Workload(ctx, c.scenario))
	c.pd = pdpb.NewPDClient(c.dial(c.placement.Endpoints[1].Listen))
	return c
}

func (c *cluster) launch(run func(context.Context, store.Config) error, config store.Config) (addresses []string, stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	ready, done := make(chan []string, 1), make(chan error, 1)
	config.Ready = func(addresses []string) { ready <- addresses }
	go func() { done <- run(ctx, config) }()
	stop = sync.OnceFunc(func() {
		cancel()
		if err := <-done; err != nil {
			c.t.Error(err)
		}
	})
	select {
	case addresses = <-ready:
		c.t.Cleanup(stop)
	case err := <-done:
		c.t.Fatal(err)
	}
	return addresses, stop
}

func (c *cluster) startPlacement() {
	var addresses []string
	addresses, c.stopPlacement = c.launch(placement.Run, c.placement)
	c.placement.Endpoints = []store.Endpoint{{Listen: addresses[0]}, {Listen: addresses[1]}}
}

func (c *cluster) startNode(i int) {
	_, c.stopNode[i] = c.launch(node.Run, store.Config{Scenario: c.scenario, Node: i, Dir: c.nodeDirs[i], Placement: c.placement.Endpoints[0].Listen, Endpoints: freePorts()})
}

func (c *cluster) dial(address string) *grpc.ClientConn {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.conns[address] == nil {
		conn := must(rpc.Dial(address))
		c.conns[address] = conn
		c.t.Cleanup(func() { _ = conn.Close() })
	}
	return c.conns[address]
}

// until polls a condition. The test's own deadline is the only limit.
func (c *cluster) until(what string, holds func() bool) {
	c.t.Helper()
	for !holds() {
		if c.ctx.Err() != nil {
			c.t.Fatalf("gave up waiting until %s", what)
		}
		time.Sleep(5 * time.Millisecond)
	}
}

func (c *cluster) now() uint64 {
	stream := must(c.pd.Tso(c.ctx))
	defer func() { _ = stream.CloseSend() }()
	_ = stream.Send(&pdpb.TsoRequest{Header: c.header, Count: 1})
	ts := must(stream.Recv()).Timestamp
	return uint64(ts.Physical)<<18 + uint64(ts.Logical)
}

func (c *cluster) start() { c.truth.SetZero(must(c.control.Start(c.ctx))) }

func (c *cluster) change(do string, shards int) {
	must(c.control.Change(c.ctx, control.Change{Do: do, Range: scenario.Range{0, 24}, Shards: shards, Parts: 2}, 0))
}

func (c *cluster) record() control.Record { return must(c.control.Record(c.ctx)) }

func encode(key []byte) []byte { return codec.EncodeBytes(nil, key) }

func (c *cluster) regions(start, end []byte) []*pdpb.Region {
	request := &pdpb.BatchScanRegionsRequest{Header: c.header, Ranges: []*pdpb.KeyRange{{StartKey: start, EndKey: end}}}
	return lookUp(c.ctx, c.pd.BatchScanRegions, request).Regions
}

// lookUp asks again if placement is stopped in the middle of the call.
func lookUp[Q, A any](ctx context.Context, call func(context.Context, Q, ...grpc.CallOption) (A, error), request Q) A {
	for {
		answer, err := call(ctx, request)
		if status.Code(err) != codes.Unavailable {
			return must(answer, err)
		}
	}
}

// regionAt returns the region at a scenario position.
func (c *cluster) regionAt(position float64) *pdpb.Region {
	return c.regions(encode(c.truth.KeyAt(position)), nil)[0]
}

func (c *cluster) leader(r *pdpb.Region) *grpc.ClientConn {
	return c.dial(lookUp(c.ctx, c.pd.GetStore, &pdpb.GetStoreRequest{Header: c.header, StoreId: r.Leader.StoreId}).Store.Address)
}

func (c *cluster) kv(r *pdpb.Region) (tikvpb.TikvClient, *kvrpcpb.Context) {
	return tikvpb.NewTikvClient(c.leader(r)), &kvrpcpb.Context{RegionId: r.Region.Id, RegionEpoch: r.Region.RegionEpoch, Peer: r.Leader}
}

// page reads the whole initial shard at a position.
func (c *cluster) page(ctx context.Context, position float64, ts uint64) (*kvrpcpb.ScanResponse, error) {
	kv, where := c.kv(c.regionAt(position))
	return kv.KvScan(ctx, &kvrpcpb.ScanRequest{Context: where, StartKey: c.truth.KeyAt(position), Limit: 1 << 20, Version: ts})
}
