package placement

import (
	"context"

	"github.com/pingcap/kvproto/pkg/keyspacepb"
	"github.com/pingcap/kvproto/pkg/pdpb"
)

// keyspaces is PD's list of them. Every PD has the default one, whatever its stores' API version.
type keyspaces struct {
	keyspacepb.UnimplementedKeyspaceServer
	pd *pd
}

func (k *keyspaces) all() []*keyspacepb.KeyspaceMeta {
	all := []*keyspacepb.KeyspaceMeta{{Name: "DEFAULT"}}
	if k.pd.config.APIVersion == 2 {
		all = append(all, &keyspacepb.KeyspaceMeta{Id: 1, Name: "tenant", Config: map[string]string{"gc_management_type": "keyspace_level"}})
	}
	return all
}

func (k *keyspaces) GetAllKeyspaces(_ context.Context, r *keyspacepb.GetAllKeyspacesRequest) (*keyspacepb.GetAllKeyspacesResponse, error) {
	reply := &keyspacepb.GetAllKeyspacesResponse{Header: k.pd.header()}
	for _, keyspace := range k.all() {
		if keyspace.Id >= r.StartId && (r.Limit == 0 || len(reply.Keyspaces) < int(r.Limit)) {
			reply.Keyspaces = append(reply.Keyspaces, keyspace)
		}
	}
	return reply, k.pd.checkCluster(r.Header)
}

func (k *keyspaces) LoadKeyspace(_ context.Context, r *keyspacepb.LoadKeyspaceRequest) (*keyspacepb.LoadKeyspaceResponse, error) {
	for _, keyspace := range k.all() {
		if keyspace.Name == r.Name {
			return &keyspacepb.LoadKeyspaceResponse{Header: k.pd.header(), Keyspace: keyspace}, k.pd.checkCluster(r.Header)
		}
	}
	return &keyspacepb.LoadKeyspaceResponse{Header: k.pd.failure(pdpb.ErrorType_ENTRY_NOT_FOUND, "keyspace does not exist")}, k.pd.checkCluster(r.Header)
}
