package tikv

import (
	"context"
	"errors"
	"fmt"

	"github.com/pingcap/kvproto/pkg/pdpb"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// LastShardID returns an id that is above those of all the shards so far, and below any later one's.
func (s *Store) LastShardID(ctx context.Context) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, placementTimeout)
	defer cancel()
	discovery := s.pd.GetServiceDiscovery()
	conn := discovery.GetServingEndpointClientConn()
	if conn == nil {
		return 0, errors.New("the placement server has no leader")
	}
	response, err := pdpb.NewPDClient(conn).AllocID(ctx, &pdpb.AllocIDRequest{Header: &pdpb.RequestHeader{ClusterId: s.clusterID}})
	if refusal := response.GetHeader().GetError(); refusal != nil {
		err = errors.New(refusal.String())
	}
	if err != nil {
		discovery.ScheduleCheckMemberChanged()
		return 0, fmt.Errorf("asking the placement server for an id: %w", err)
	}
	return response.Id, nil
}

// Rebuilt returns by id the shards at version 1 that overlap set, and came after a shard's id.
// An unsafe recovery puts such shards, which are empty, in the place of lost ones.
func (s *Store) Rebuilt(ctx context.Context, set keys.Set, afterID uint64) (map[uint64]keys.Range, error) {
	rebuilt := map[uint64]keys.Range{}
	err := s.EachShard(ctx, set, func(id, version uint64, span keys.Range) {
		if version <= 1 && id > afterID {
			rebuilt[id] = span
		}
	})
	return rebuilt, err
}

// EachShard visits those that overlap set, in the order of their keys.
func (s *Store) EachShard(ctx context.Context, set keys.Set, visit func(id, version uint64, span keys.Range)) error {
	for len(set) > 0 {
		call, cancel := context.WithTimeout(ctx, placementTimeout)
		routes, rest, err := s.Lookup(call, set, MaxLookup)
		if cancel(); err != nil {
			return err
		}
		for _, route := range routes {
			visit(route.Shard, route.Version, route.Range)
		}
		set = rest
	}
	return nil
}
