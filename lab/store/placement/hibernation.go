package placement

import (
	"slices"

	"github.com/fairfeed/fairfeed/lab/store/internal/topology"
	"github.com/fairfeed/fairfeed/lab/workload"
)

// In TiKV the peers of an idle shard stop their clocks, so they do not miss a leader that has died. A request to one of them starts it again.

// wakeLocked follows requests to a node for shards that it does not lead.
func (s *server) wakeLocked(m *member, shards []uint64) {
	for _, id := range shards {
		shard, ok := s.shards.ByID(id)
		if !ok || !slices.Contains(shard.Peers[:], m.Node) {
			continue
		}
		if s.woken[id] <= s.members[shard.Leader].lastSeen {
			s.woken[id] = s.oracle.now()
		}
	}
}

// hibernatesLocked reports whether a shard has yet to elect a successor to a leader that is down.
func (s *server) hibernatesLocked(shard topology.Shard) bool {
	leader := s.members[shard.Leader]
	if s.config.Hibernation == 0 || !leader.Down || s.workload.Written(shard.Span) {
		return false
	}
	wakes := leader.lastSeen + workload.Ticks(s.config.Hibernation.Duration())
	if asked := s.woken[shard.ID]; asked > leader.lastSeen {
		wakes = min(wakes, asked)
	}
	return s.oracle.now() < wakes+workload.Ticks(s.config.Failover.Duration())
}
