package placement

import (
	"slices"

	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/store/control"
	"github.com/fairfeed/fairfeed/lab/store/internal/link"
	"github.com/fairfeed/fairfeed/lab/store/internal/topology"
	"github.com/fairfeed/fairfeed/lab/workload"
)

// reshape is a set of changes to the topology that happen at once.
type reshape struct {
	At    uint64
	Swaps []swap
}

// swap replaces shards with others that cover the same keys.
type swap struct{ Old, New []topology.Shard }

func (s *server) applyReshapeLocked(r *reshape) {
	for _, swap := range r.Swaps {
		for _, shard := range swap.New {
			s.shards.Put(shard)
			s.lastID, s.term = max(s.lastID, shard.ID), shard.Term
			s.members[shard.Leader].starts = append(s.members[shard.Leader].starts, shard.Span.Lo)
		}
	}
	s.record.reshaped(r)
}

// reshapeLocked makes the swaps and tells the nodes concerned. Routes follow later.
func (s *server) reshapeLocked(cause string, swaps []swap, readyAt uint64) {
	if len(swaps) == 0 {
		return
	}
	updates := map[topology.Node]*link.Update{}
	updateFor := func(node topology.Node) *link.Update {
		if updates[node] == nil {
			updates[node] = &link.Update{}
		}
		return updates[node]
	}
	var heardFirst, heardLater []topology.Shard
	for _, swap := range swaps {
		for i := range swap.New {
			swap.New[i].Term, swap.New[i].ReadyAt = s.term+1, readyAt
			s.grantLocked(updateFor(swap.New[i].Leader), swap.New[i])
		}
		for _, old := range swap.Old {
			u := updateFor(old.Leader)
			u.Drops = append(u.Drops, link.Drop{ID: old.ID, Cause: cause, Successors: swap.New})
		}
		last := len(swap.New) - 1
		heardFirst, heardLater = append(heardFirst, swap.New[last]), append(heardLater, swap.New[:last]...)
	}
	now := s.oracle.now()
	s.commitLocked(&entry{Reshape: &reshape{At: now, Swaps: swaps}})
	for node, u := range updates {
		s.members[node].send(u)
	}
	// The staleness of a graceful change overlaps its outage.
	begins := max(now, readyAt-workload.Ticks(s.config.Handoff.Duration()))
	stale := s.config.RoutingStale.Duration()
	s.routes.publishAfter(workload.Duration(begins-now)+stale, heardFirst)
	s.routes.publishAfter(workload.Duration(begins-now)+stale+stale/4, heardLater)
}

func (s *server) afterHandoff() uint64 {
	return s.oracle.now() + workload.Ticks(s.config.Handoff.Duration())
}

func (s *server) sameZone(a, b topology.Node) bool {
	return s.config.ZoneOf(int(a)) == s.config.ZoneOf(int(b))
}

// withLeader returns the swap that makes a node the leader. If the node has no peer,
// it replaces the one in its zone, or else the old leader's.
func (s *server) withLeader(old topology.Shard, node topology.Node) swap {
	shard := old
	shard.Leader = node
	if !slices.Contains(old.Peers[:], node) {
		replaced := slices.IndexFunc(old.Peers[:], func(peer topology.Node) bool { return s.sameZone(peer, node) })
		if s.config.Zones == 0 || replaced < 0 {
			replaced = slices.Index(old.Peers[:], old.Leader)
		}
		shard.Peers[replaced] = node
		shard.ConfVer += 2
	}
	return swap{[]topology.Shard{old}, []topology.Shard{shard}}
}

// successorLocked picks another available node of the shard's group, for
// preference one that has a peer of it or one that has none. With zones only a move makes
// a new peer, in the old leader's zone, and an election needs both followers.
func (s *server) successorLocked(shard topology.Shard, preferPeer bool) (topology.Node, bool) {
	usable := func(node topology.Node) bool {
		return node != topology.NoNode && node != shard.Leader && s.members[node].available()
	}
	peers := slices.DeleteFunc(slices.Clone(shard.Peers[:]), func(node topology.Node) bool { return !usable(node) })
	if s.config.Zones > 0 && s.members[shard.Leader].session == nil && !s.canElectLocked(shard) {
		return topology.NoNode, false
	}
	if !preferPeer || len(peers) == 0 && s.config.Zones == 0 {
		group, _ := topology.Group(s.config, s.workload.Layout, shard.Span.Lo)
		size := group[1] - group[0]
		offset := s.random.IntN(size)
		for i := range size {
			if node := topology.Node(group[0] + (offset+i)%size); usable(node) && !slices.Contains(peers, node) && s.sameZone(node, shard.Leader) {
				return node, true
			}
		}
	}
	if len(peers) == 0 {
		return topology.NoNode, false
	}
	return peers[s.random.IntN(len(peers))], true
}

// reassignLocked gives new leaders to those of the shards that can have one.
func (s *server) reassignLocked(cause string, shards []topology.Shard, readyAt uint64) []swap {
	var swaps []swap
	for _, shard := range shards {
		if node, ok := s.successorLocked(shard, cause != scenario.Move); ok {
			swap := s.withLeader(shard, node)
			if cause == scenario.Move {
				swap.New[0].ConfVer = shard.ConfVer + 2
			}
			swaps = append(swaps, swap)
		}
	}
	s.reshapeLocked(cause, swaps, readyAt)
	return swaps
}

func (s *server) deposeLocked(m *member, readyAt uint64) {
	m.registrations = 0
	s.reassignLocked(scenario.ChangeLeaders, slices.DeleteFunc(s.ledByLocked(m), s.hibernatesLocked), readyAt)
}

// pickLocked returns up to count random, disjoint runs of neighbouring shards
// over span, leaving out those whose leader is away.
func (s *server) pickLocked(span workload.Span, count, neighbours int) (runs [][]topology.Shard) {
	lo, hi := s.shards.Ranks(span)
	choices := (hi - lo) / neighbours
	if choices <= 0 {
		return nil
	}
	lo += s.random.IntN((hi-lo)%neighbours + 1)
	// A Fisher-Yates shuffle that stores only what it has moved.
	moved := map[int]int{}
	for ; choices > 0 && len(runs) < count; choices-- {
		i := s.random.IntN(choices)
		choice := i + moved[i]
		moved[i] = choices - 1 + moved[choices-1] - i
		run := make([]topology.Shard, neighbours)
		for j := range run {
			run[j] = s.shards.Rank(lo + choice*neighbours + j)
		}
		if !slices.ContainsFunc(run, func(shard topology.Shard) bool { return s.members[shard.Leader].session == nil }) {
			runs = append(runs, run)
		}
	}
	return runs
}

// splitLocked cuts each shard's background rows into even parts.
func (s *server) splitLocked(shards []topology.Shard, parts int) int {
	var swaps []swap
	for _, old := range shards {
		rows := s.workload.Background(old.Span).Hi - old.Span.Lo
		var cuts []workload.Row
		for i, n := workload.Row(1), min(workload.Row(parts), rows); i < n; i++ {
			cuts = append(cuts, old.Span.Lo+rows*i/n)
		}
		if len(cuts) > 0 {
			swaps = append(swaps, s.cutLocked(old, cuts))
		}
	}
	s.reshapeLocked(scenario.Split, swaps, s.afterHandoff())
	return len(swaps)
}

// splitAtLocked makes a shard begin at each of the ascending rows, and returns those that did not before.
func (s *server) splitAtLocked(starts []workload.Row) (begun []topology.Shard) {
	var swaps []swap
	for len(starts) > 0 {
		old, _ := s.shards.At(starts[0])
		first, _ := slices.BinarySearch(starts, old.Span.Lo+1)
		end, _ := slices.BinarySearch(starts, old.Span.Hi)
		if first < end {
			swap := s.cutLocked(old, starts[first:end])
			swaps, begun = append(swaps, swap), append(begun, swap.New[1:]...)
		}
		starts = starts[end:]
	}
	s.reshapeLocked(scenario.Split, swaps, s.afterHandoff())
	return begun
}

// cutLocked leaves the id with the last part, and raises every part's version by the number of new shards, as TiKV does.
func (s *server) cutLocked(old topology.Shard, cuts []workload.Row) swap {
	last := old
	last.Version += uint32(len(cuts))
	var parts []topology.Shard
	for _, cut := range cuts {
		s.lastID++
		part := last
		part.ID, part.Span.Hi, last.Span.Lo = s.lastID, cut, cut
		parts = append(parts, part)
	}
	return swap{[]topology.Shard{old}, append(parts, last)}
}

// mergeLocked merges each run into a random one of its shards.
func (s *server) mergeLocked(runs [][]topology.Shard) (consumed int) {
	var swaps []swap
	for _, run := range runs {
		group, _ := topology.Group(s.config, s.workload.Layout, run[0].Span.Lo)
		merged, sameGroup := run[s.random.IntN(len(run))], true
		merged.Span = workload.Span{Lo: run[0].Span.Lo, Hi: run[len(run)-1].Span.Hi}
		for _, shard := range run {
			its, _ := topology.Group(s.config, s.workload.Layout, shard.Span.Lo)
			sameGroup = sameGroup && its == group
			merged.LostAt = max(merged.LostAt, shard.LostAt)
			merged.Version = max(merged.Version, shard.Version+2)
		}
		if sameGroup {
			swaps = append(swaps, swap{run, []topology.Shard{merged}})
			consumed += len(run)
		}
	}
	s.reshapeLocked(scenario.Merge, swaps, s.afterHandoff())
	return consumed
}

// handOffLocked moves one step's share of a node's leaders away.
func (s *server) handOffLocked(m *member, h control.Handover) {
	led := s.ledByLocked(m)
	swaps := s.reassignLocked(scenario.ChangeLeaders, led[:(len(led)+h.Steps-1)/h.Steps], s.afterHandoff())
	s.amendLocked(m, func(m *membership) {
		m.Draining = true
		for _, swap := range swaps {
			m.Lent = append(m.Lent, swap.Old[0].Span.Lo)
		}
	})
}

// takeBackLocked returns one step's share of them.
func (s *server) takeBackLocked(m *member, h control.Handover) {
	step := m.Lent[:(len(m.Lent)+h.Steps-1)/h.Steps]
	s.amendLocked(m, func(m *membership) { m.Draining, m.Lent = false, m.Lent[len(step):] })
	var swaps []swap
	taken := map[uint64]bool{}
	for _, row := range step {
		if shard, _ := s.shards.At(row); m.available() && shard.Leader != m.Node && !taken[shard.ID] {
			swaps, taken[shard.ID] = append(swaps, s.withLeader(shard, m.Node)), true
		}
	}
	s.reshapeLocked(scenario.ChangeLeaders, swaps, s.afterHandoff())
	s.adoptStrandedLocked(s.oracle.now())
}
