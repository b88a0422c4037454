package admin

import (
	"maps"
	"sync"
	"time"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
)

// hearsayLasts is how long the pullers' last answers stand for the present.
const hearsayLasts = time.Second

// hearsay is what the pullers last said of themselves.
type hearsay struct {
	mu sync.Mutex
	at time.Time
	// members and costs are replaced, never modified.
	members []member
	// costs keeps each node's last measurement, even after the puller that made it has gone.
	costs admission.Costs
}

// lately returns the members that answered, without their subscriptions, or nil if that was too long ago.
func (h *hearsay) lately() []member {
	h.mu.Lock()
	defer h.mu.Unlock()
	if time.Since(h.at) > hearsayLasts {
		return nil
	}
	return h.members
}

func (h *hearsay) scanCosts() admission.Costs {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.costs
}

// learn averages the members' costs, weighted by the shards behind them.
func (h *hearsay) learn(members []member) {
	answered := []member{}
	seconds, shards := map[uint64]float64{}, map[uint64]float64{}
	for _, m := range members {
		if m.err == nil {
			// The caller goes on to edit the rest of the status.
			status := &fairfeedv1.PullerStatus{Headroom: m.report.GetPuller().GetHeadroom()}
			answered = append(answered, member{Info: m.Info, owned: m.owned, report: &peerv1.InspectResponse{Puller: status}})
		}
		for _, cost := range m.report.GetScanCosts() {
			if cost.ShardsMeasured > 0 {
				seconds[cost.NodeId] += cost.SlotSecondsPerShard * float64(cost.ShardsMeasured)
				shards[cost.NodeId] += float64(cost.ShardsMeasured)
			}
		}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	costs := admission.Costs{}
	maps.Copy(costs, h.costs)
	for node := range shards {
		costs[node] = seconds[node] / shards[node]
	}
	h.at, h.members, h.costs = time.Now(), answered, costs
}
