package placement

import (
	"encoding/json"
	"net/http"

	pdhttp "github.com/tikv/pd/client/http"

	"github.com/fairfeed/fairfeed/lab/store/internal/topology"
	"github.com/fairfeed/fairfeed/lab/workload"
)

// web is the part of PD's HTTP API that the store serves, on its gRPC ports.
func (p *pd) web() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+pdhttp.StatsRegion, p.regionStats)
	mux.HandleFunc("GET "+pdhttp.HotWrite, p.hotWrites())
	return mux
}

// regionStats describes the shards that overlap a range of encoded keys. As in PD,
// a count alone comes from an index, and anything more visits every shard.
func (p *pd) regionStats(w http.ResponseWriter, r *http.Request) {
	query := r.URL.Query()
	span := p.span([]byte(query.Get("start_key")), []byte(query.Get("end_key")))
	stats := pdhttp.RegionStats{Count: p.routes.count(span)}
	if !query.Has("count") {
		p.size(&stats, span)
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(stats) // the client has gone
}

func (r *routes) count(span workload.Span) int {
	r.mu.RLock()
	defer r.mu.RUnlock()
	lo, hi := r.table.Ranks(span)
	return max(hi-lo, 0)
}

// size adds up the leaders and the background rows. PD's sizes are estimates, so these are off by up to a tenth.
func (p *pd) size(stats *pdhttp.RegionStats, span workload.Span) {
	const mib = 1 << 20
	bias := 0.9 + float64(workload.Hash(p.scenario.Seed, 1)%201)/1000
	stats.StoreLeaderCount = map[uint64]int{}
	var rows float64
	for _, shard := range p.routes.scan(nil, span, 0) {
		size := max(int64(bias*p.workload.Bytes(shard.Span)/mib), 1)
		if size == 1 {
			stats.EmptyCount++
		}
		stats.StorageSize += size
		rows += float64(p.workload.Filled(shard.Span))
		if shard.Leader != topology.NoNode {
			stats.StoreLeaderCount[shard.Leader.StoreID()]++
		}
	}
	stats.StorageKeys = int64(bias * rows)
}
