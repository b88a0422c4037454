package placement

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/pingcap/kvproto/pkg/meta_storagepb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/store/internal/link"
	"github.com/fairfeed/fairfeed/lab/store/internal/listen"
	"github.com/fairfeed/fairfeed/lab/store/internal/topology"
	"github.com/fairfeed/fairfeed/lab/workload"
)

// pd is the PD service. Its routing calls are in routes.go and its GC calls in gc.go.
type pd struct {
	pdpb.UnimplementedPDServer
	*server
}

func (s *server) clusterID() uint64 { return link.ClusterID(s.workload.Origin()) }

func (p *pd) header() *pdpb.ResponseHeader { return &pdpb.ResponseHeader{ClusterId: p.clusterID()} }

func (p *pd) failure(kind pdpb.ErrorType, format string, args ...any) *pdpb.ResponseHeader {
	return &pdpb.ResponseHeader{ClusterId: p.clusterID(), Error: &pdpb.Error{Type: kind, Message: fmt.Sprintf(format, args...)}}
}

func (p *pd) checkCluster(h *pdpb.RequestHeader) error {
	if h.GetClusterId() != p.clusterID() {
		return status.Errorf(codes.FailedPrecondition, "mismatch cluster id, need %d but got %d", p.clusterID(), h.GetClusterId())
	}
	return nil
}

func (p *pd) GetClusterInfo(context.Context, *pdpb.GetClusterInfoRequest) (*pdpb.GetClusterInfoResponse, error) {
	return &pdpb.GetClusterInfoResponse{Header: p.header(), ServiceModes: []pdpb.ServiceMode{pdpb.ServiceMode_PD_SVC_MODE}}, nil
}

// answerEach serves a stream on which every request has one reply.
func answerEach[Request, Reply any](receive func() (Request, error), send func(Reply) error, answer func(Request) (Reply, error)) error {
	for {
		request, err := receive()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		reply, err := answer(request)
		if err != nil {
			return err
		}
		if err := send(reply); err != nil {
			return err
		}
	}
}

func (p *pd) Tso(stream pdpb.PD_TsoServer) error {
	return answerEach(stream.Recv, stream.Send, func(r *pdpb.TsoRequest) (*pdpb.TsoResponse, error) {
		if r.Count == 0 || r.Count >= workload.Millisecond {
			return nil, status.Errorf(codes.InvalidArgument, "cannot issue %d timestamps at once", r.Count)
		}
		if err := p.checkLeader(stream.Context()); err != nil {
			return nil, err
		}
		ts := p.oracle.next(uint64(r.Count))
		last := &pdpb.Timestamp{Physical: int64(ts / workload.Millisecond), Logical: int64(ts % workload.Millisecond)}
		return &pdpb.TsoResponse{Header: p.header(), Count: r.Count, Timestamp: last}, p.checkCluster(r.Header)
	})
}

// AllocID draws from the ids of shards, as in PD.
func (p *pd) AllocID(ctx context.Context, r *pdpb.AllocIDRequest) (*pdpb.AllocIDResponse, error) {
	if err := p.checkLeader(ctx); err != nil {
		return nil, err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.commitLocked(&entry{Allocated: p.lastID + 1})
	return &pdpb.AllocIDResponse{Header: p.header(), Id: p.lastID}, p.checkCluster(r.Header)
}

// stores describes the members that have ever joined. As in PD, a dead node is still listed as up.
func (p *pd) stores(ctx context.Context, members []*member) (stores []*metapb.Store) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, m := range members {
		if m.Incarnation != 0 {
			stores = append(stores, &metapb.Store{
				Id: m.Node.StoreID(), Address: m.Addresses[listen.Index(ctx)], Version: p.config.NodeVersion(),
				NodeState: metapb.NodeState_Serving, LastHeartbeat: workload.Time(m.lastSeen).UnixNano(), Labels: p.labels(m.Node),
			})
		}
	}
	return stores
}

func (p *pd) labels(node topology.Node) []*metapb.StoreLabel {
	if p.config.Zones == 0 {
		return nil
	}
	return []*metapb.StoreLabel{{Key: "zone", Value: scenario.ZoneName(p.config.ZoneOf(int(node)))}}
}

// tiflash returns the number of the TiFlash store, which follows the nodes', or NoNode.
func (p *pd) tiflash() topology.Node {
	if !p.config.TiFlash {
		return topology.NoNode
	}
	return topology.Node(p.config.Nodes)
}

// tiflashStore has placement's own address, where nothing of TiKV's is served.
func (p *pd) tiflashStore(ctx context.Context) *metapb.Store {
	return &metapb.Store{
		Id: p.tiflash().StoreID(), Address: p.endpoints.Addresses[listen.Index(ctx)], Version: "v" + p.config.Version,
		Labels: []*metapb.StoreLabel{{Key: "engine", Value: "tiflash"}}, NodeState: metapb.NodeState_Serving, LastHeartbeat: workload.Time(p.oracle.now()).UnixNano(),
	}
}

func (p *pd) GetStore(ctx context.Context, r *pdpb.GetStoreRequest) (*pdpb.GetStoreResponse, error) {
	if p.config.TiFlash && r.StoreId == p.tiflash().StoreID() {
		return &pdpb.GetStoreResponse{Header: p.header(), Store: p.tiflashStore(ctx)}, p.checkCluster(r.Header)
	}
	if r.StoreId >= 1 && r.StoreId <= uint64(len(p.members)) {
		if found := p.stores(ctx, p.members[r.StoreId-1:r.StoreId]); len(found) == 1 {
			return &pdpb.GetStoreResponse{Header: p.header(), Store: found[0]}, p.checkCluster(r.Header)
		}
	}
	return &pdpb.GetStoreResponse{Header: p.failure(pdpb.ErrorType_UNKNOWN, "invalid store ID %d, not found", r.StoreId)}, p.checkCluster(r.Header)
}

func (p *pd) GetAllStores(ctx context.Context, r *pdpb.GetAllStoresRequest) (*pdpb.GetAllStoresResponse, error) {
	stores := p.stores(ctx, p.members)
	if p.config.TiFlash {
		stores = append(stores, p.tiflashStore(ctx))
	}
	return &pdpb.GetAllStoresResponse{Header: p.header(), Stores: stores}, p.checkCluster(r.Header)
}

// metaStorage holds no settings, but clients wait 5 s at start-up for a server that lacks it.
type metaStorage struct {
	meta_storagepb.UnimplementedMetaStorageServer
	*server
}

func (m *metaStorage) Get(context.Context, *meta_storagepb.GetRequest) (*meta_storagepb.GetResponse, error) {
	return &meta_storagepb.GetResponse{Header: &meta_storagepb.ResponseHeader{ClusterId: m.clusterID()}}, nil
}
