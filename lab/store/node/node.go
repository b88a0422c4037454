// Package node is the stand-in for a TiKV node: change feeds, snapshot reads
// and transactions for the shards that it leads.
//
// It keeps no data on disk. Background data is computed as time passes, and
// client data comes from placement over the link. One lock guards all state;
// scans read a snapshot outside it.
package node

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pingcap/kvproto/pkg/cdcpb"
	"github.com/pingcap/kvproto/pkg/diagnosticspb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"github.com/tidwall/btree"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"

	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/store"
	"github.com/fairfeed/fairfeed/lab/store/control"
	"github.com/fairfeed/fairfeed/lab/store/internal/link"
	"github.com/fairfeed/fairfeed/lab/store/internal/listen"
	"github.com/fairfeed/fairfeed/lab/store/internal/mvcc"
	"github.com/fairfeed/fairfeed/lab/store/internal/rpc"
	"github.com/fairfeed/fairfeed/lab/store/internal/topology"
	"github.com/fairfeed/fairfeed/lab/workload"
)

// pingAfter is how long TiKV hears nothing from a client before it pings.
const pingAfter = 10 * time.Second

type node struct {
	scenario *scenario.Scenario
	config   *scenario.Store
	layout   *workload.Layout
	number   topology.Node
	// clusterID is 0 until placement has answered.
	clusterID atomic.Uint64
	// queuedBytes counts the live messages queued on all streams.
	queuedBytes atomic.Int64
	// sent is what feeds have carried to pullers since the last beat.
	sent struct {
		sync.Mutex
		control.Usage
	}
	sharedSpeed *rate.Limiter
	// wantTick asks for a beat ahead of time.
	wantTick chan struct{}

	// mu guards the rest. Release it with unlock, which fills free slots and sends what was queued.
	mu       sync.Mutex
	workload *workload.Workload // nil until placement has answered
	clock    clock
	tick     link.Tick     // the latest
	maxTS    uint64        // the highest of any read that was not stale, whether served or refused
	ticked   chan struct{} // closed and replaced by each tick
	// frontier is the time up to which computed data has been applied.
	frontier uint64
	behind   bool // whether the last step of time began over a second late

	shards btree.Map[workload.Row, *shard]
	byID   map[uint64]*shard
	// successors holds the next leader of shards that keep a peer here.
	successors map[uint64]topology.Node
	// askedFor is the next beat's Asked.
	askedFor []uint64
	// pinned holds the locks whose end the feed does not see: those on raw-looking keys that a shard's first
	// registration found, and those that were rolled back in silence. They last as long as any registration does.
	pinned map[*shard][]storedLock
	tape   tape
	// written holds the shards that own entries of the tape, from 1 up. One that has been dropped leaves nil.
	written []*shard
	data    mvcc.Store
	// frozen is a copy of data that snapshots share until the next update, or nil.
	frozen *mvcc.Store

	// These are scratch.
	planned   []workload.PackedStep
	dueNow    []*shard
	following []int32
	encoder   stepEncoder

	streams  map[*stream]struct{}
	unsealed []*stream
	// unsealedBytes counts the messages that are still being built.
	unsealedBytes int64
	batch         batch
	slots         *slots
	rounds        rounds
	recorder      recorder
	retries       retries
	wakes         wakes

	commands    chan *link.Command // nil while there is no link
	awaiting    map[uint64]chan *link.Command
	lastCommand uint64
}

func newNode(s *scenario.Scenario, number topology.Node) *node {
	n := &node{
		scenario: s, config: &s.Store, layout: workload.NewLayout(s), number: number, sharedSpeed: newSharedSpeed(&s.Store),
		wantTick: make(chan struct{}, 1), ticked: make(chan struct{}), clock: clock{started: time.Now()},
		byID: map[uint64]*shard{}, successors: map[uint64]topology.Node{}, pinned: map[*shard][]storedLock{},
		written: []*shard{nil}, streams: map[*stream]struct{}{}, awaiting: map[uint64]chan *link.Command{},
	}
	n.slots = newSlots(s, &n.recorder)
	return n
}

// Run serves until ctx ends, and then returns nil. It waits for placement for as long as it takes.
func Run(ctx context.Context, config store.Config) error {
	streamTimeout := config.Scenario.Store.StreamTimeout.Duration()
	endpoints, err := listen.Open(config.Endpoints, streamTimeout)
	if err != nil {
		return err
	}
	defer endpoints.Close()
	if config.Scenario.Store.LateSettingsAcks {
		endpoints.DelaySettingsAcks()
	}
	conn, err := rpc.Dial(config.Placement)
	if err != nil {
		return err
	}
	defer conn.Close()

	n := newNode(config.Scenario, topology.Node(config.Node))
	alive, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	if err := n.recorder.open(config.Dir, fail); err != nil {
		return err
	}
	defer n.recorder.kept.close()

	options := append(rpc.ServerOptions(uint32(4*len(config.Endpoints)+n.config.ScanSlotsPerNode)), grpc.WaitForHandlers(true), grpc.ChainUnaryInterceptor(n.withinCluster, sendPagesAsBuilt))
	if streamTimeout > 0 {
		options = append(options, grpc.KeepaliveParams(keepalive.ServerParameters{Time: pingAfter, Timeout: streamTimeout}))
	}
	server := grpc.NewServer(options...)
	cdcpb.RegisterChangeDataServer(server, feeds{n})
	tikvpb.RegisterTikvServer(server, &kv{node: n})
	diagnosticspb.RegisterDiagnosticsServer(server, &diagnostics{cores: n.config.Cores()})
	grpc_health_v1.RegisterHealthServer(server, health.NewServer())

	group, running := errgroup.WithContext(alive)
	hello := &link.Hello{Node: n.number, Incarnation: uint64(time.Now().UnixNano()), Addresses: endpoints.Addresses}
	group.Go(func() error { return endpoints.Serve(running, server, nil) })
	group.Go(func() error { return n.stayLinked(running, conn, hello) })
	group.Go(func() error { return n.keepTime(running) })
	if config.Ready != nil {
		config.Ready(endpoints.Addresses)
	}
	if err := group.Wait(); !errors.Is(err, ctx.Err()) {
		return cmp.Or(context.Cause(alive), err)
	}
	return nil
}

func (n *node) unlock() {
	n.slots.fill()
	for _, st := range n.unsealed {
		st.listed = false
		st.seal()
	}
	clear(n.unsealed)
	n.unsealed = n.unsealed[:0]
	n.mu.Unlock()
}

// sleep reports whether the whole time passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	if ctx.Done() == nil {
		time.Sleep(d)
	} else if d > 0 {
		timer := time.NewTimer(d)
		defer timer.Stop()
		select {
		case <-ctx.Done():
		case <-timer.C:
		}
	}
	return ctx.Err() == nil
}
