package placement

import (
	"github.com/pingcap/kvproto/pkg/metapb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/fairfeed/fairfeed/lab/store/internal/topology"
	"github.com/fairfeed/fairfeed/lab/workload"
)

// regionEncoder writes the lists of a scan's reply by hand, with no allocation
// for each region. Generated code sends them as the reply's unrecognized fields.
type regionEncoder struct {
	layout                *workload.Layout
	tiflash               topology.Node // or NoNode
	region, leader, inner []byte
}

func (p *pd) encoder() *regionEncoder {
	return &regionEncoder{layout: p.workload.Layout, tiflash: p.tiflash()}
}

func appendNumber(b []byte, field protowire.Number, v uint64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(b, field, protowire.VarintType), v)
}

func appendBytes(b []byte, field protowire.Number, v []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(b, field, protowire.BytesType), v)
}

func appendPeer(b []byte, p metapb.Peer) []byte {
	return appendNumber(appendNumber(b, 1, p.Id), 2, p.StoreId)
}

func (e *regionEncoder) addKey(field protowire.Number, row workload.Row) {
	e.inner = e.layout.AppendBoundary(e.inner[:0], row)
	e.region = appendBytes(e.region, field, e.inner)
}

// encode sets region to the shard's metapb.Region, leader to its leader, and inner to the pdpb.Region of both.
func (e *regionEncoder) encode(s *topology.Shard) {
	e.region = appendNumber(e.region[:0], 1, s.ID)
	if s.Span.Lo > 0 {
		e.addKey(2, s.Span.Lo)
	}
	if s.Span.Hi < e.layout.End() {
		e.addKey(3, s.Span.Hi)
	}
	e.inner = appendNumber(appendNumber(e.inner[:0], 1, uint64(s.ConfVer)), 2, uint64(s.Version))
	e.region = appendBytes(e.region, 4, e.inner)
	for _, node := range s.Peers {
		if node != topology.NoNode {
			e.inner = appendPeer(e.inner[:0], topology.Peer(s.ID, node))
			e.region = appendBytes(e.region, 5, e.inner)
		}
	}
	if e.tiflash != topology.NoNode {
		learner := topology.Learner(s.ID, e.tiflash)
		e.inner = appendNumber(appendPeer(e.inner[:0], learner), 3, uint64(learner.Role))
		e.region = appendBytes(e.region, 5, e.inner)
	}
	e.leader = appendPeer(e.leader[:0], topology.Peer(s.ID, s.Leader))
	e.inner = appendBytes(appendBytes(e.inner[:0], 1, e.region), 2, e.leader)
}

const usualRegionBytes = 112

// batchScan returns the regions of a BatchScanRegionsResponse.
func (e *regionEncoder) batchScan(shards []topology.Shard) []byte {
	b := make([]byte, 0, len(shards)*usualRegionBytes)
	for i := range shards {
		e.encode(&shards[i])
		b = appendBytes(b, 2, e.inner)
	}
	return b
}

// scan returns those of a ScanRegionsResponse, which lists each twice, for old clients and for new.
func (e *regionEncoder) scan(shards []topology.Shard) []byte {
	b := make([]byte, 0, 2*len(shards)*usualRegionBytes)
	for i := range shards {
		e.encode(&shards[i])
		b = appendBytes(appendBytes(appendBytes(b, 2, e.region), 3, e.leader), 4, e.inner)
	}
	return b
}
