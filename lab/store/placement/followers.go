package placement

import (
	"slices"

	"github.com/fairfeed/fairfeed/lab/store/internal/link"
	"github.com/fairfeed/fairfeed/lab/store/internal/mvcc"
	"github.com/fairfeed/fairfeed/lab/store/internal/topology"
	"github.com/fairfeed/fairfeed/lab/workload"
)

// Followers keep nothing. For each stale read they ask placement what their peer would hold.

// replicaLocked answers a follower's read at ts.
func (s *server) replicaLocked(m *member, id, ts uint64) *link.Replica {
	shard, ok := s.shards.ByID(id)
	if !ok || !slices.Contains(shard.Peers[:], m.Node) {
		return nil
	}
	replica := &link.Replica{Shard: shard, SafeTS: s.safeTSLocked(m, shard)}
	if ts <= replica.SafeTS {
		var data link.Update
		s.grantLocked(&data, shard)
		replica.Entries, replica.Cleared = data.Entries, data.Cleared
	}
	return replica
}

// safeTSLocked returns the timestamp up to which a follower has all of a shard's commits, or 0.
//
// In TiKV each node resolves the shards that it leads every 20 s, and tells their followers. That is apart from the
// feed's rounds. A lock holds the result back, and a peer that is new or has restarted has none until the next round.
func (s *server) safeTSLocked(follower *member, shard topology.Shard) uint64 {
	interval := workload.Ticks(s.config.SafeTSInterval.Duration())
	heard := s.members[shard.Leader].lastSeen
	phase := workload.Hash(s.scenario.Seed, uint64(shard.Leader)) % interval
	round := heard - (heard+phase)%interval
	if round < max(shard.ReadyAt, follower.session.began, s.flashbacks[shard.ID]) {
		return 0
	}
	safe := s.workload.Settled(shard.Span, round)
	for _, run := range s.workload.Runs() {
		lo, hi := run.Over(shard.Span)
		locked := mvcc.Stretch{Run: run.Number, Lo: max(lo, run.Finished(round)), Hi: min(hi, run.Prewritten(round))}
		if locked.Lo < locked.Hi && !s.data.Cleared.Covers(locked) {
			safe = min(safe, run.StartTS)
		}
	}
	if s.data.Len() == 0 {
		return safe
	}
	for e := range s.data.Entries(s.workload.Bounds(shard.Span)) {
		if e.Lock.Writes() {
			safe = min(safe, e.Lock.StartTS)
		}
		for _, later := range e.Versions[e.At(round):] {
			safe = min(safe, later.StartTS)
		}
	}
	return safe
}

// canElectLocked reports whether a shard whose leader is gone has the votes for another: those of both followers.
func (s *server) canElectLocked(shard topology.Shard) bool {
	return !slices.ContainsFunc(shard.Peers[:], func(node topology.Node) bool {
		return node != shard.Leader && s.members[node].session == nil
	})
}
