package tikv

import (
	"context"
	"net"
	"strings"
	"testing"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/pingcap/kvproto/pkg/pdpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// serve runs a server until the test ends, and returns its address.
func serve(t *testing.T, register func(server *grpc.Server, address string)) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer()
	register(server, listener.Addr().String())
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

type oldPlacement struct{ *fakeStore }

func (oldPlacement) BatchScanRegions(context.Context, *pdpb.BatchScanRegionsRequest) (*pdpb.BatchScanRegionsResponse, error) {
	return nil, status.Error(codes.Unimplemented, "unknown method BatchScanRegions")
}

func TestAnOldPlacementServerIsRefused(t *testing.T) {
	address := serve(t, func(server *grpc.Server, address string) {
		pdpb.RegisterPDServer(server, oldPlacement{&fakeStore{address: address}})
	})
	_, err := Connect(t.Context(), Config{PD: []string{address}})
	if status.Code(err) != codes.FailedPrecondition || !strings.Contains(err.Error(), "PD 8.2") {
		t.Fatalf("got error %v", err)
	}
}

type answeringNode struct {
	tikvpb.UnimplementedTikvServer
	response *kvrpcpb.GetResponse
}

func (n *answeringNode) KvGet(context.Context, *kvrpcpb.GetRequest) (*kvrpcpb.GetResponse, error) {
	return n.response, nil
}

func TestKeyspacesAreRefusedUnderAPIv2Alone(t *testing.T) {
	v1 := &answeringNode{response: &kvrpcpb.GetResponse{NotFound: true}}
	v2 := &answeringNode{response: &kvrpcpb.GetResponse{Error: &kvrpcpb.KeyError{Abort: "Error(InvalidKeyMode { cmd: get, storage_api_version: V2 })"}}}
	busy := &answeringNode{response: &kvrpcpb.GetResponse{RegionError: &errorpb.Error{ServerIsBusy: new(errorpb.ServerIsBusy)}}}
	split := &answeringNode{response: &kvrpcpb.GetResponse{RegionError: &errorpb.Error{EpochNotMatch: new(errorpb.EpochNotMatch)}}}
	for name, test := range map[string]struct {
		node tikvpb.TikvServer
		set  keys.Range
		want codes.Code
	}{
		"v1":                {v1, span("x", "y"), codes.OK},
		"v2, a keyspace":    {v2, span("x\x00\x00\x01", "x\x00\x00\x02"), codes.InvalidArgument},
		"v2, everything":    {v2, keys.Everything, codes.InvalidArgument},
		"v2, a table":       {v2, span("t\x80", "t\x81"), codes.OK},
		"v1, a stale route": {split, span("x", "y"), codes.OK},
		"a busy node":       {busy, span("x", "y"), codes.Unavailable},
		"no node to answer": {new(tikvpb.UnimplementedTikvServer), span("x", "y"), codes.Unavailable},
	} {
		node := serve(t, func(server *grpc.Server, _ string) { tikvpb.RegisterTikvServer(server, test.node) })
		store := connect(t, &fakeStore{nodeAddress: node, regions: []*metapb.Region{region(1, "", "")}})
		if err := store.CheckKeys(t.Context(), keys.Set{test.set}); status.Code(err) != test.want {
			t.Errorf("%s: got %v, want %s", name, err, test.want)
		}
	}
}

type placementWithTiFlash struct{ *fakeStore }

func (placementWithTiFlash) GetAllStores(context.Context, *pdpb.GetAllStoresRequest) (*pdpb.GetAllStoresResponse, error) {
	return &pdpb.GetAllStoresResponse{Header: fakeHeader, Stores: []*metapb.Store{
		{Id: 1, Labels: []*metapb.StoreLabel{{Key: "zone", Value: "tiflash"}}},
		{Id: 2, Labels: []*metapb.StoreLabel{{Key: "engine", Value: "tiflash"}}},
		{Id: 3, Labels: []*metapb.StoreLabel{{Key: "engine", Value: "tiflash_compute"}}},
	}}, nil
}

func TestTiFlashIsNoStorageNode(t *testing.T) {
	address := serve(t, func(server *grpc.Server, address string) {
		pdpb.RegisterPDServer(server, placementWithTiFlash{&fakeStore{address: address}})
	})
	store, err := Connect(t.Context(), Config{PD: []string{address}})
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	if nodes, err := store.Nodes(t.Context()); err != nil || len(nodes) != 1 || nodes[0].ID != 1 {
		t.Fatalf("got %+v and error %v", nodes, err)
	}
}
