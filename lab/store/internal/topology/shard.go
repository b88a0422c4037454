// Package topology describes shards and keeps tables of them.
package topology

import (
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/tikv/client-go/v2/util/codec"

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
}

// Peer returns the peer of a shard on a node.
func Peer(shard uint64, node Node) metapb.Peer {
	return metapb.Peer{Id: shard<<16 | node.StoreID(), StoreId: node.StoreID()}
}

// description lets a region be built in one allocation.
type description struct {
	region metapb.Region
	epoch  metapb.RegionEpoch
	peers  [3]metapb.Peer
	list   [3]*metapb.Peer
	keys   [64]byte
}

// Describe returns the shard and its leader in TiKV's protocol.
func (s *Shard) Describe(l *workload.Layout) (region *metapb.Region, leader *metapb.Peer) {
	d := &description{epoch: metapb.RegionEpoch{Version: uint64(s.Version), ConfVer: uint64(s.ConfVer)}}
	d.region = metapb.Region{Id: s.ID, RegionEpoch: &d.epoch, Peers: d.list[:0]}
	var key [48]byte
	if s.Span.Lo > 0 {
		d.region.StartKey = codec.EncodeBytes(d.keys[:0:32], l.AppendKey(key[:0], s.Span.Lo))
	}
	if s.Span.Hi < l.Rows() {
		d.region.EndKey = codec.EncodeBytes(d.keys[32:32], l.AppendKey(key[:0], s.Span.Hi))
	}
	for i, node := range s.Peers {
		if node == NoNode {
			continue
		}
		d.peers[i] = Peer(s.ID, node)
		d.region.Peers = append(d.region.Peers, &d.peers[i])
		if node == s.Leader {
			leader = &d.peers[i]
		}
	}
	return &d.region, leader
}
