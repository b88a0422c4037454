package admin

import (
	"maps"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
)

// maxReportAge is how long the pullers' last answers stand for the present.
const maxReportAge = time.Second

// lastReports is what the pullers last said of themselves.
type lastReports struct {
	mu sync.Mutex
	at time.Time
	// These are replaced, never modified.
	members []member
	// costs keeps each node's last measurement, even after the puller that made it has gone.
	costs admission.Costs
	loads map[uint64]admission.NodeLoad
}

// recent returns the members that answered, without their subscriptions, or nil if that was too long ago.
func (r *lastReports) recent() []member {
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.at) > maxReportAge {
		return nil
	}
	return r.members
}

func (r *lastReports) nodes() (admission.Costs, map[uint64]admission.NodeLoad) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.costs, r.loads
}

// learn averages the members' costs, weighted by the shards behind them.
func (r *lastReports) learn(members []member) {
	answered := []member{}
	seconds, shards, loads := map[uint64]float64{}, map[uint64]float64{}, map[uint64]admission.NodeLoad{}
	var followed float64
	for _, m := range members {
		for _, cost := range m.report.GetScanCosts() {
			followed += float64(cost.ShardsFollowed)
		}
	}
	for _, m := range members {
		if m.err == nil {
			// The caller goes on to edit the status.
			status := proto.CloneOf(m.report.GetPuller())
			answered = append(answered, member{Info: m.Info, owned: m.owned, report: &peerv1.InspectResponse{Puller: status}})
		}
		for _, cost := range m.report.GetScanCosts() {
			load := loads[cost.NodeId]
			loads[cost.NodeId] = admission.NodeLoad{OtherSlots: load.OtherSlots + cost.OtherSlots, Share: load.Share + float64(cost.ShardsFollowed)/max(followed, 1)}
			if cost.ShardsMeasured > 0 {
				seconds[cost.NodeId] += cost.SlotSecondsPerShard * float64(cost.ShardsMeasured)
				shards[cost.NodeId] += float64(cost.ShardsMeasured)
			}
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	costs := admission.Costs{}
	maps.Copy(costs, r.costs)
	for node := range shards {
		costs[node] = seconds[node] / shards[node]
	}
	r.at, r.members, r.costs, r.loads = time.Now(), answered, costs, loads
}
