package placement

import (
	"encoding/json"
	"net/http"

	pdhttp "github.com/tikv/pd/client/http"

	"github.com/fairfeed/fairfeed/lab/workload"
)

// web is the part of PD's HTTP API that the store serves, on its gRPC ports.
func (p *pd) web() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+pdhttp.StatsRegion, p.regionStats)
	return mux
}

// regionStats sizes the background rows of every shard that overlaps a range of
// encoded keys. PD's figures are estimates, so these are off by up to a tenth.
func (p *pd) regionStats(w http.ResponseWriter, r *http.Request) {
	const mib = 1 << 20
	query, bias := r.URL.Query(), 0.9+float64(workload.Hash(p.scenario.Seed, 1)%201)/1000
	var stats pdhttp.RegionStats
	var rows float64
	for _, shard := range p.routes.scan(nil, p.span([]byte(query.Get("start_key")), []byte(query.Get("end_key"))), 0) {
		stats.Count++
		if query.Has("count") {
			continue
		}
		size := max(int64(bias*p.workload.Bytes(shard.Span)/mib), 1)
		if size == 1 {
			stats.EmptyCount++
		}
		stats.StorageSize += size
		rows += float64(p.workload.Filled(shard.Span))
	}
	stats.StorageKeys = int64(bias * rows)
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(stats) // the client has gone
}
