package placement

import (
	"context"
	"fmt"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/lab/store/internal/listen"
)

// members lists PD's members as the caller's endpoint sees them, the leader last.
// A member is only an address: one process is behind them all.
func members(ctx context.Context, endpoints *listen.Endpoints) (list []*pdpb.Member) {
	for _, port := range endpoints.Ports(listen.Index(ctx)) {
		id := uint64(port.Generation + 1)
		list = append(list, &pdpb.Member{Name: fmt.Sprint("placement-", id), MemberId: id, ClientUrls: []string{"http://" + port.Address}})
	}
	return list
}

func (p *pd) GetMembers(ctx context.Context, _ *pdpb.GetMembersRequest) (*pdpb.GetMembersResponse, error) {
	list := members(ctx, p.endpoints)
	for _, m := range list {
		m.BinaryVersion = "v" + p.config.Version
	}
	leader := list[len(list)-1]
	return &pdpb.GetMembersResponse{Header: p.header(), Members: list, Leader: leader, EtcdLeader: leader}, nil
}

// checkLeader fails at a member that has been succeeded, and everywhere once
// etcd is full, since PD's leader must keep saving its clock there.
func (p *pd) checkLeader(ctx context.Context) error {
	if p.endpoints.Succeeded(ctx) || p.etcd.full.Load() {
		return status.Error(codes.Unavailable, "not leader")
	}
	return nil
}
