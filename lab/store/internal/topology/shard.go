// Package topology describes shards and keeps tables of them.
package topology

import (
	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/fairfeed/fairfeed/lab/workload"
)

// Node is a node's number.
type Node int16

// NoNode fills the peers of a shard whose group has fewer than three nodes.
const NoNode Node = -1

// StoreID returns the node's id in TiKV's protocol.
func (n Node) StoreID() uint64 { return uint64(n + 1) }

// Shard is a TiKV region.
type Shard struct {
	ID               uint64
	Span             workload.Span
	Version, ConfVer uint32
	Leader           Node
	Peers            [3]Node
	// Term orders all changes to all shards; a shard gets a new one with each.
	Term uint64
	// ReadyAt is when the outage of its last change ends.
	ReadyAt uint64
	// LostAt is when it lost every version so far, or 0.
	LostAt uint64
}

// Peer returns the peer of a shard on a node.
func Peer(shard uint64, node Node) metapb.Peer {
	return metapb.Peer{Id: shard<<16 | node.StoreID(), StoreId: node.StoreID()}
}

// Learner returns the peer of a shard on a TiFlash store.
func Learner(shard uint64, node Node) metapb.Peer {
	peer := Peer(shard, node)
	peer.Role = metapb.PeerRole_Learner
	return peer
}

// Describe returns the shard and its leader in TiKV's protocol.
func (s *Shard) Describe(l *workload.Layout) (region *metapb.Region, leader *metapb.Peer) {
	region = &metapb.Region{Id: s.ID, RegionEpoch: &metapb.RegionEpoch{Version: uint64(s.Version), ConfVer: uint64(s.ConfVer)}}
	if s.Span.Lo > 0 {
		region.StartKey = l.AppendBoundary(nil, s.Span.Lo)
	}
	if s.Span.Hi < l.End() {
		region.EndKey = l.AppendBoundary(nil, s.Span.Hi)
	}
	for _, node := range s.Peers {
		if node != NoNode {
			region.Peers = append(region.Peers, new(Peer(s.ID, node)))
		}
	}
	return region, new(Peer(s.ID, s.Leader))
}
