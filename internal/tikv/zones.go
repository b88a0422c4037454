package tikv

import (
	"context"
	"net"
	"path"
	"slices"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/tikv/pd/client/clients/router"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// zoneOf reads the label that TiDB uses for its own follower reads, or Kubernetes's topology.kubernetes.io/zone.
func zoneOf(store *metapb.Store) string {
	for _, label := range store.GetLabels() {
		if path.Base(label.GetKey()) == "zone" {
			return label.GetValue()
		}
	}
	return ""
}

func (s *Store) noteZones(nodes []Node) {
	zones := map[uint64]Node{}
	for _, node := range nodes {
		if node.Zone != "" {
			zones[node.ID] = node
		}
	}
	s.zones.Store(&zones)
}

// LookupNear is Lookup for pages. A shard that is led outside the caller's zone is routed to a sound follower inside, if it has one,
// unless worthCrossing says so of the leader's zone.
func (s *Store) LookupNear(ctx context.Context, set keys.Set, limit int, worthCrossing func(zone string) bool) ([]Route, keys.Set, error) {
	zones := *s.zones.Load()
	near := func(peer *metapb.Peer) bool {
		return s.config.Zone != "" && zones[peer.GetStoreId()].Zone == s.config.Zone
	}
	return s.lookup(ctx, set, limit, func(region *router.Region) *metapb.Peer {
		if near(region.Leader) || worthCrossing(zones[region.Leader.GetStoreId()].Zone) {
			return region.Leader
		}
		for _, peer := range region.Meta.GetPeers() {
			if near(peer) && hasData(region, peer) && !s.sleepers.doubts(peer.StoreId) {
				return peer
			}
		}
		return region.Leader
	})
}

// hasData reports whether the leader has last told the placement server that peer keeps up.
func hasData(region *router.Region, peer *metapb.Peer) bool {
	same := func(other *metapb.Peer) bool { return other.GetId() == peer.Id }
	return !peer.IsWitness && !slices.ContainsFunc(region.DownPeers, same) && !slices.ContainsFunc(region.PendingPeers, same)
}

func (s *Store) isFar(node Node) bool {
	return s.config.Zone != "" && node.Zone != "" && node.Zone != s.config.Zone
}

func (s *Store) dialNode(ctx context.Context, address string) (net.Conn, error) {
	for _, node := range *s.zones.Load() {
		if node.Address == address && s.isFar(node) && s.config.DialFar != nil {
			return s.config.DialFar(ctx, address)
		}
	}
	return s.config.Dial(ctx, address)
}

// FarPageBytes sums the replies that ReadPage has had from nodes in other zones.
func (s *Store) FarPageBytes() int64 { return s.farPageBytes.Load() }
