package placement

import (
	"cmp"
	"encoding/json"
	"net/http"
	"slices"
	"sync"
	"time"

	pdhttp "github.com/tikv/pd/client/http"

	"github.com/fairfeed/fairfeed/lab/store/internal/topology"
)

// PD lists about so many of each node's shards, if they take leastHotBytes a second.
const hotPerNode, leastHotBytes = 60, 1 << 10

// hotWrites serves a list that is at most a second old, where PD's rates are minutes old.
// PD keeps its list ready. Making one for each caller would hold up look-ups for seconds among a million shards.
func (p *pd) hotWrites() http.HandlerFunc {
	var (
		mu     sync.Mutex
		listed pdhttp.StoreHotPeersStat
		at     time.Time
	)
	latest := func() pdhttp.StoreHotPeersStat {
		mu.Lock()
		defer mu.Unlock()
		if time.Since(at) > time.Second {
			listed = p.listHot()
			at = time.Now()
		}
		return listed
	}
	return func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(pdhttp.StoreHotPeersInfos{AsLeader: latest()}) // the client has gone
	}
}

// listHot lists the shards that the background streams write most. Of a wide stream it tries only a sample.
func (p *pd) listHot() pdhttp.StoreHotPeersStat {
	now, byNode, seen := p.oracle.now(), pdhttp.StoreHotPeersStat{}, map[uint64]bool{}
	for _, write := range p.scenario.Writes {
		shards := p.routes.scan(nil, p.workload.Span(write.Range), 0)
		for i := 0; i < len(shards); i += 1 + len(shards)/(hotPerNode*p.scenario.Store.Nodes) {
			s := shards[i]
			rowBytes := p.workload.Bytes(s.Span) / float64(max(p.workload.Filled(s.Span), 1))
			rate := p.workload.Share(s.Span) * p.workload.PeakRate(s.Span, now, now) * rowBytes
			if rate < leastHotBytes || s.Leader == topology.NoNode || seen[s.ID] {
				continue
			}
			node := s.Leader.StoreID()
			byNode[node], seen[s.ID] = cmp.Or(byNode[node], new(pdhttp.HotPeersStat)), true
			byNode[node].Stats = append(byNode[node].Stats, pdhttp.HotPeerStatShow{StoreID: node, IsLeader: true, RegionID: s.ID, ByteRate: rate})
		}
	}
	for _, node := range byNode {
		slices.SortFunc(node.Stats, func(a, b pdhttp.HotPeerStatShow) int { return cmp.Compare(b.ByteRate, a.ByteRate) })
		node.Count = min(len(node.Stats), hotPerNode)
		node.Stats = node.Stats[:node.Count]
	}
	return byNode
}
