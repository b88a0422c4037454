package tikv

import (
	"bytes"
	"cmp"
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/cdcpb"
	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/meta_storagepb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/health"
	healthv1 "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

const fakeClusterID = 7

var fakeHeader = &pdpb.ResponseHeader{ClusterId: fakeClusterID}

// fakeStore is a placement server and storage node 1 on one port. Tests fill in what they need.
type fakeStore struct {
	pdpb.UnimplementedPDServer
	tikvpb.UnimplementedTikvServer
	cdcpb.UnimplementedChangeDataServer
	meta_storagepb.UnimplementedMetaStorageServer

	address string
	// nodeAddress, if set, is where the node is said to be instead.
	nodeAddress        string
	regions            []*metapb.Region
	safepoint          *pdpb.GetGCSafePointResponse
	etcd               fakeEtcd
	scan               func(*kvrpcpb.ScanRequest) *kvrpcpb.ScanResponse
	get                func(*kvrpcpb.BatchGetRequest) *kvrpcpb.BatchGetResponse
	compresses, secure bool
	// nodeMoved ends nodeAddress.
	nodeMoved atomic.Bool
	// release, if set, is the node's.
	release atomic.Pointer[string]
	// unknown, if set, serves the calls that kvproto lacks.
	unknown grpc.StreamHandler
	// failsOnce makes the node fail the next question about a transaction.
	failsOnce atomic.Bool
	feed      func(cdcpb.ChangeData_EventFeedV2Server) error
	// locks belong to dead transactions, except that of aliveTS.
	locks   []*kvrpcpb.LockInfo
	aliveTS uint64
	// refusal, if set, answers each scan for locks and each question about a transaction.
	refusal *kvrpcpb.KeyError
	// writingTS, unless 0, is the start of a one-phase commit that is in flight.
	writingTS uint64
	// splitInto is what the one shard has become, which only the node knows.
	splitInto []*metapb.Region
	// raw is what raw reads see, by column family and key.
	raw map[[2]string]string

	mu         sync.Mutex
	clock      int64
	judgedAt   uint64
	judgements int
	rolledBack []uint64
	resolvedIn []uint64
}

func connect(t testing.TB, fake *fakeStore) *Store {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	fake.address = listener.Addr().String()
	config, credentials := Config{PD: []string{fake.address}}, insecure.NewCredentials()
	if fake.secure {
		config.TLS, credentials = selfSigned(t)
	}
	anyPings := keepalive.EnforcementPolicy{MinTime: time.Nanosecond, PermitWithoutStream: true}
	options := []grpc.ServerOption{grpc.Creds(credentials), grpc.KeepaliveEnforcementPolicy(anyPings)}
	if fake.unknown != nil {
		options = append(options, grpc.UnknownServiceHandler(fake.unknown))
	}
	server := grpc.NewServer(options...)
	healthv1.RegisterHealthServer(server, health.NewServer())
	pdpb.RegisterPDServer(server, fake)
	etcdserverpb.RegisterKVServer(server, &fake.etcd)
	tikvpb.RegisterTikvServer(server, fake)
	cdcpb.RegisterChangeDataServer(server, fake)
	meta_storagepb.RegisterMetaStorageServer(server, fake)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)

	store, err := Connect(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(store.Close)
	return store
}

func span(start, end string) keys.Range { return keys.NewRange([]byte(start), []byte(end)) }

// region has peer 100*id+n on node n.
func region(id uint64, start, end string) *metapb.Region {
	r := &metapb.Region{Id: id, RegionEpoch: &metapb.RegionEpoch{Version: 3, ConfVer: 4}}
	for node := uint64(1); node <= 3; node++ {
		r.Peers = append(r.Peers, &metapb.Peer{Id: 100*id + node, StoreId: node})
	}
	if start != "" {
		r.StartKey = encodeKey(start)
	}
	if end != "" {
		r.EndKey = encodeKey(end)
	}
	return r
}

// wholeRoute is the route of region(1, "", "").
var wholeRoute = Route{Range: keys.Everything, Shard: 1, Version: 3, ConfVersion: 4, Node: 1, Peer: 101}

func (f *fakeStore) GetMembers(context.Context, *pdpb.GetMembersRequest) (*pdpb.GetMembersResponse, error) {
	scheme := "http://"
	if f.secure {
		scheme = "https://"
	}
	m := &pdpb.Member{MemberId: 1, ClientUrls: []string{scheme + f.address}}
	return &pdpb.GetMembersResponse{Header: fakeHeader, Members: []*pdpb.Member{m}, Leader: m, EtcdLeader: m}, nil
}

func (f *fakeStore) Get(context.Context, *meta_storagepb.GetRequest) (*meta_storagepb.GetResponse, error) {
	return &meta_storagepb.GetResponse{Header: &meta_storagepb.ResponseHeader{ClusterId: fakeClusterID}}, nil
}

func (f *fakeStore) Tso(stream pdpb.PD_TsoServer) error {
	for {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		f.mu.Lock()
		f.clock++
		last := &pdpb.Timestamp{Physical: f.clock, Logical: int64(request.Count)}
		f.mu.Unlock()
		if err := stream.Send(&pdpb.TsoResponse{Header: fakeHeader, Count: request.Count, Timestamp: last}); err != nil {
			return err
		}
	}
}

func (f *fakeStore) GetGCSafePoint(context.Context, *pdpb.GetGCSafePointRequest) (*pdpb.GetGCSafePointResponse, error) {
	return f.safepoint, nil
}

func (f *fakeStore) node(id uint64) *metapb.Store {
	store := &metapb.Store{Id: id, Address: cmp.Or(f.nodeAddress, f.address), NodeState: metapb.NodeState_Serving}
	store.Version = *cmp.Or(f.release.Load(), new(AdvisedRelease))
	if f.nodeMoved.Load() {
		store.Address = f.address
	}
	return store
}

func (f *fakeStore) GetAllStores(context.Context, *pdpb.GetAllStoresRequest) (*pdpb.GetAllStoresResponse, error) {
	return &pdpb.GetAllStoresResponse{Header: fakeHeader, Stores: []*metapb.Store{f.node(1)}}, nil
}

func (f *fakeStore) GetStore(_ context.Context, r *pdpb.GetStoreRequest) (*pdpb.GetStoreResponse, error) {
	store := f.node(r.StoreId)
	if r.StoreId > 3 {
		store.NodeState = metapb.NodeState_Removed
	}
	return &pdpb.GetStoreResponse{Header: fakeHeader, Store: store}, nil
}

func (f *fakeStore) GetRegion(context.Context, *pdpb.GetRegionRequest) (*pdpb.GetRegionResponse, error) {
	whole := region(1, "", "")
	return &pdpb.GetRegionResponse{Header: fakeHeader, Region: whole, Leader: whole.Peers[0]}, nil
}

func (f *fakeStore) BatchScanRegions(_ context.Context, r *pdpb.BatchScanRegionsRequest) (*pdpb.BatchScanRegionsResponse, error) {
	before := func(start, end []byte) bool { return len(end) == 0 || bytes.Compare(start, end) < 0 }
	response := &pdpb.BatchScanRegionsResponse{Header: fakeHeader}
	for _, region := range f.regions {
		if len(response.Regions) < int(r.Limit) && slices.ContainsFunc(r.Ranges, func(asked *pdpb.KeyRange) bool {
			return before(region.StartKey, asked.EndKey) && before(asked.StartKey, region.EndKey)
		}) {
			response.Regions = append(response.Regions, &pdpb.Region{Region: region, Leader: region.Peers[0]})
		}
	}
	return response, nil
}

func (f *fakeStore) EventFeedV2(stream cdcpb.ChangeData_EventFeedV2Server) error {
	return f.feed(stream)
}

func (f *fakeStore) KvScan(ctx context.Context, r *kvrpcpb.ScanRequest) (*kvrpcpb.ScanResponse, error) {
	if f.compresses {
		return f.scan(r), grpc.SetSendCompressor(ctx, gzip.Name)
	}
	return f.scan(r), nil
}

func (f *fakeStore) KvScanLock(_ context.Context, r *kvrpcpb.ScanLockRequest) (*kvrpcpb.ScanLockResponse, error) {
	if f.refusal != nil {
		return &kvrpcpb.ScanLockResponse{Error: f.refusal}, nil
	}
	if f.writingTS != 0 && f.writingTS <= r.MaxVersion {
		return &kvrpcpb.ScanLockResponse{Error: &kvrpcpb.KeyError{Locked: &kvrpcpb.LockInfo{LockVersion: f.writingTS}}}, nil
	}
	return &kvrpcpb.ScanLockResponse{Locks: f.locks}, nil
}

func (f *fakeStore) KvCheckTxnStatus(_ context.Context, r *kvrpcpb.CheckTxnStatusRequest) (*kvrpcpb.CheckTxnStatusResponse, error) {
	if f.refusal != nil {
		return &kvrpcpb.CheckTxnStatusResponse{Error: f.refusal}, nil
	}
	if f.failsOnce.Swap(false) {
		return nil, status.Error(codes.Unavailable, "the node has stalled")
	}
	if r.Context.Peer.StoreId != wholeRoute.Node {
		leader := &metapb.Peer{Id: wholeRoute.Peer, StoreId: wholeRoute.Node}
		return &kvrpcpb.CheckTxnStatusResponse{RegionError: &errorpb.Error{NotLeader: &errorpb.NotLeader{RegionId: r.Context.RegionId, Leader: leader}}}, nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.judgedAt = r.CurrentTs
	f.judgements++
	if r.LockTs == f.aliveTS {
		return &kvrpcpb.CheckTxnStatusResponse{LockTtl: 20_000, LockInfo: &kvrpcpb.LockInfo{LockVersion: r.LockTs}}, nil
	}
	return &kvrpcpb.CheckTxnStatusResponse{Action: kvrpcpb.Action_TTLExpireRollback}, nil
}

func (f *fakeStore) KvResolveLock(_ context.Context, r *kvrpcpb.ResolveLockRequest) (*kvrpcpb.ResolveLockResponse, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.splitInto != nil && r.Context.RegionId == wholeRoute.Shard {
		return &kvrpcpb.ResolveLockResponse{RegionError: &errorpb.Error{EpochNotMatch: &errorpb.EpochNotMatch{CurrentRegions: f.splitInto}}}, nil
	}
	f.rolledBack, f.resolvedIn = append(f.rolledBack, r.StartVersion), append(f.resolvedIn, r.Context.RegionId)
	return new(kvrpcpb.ResolveLockResponse), nil
}
