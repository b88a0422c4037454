package placement

import (
	"bytes"
	"context"
	"sort"
	"sync"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"github.com/tikv/client-go/v2/util/codec"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/store/internal/topology"
	"github.com/fairfeed/fairfeed/lab/workload"
)

// routes is what lookups see: the shards as they were a while ago, with holes
// where only part of a split has been heard of.
type routes struct {
	mu    sync.RWMutex
	table *topology.Table
}

func (r *routes) publishAfter(delay time.Duration, shards []topology.Shard) {
	if len(shards) == 0 {
		return
	}
	time.AfterFunc(delay, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		for _, s := range shards {
			r.table.Put(s)
		}
	})
}

// scan appends the shards over span, up to a total of limit if that is positive.
func (r *routes) scan(found []topology.Shard, span workload.Span, limit int) []topology.Shard {
	r.mu.RLock()
	defer r.mu.RUnlock()
	for s := range r.table.Over(span) {
		if limit > 0 && len(found) >= limit {
			break
		}
		if len(found) == 0 || found[len(found)-1].ID != s.ID {
			found = append(found, s)
		}
	}
	return found
}

// rowsBelow returns how many rows have an encoded key below key. Like PD, it
// compares bytes, so a key that the caller forgot to encode finds the wrong shard.
func (p *pd) rowsBelow(key []byte) workload.Row {
	if rest, raw, err := codec.DecodeBytes(key, nil); err == nil && len(rest) == 0 && p.config.UnencodedBoundary == 0 {
		return p.workload.StartsBelow(raw)
	}
	return workload.Row(sort.Search(int(p.workload.End()), func(i int) bool {
		return bytes.Compare(p.workload.AppendBoundary(nil, workload.Row(i)), key) >= 0
	}))
}

// span returns rows that touch the same shards as a range of encoded keys.
func (p *pd) span(start, end []byte) workload.Span {
	span := workload.Span{Lo: max(p.rowsBelow(append(start[:len(start):len(start)], 0))-1, 0), Hi: p.workload.End()}
	if len(end) > 0 {
		span.Hi = max(p.rowsBelow(end), 1)
	}
	return span
}

func (p *pd) describe(s topology.Shard, found bool) *pdpb.GetRegionResponse {
	reply := &pdpb.GetRegionResponse{Header: p.header()}
	if found {
		reply.Region, reply.Leader = s.Describe(p.workload.Layout)
	}
	if node := p.tiflash(); found && node != topology.NoNode {
		reply.Region.Peers = append(reply.Region.Peers, new(topology.Learner(s.ID, node)))
	}
	return reply
}

func (p *pd) byKey(key []byte) (topology.Shard, bool) {
	row := p.span(key, nil).Lo
	p.routes.mu.RLock()
	defer p.routes.mu.RUnlock()
	return p.routes.table.At(row)
}

func (p *pd) before(key []byte) (topology.Shard, bool) {
	s, ok := p.byKey(key)
	if !ok || s.Span.Lo == 0 {
		return s, false
	}
	return p.byKey(p.workload.AppendBoundary(nil, s.Span.Lo-1))
}

func (p *pd) byID(id uint64) (topology.Shard, bool) {
	p.routes.mu.RLock()
	defer p.routes.mu.RUnlock()
	return p.routes.table.ByID(id)
}

func (p *pd) GetRegion(_ context.Context, r *pdpb.GetRegionRequest) (*pdpb.GetRegionResponse, error) {
	return p.describe(p.byKey(r.RegionKey)), p.checkCluster(r.Header)
}

func (p *pd) GetPrevRegion(_ context.Context, r *pdpb.GetRegionRequest) (*pdpb.GetRegionResponse, error) {
	return p.describe(p.before(r.RegionKey)), p.checkCluster(r.Header)
}

func (p *pd) GetRegionByID(_ context.Context, r *pdpb.GetRegionByIDRequest) (*pdpb.GetRegionResponse, error) {
	return p.describe(p.byID(r.RegionId)), p.checkCluster(r.Header)
}

func (p *pd) QueryRegion(stream pdpb.PD_QueryRegionServer) error {
	return answerEach(stream.Recv, stream.Send, func(r *pdpb.QueryRegionRequest) (*pdpb.QueryRegionResponse, error) {
		reply := &pdpb.QueryRegionResponse{Header: p.header(), RegionsById: map[uint64]*pdpb.RegionResponse{}}
		add := func(s topology.Shard, found bool) uint64 {
			if !found {
				return 0
			}
			described := p.describe(s, true)
			reply.RegionsById[s.ID] = &pdpb.RegionResponse{Region: described.Region, Leader: described.Leader}
			return s.ID
		}
		for _, key := range r.Keys {
			reply.KeyIdMap = append(reply.KeyIdMap, add(p.byKey(key)))
		}
		for _, key := range r.PrevKeys {
			reply.PrevKeyIdMap = append(reply.PrevKeyIdMap, add(p.before(key)))
		}
		for _, id := range r.Ids {
			add(p.byID(id))
		}
		return reply, p.checkCluster(r.Header)
	})
}

func (p *pd) ScanRegions(_ context.Context, r *pdpb.ScanRegionsRequest) (*pdpb.ScanRegionsResponse, error) {
	shards := p.routes.scan(nil, p.span(r.StartKey, r.EndKey), int(r.Limit))
	return &pdpb.ScanRegionsResponse{Header: p.header(), XXX_unrecognized: p.encoder().scan(shards)}, p.checkCluster(r.Header)
}

func (p *pd) BatchScanRegions(_ context.Context, r *pdpb.BatchScanRegionsRequest) (*pdpb.BatchScanRegionsResponse, error) {
	if !scenario.AtLeast(p.config.Version, 8, 2) {
		return nil, status.Error(codes.Unimplemented, "unknown method BatchScanRegions for service pdpb.PD")
	}
	var shards []topology.Shard
	for i, keys := range r.Ranges {
		if i > 0 && bytes.Compare(keys.StartKey, r.Ranges[i-1].EndKey) < 0 || len(keys.EndKey) > 0 && bytes.Compare(keys.StartKey, keys.EndKey) > 0 {
			return &pdpb.BatchScanRegionsResponse{Header: p.failure(pdpb.ErrorType_UNKNOWN, "invalid key range, ranges overlapped or inverted")}, nil
		}
		span, from := p.span(keys.StartKey, keys.EndKey), max(len(shards)-1, 0)
		shards = p.routes.scan(shards, span, int(r.Limit))
		for _, s := range shards[from:] {
			if s.Span.Contains(span.Lo) {
				span.Lo = s.Span.Hi
			}
		}
		cutShort := r.Limit > 0 && len(shards) >= int(r.Limit) && span.Lo >= shards[len(shards)-1].Span.Hi
		if r.ContainAllKeyRange && !span.Empty() && !cutShort {
			return &pdpb.BatchScanRegionsResponse{Header: p.failure(pdpb.ErrorType_REGIONS_NOT_CONTAIN_ALL_KEY_RANGE, "found a hole in the key range")}, nil
		}
	}
	return &pdpb.BatchScanRegionsResponse{Header: p.header(), XXX_unrecognized: p.encoder().batchScan(shards)}, p.checkCluster(r.Header)
}
