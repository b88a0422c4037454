package node

import (
	"slices"

	"github.com/fairfeed/fairfeed/lab/store/internal/link"
	"github.com/fairfeed/fairfeed/lab/store/internal/topology"
	"github.com/fairfeed/fairfeed/lab/workload"
)

// departureMemory is how long TiKV goes on tracking a shard that has left the node.
const departureMemory = 60 * workload.Second

// rounds decides when resolved timestamps are published, and for which shards.
type rounds struct {
	published uint64
	// checking is the timestamp of the round that is confirming leadership, or 0.
	checking uint64
	// departed is when a registered shard last left.
	departed uint64
}

// runRoundLocked begins a round if one is due, and publishes it once leadership is confirmed.
//
// TiKV takes the timestamp and then asks each store that has a peer. It stops
// waiting early only if every shard that it tracks is confirmed, which one that
// has left never is. So after a departure, a frozen peer costs the whole timeout.
func (n *node) runRoundLocked(tick link.Tick, due bool) {
	r := &n.rounds
	if due && !tick.Leaderless && r.checking == 0 {
		r.checking = tick.TS
	}
	patient := tick.TS < r.checking+workload.Ticks(n.config.LeaderCheckTimeout.Duration())
	if r.checking == 0 || patient && tick.TS < r.departed+departureMemory && n.sharesShardLocked(tick.Frozen) {
		return
	}
	r.published++
	n.publishLocked(r.checking)
	r.checking = 0
}

// sharesShardLocked reports whether any of the nodes has a peer of a registered shard.
func (n *node) sharesShardLocked(nodes []topology.Node) (shares bool) {
	n.shards.Scan(func(_ workload.Row, s *shard) bool {
		shares = len(s.registrations) > 0 && slices.ContainsFunc(nodes, func(node topology.Node) bool { return slices.Contains(s.Peers[:], node) })
		return !shares && len(nodes) > 0
	})
	return shares
}

// listLocked reports whether the round lists a shard. TiKV fixes that list as the round before ends.
func (n *node) listLocked(s *shard) bool {
	if !n.config.LateFirstListing {
		return true
	}
	listed := s.nextRound == n.rounds.published
	if len(s.registrations) > 0 {
		s.nextRound = n.rounds.published + 1
	}
	return listed
}
