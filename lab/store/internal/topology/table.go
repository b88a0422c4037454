package topology

import (
	"iter"
	"maps"
	"sort"

	"github.com/tidwall/btree"

	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/workload"
)

// FirstID is the id of initial shard 0. The other initial shards follow in order.
const FirstID = 10_000

// Table is a set of disjoint shards. Reads may be concurrent with each other.
type Table struct {
	layout *workload.Layout
	shards *btree.Map[workload.Row, Shard]
	// starts locates the shards that were ever put. The others are where they began.
	starts map[uint64]workload.Row
}

// Group returns the nodes that may lead a shard starting at row, and the first
// initial shard that is dealt to them.
func Group(s *scenario.Store, l *workload.Layout, row workload.Row) (nodes scenario.Nodes, first int) {
	for _, p := range s.Placement {
		if l.Span(p.Range).Contains(row) {
			return p.Nodes, int(p.Range[0])
		}
	}
	return scenario.Nodes{0, s.Nodes}, 0
}

// NewTable returns the initial shards, their leaders dealt round-robin.
func NewTable(s *scenario.Store, l *workload.Layout) *Table {
	t := &Table{layout: l, shards: new(btree.Map[workload.Row, Shard]), starts: map[uint64]workload.Row{}}
	for i := range s.Shards {
		shard := Shard{ID: FirstID + uint64(i), Span: l.Span(scenario.Range{float64(i), float64(i + 1)}), Version: 1, ConfVer: 1}
		if i == s.Shards-1 {
			shard.Span.Hi = l.End()
		}
		nodes, first := Group(s, l, shard.Span.Lo)
		if s.Zones == 0 {
			shard.Peers = dealPeers(nodes, i-first)
		} else {
			shard.Peers = dealPeersToZones(s, nodes, i-first)
		}
		shard.Leader = shard.Peers[0]
		t.shards.Load(shard.Span.Lo, shard)
	}
	return t
}

// dealPeers returns those of a group's turn-th shard, the leader first.
// Followers rotate, so that a dead node's shards spread over all the others.
func dealPeers(group scenario.Nodes, turn int) [3]Node {
	size := group[1] - group[0]
	peers := [3]Node{Node(group[0] + turn%size), NoNode, NoNode}
	for p := 1; p < min(size, len(peers)); p++ {
		peers[p] = Node(group[0] + (turn+1+(turn/size+p)%(size-1))%size)
	}
	return peers
}

// dealPeersToZones is dealPeers with a zone for each peer. Neighbouring shards are led in different zones.
func dealPeersToZones(s *scenario.Store, group scenario.Nodes, turn int) (peers [3]Node) {
	for p, zone := range dealPeers(scenario.Nodes{0, s.Zones}, turn) {
		nodes, draw := s.NodesIn(int(zone), group), uint64(turn/s.Zones)
		if p > 0 {
			draw = workload.Hash(uint64(turn), uint64(p))
		}
		peers[p] = Node(nodes[0] + int(draw%uint64(nodes[1]-nodes[0])))
	}
	return peers
}

// Clone returns an independent copy, sharing memory until either changes. It counts as a write.
func (t *Table) Clone() *Table {
	return &Table{layout: t.layout, shards: t.shards.Copy(), starts: maps.Clone(t.starts)}
}

// Len returns the number of shards.
func (t *Table) Len() int { return t.shards.Len() }

// At returns the shard that holds row.
func (t *Table) At(row workload.Row) (Shard, bool) {
	for s := range t.Over(workload.Span{Lo: row, Hi: row + 1}) {
		return s, true
	}
	return Shard{}, false
}

// StartingAt returns the shard whose first row is row.
func (t *Table) StartingAt(row workload.Row) (Shard, bool) { return t.shards.Get(row) }

// ByID returns the shard with an id.
func (t *Table) ByID(id uint64) (Shard, bool) {
	start, ok := t.starts[id]
	if !ok {
		start = t.layout.RowAt(float64(id - FirstID))
	}
	s, ok := t.shards.Get(start)
	return s, ok && s.ID == id
}

// Over yields in order the shards that overlap span.
func (t *Table) Over(span workload.Span) iter.Seq[Shard] {
	return Overlapping(t.shards, span, func(s Shard) workload.Span { return s.Span })
}

// Overlapping yields in order the values that overlap span, from a map of disjoint spans by their start.
func Overlapping[V any](m *btree.Map[workload.Row, V], span workload.Span, spanOf func(V) workload.Span) iter.Seq[V] {
	return func(yield func(V) bool) {
		from := span.Lo
		m.Descend(from, func(start workload.Row, v V) bool {
			if spanOf(v).Contains(from) {
				from = start
			}
			return false
		})
		m.Ascend(from, func(start workload.Row, v V) bool { return start < span.Hi && yield(v) })
	}
}

// Ranks returns the places [lo, hi) in key order of the shards that overlap span, in a table with no holes.
func (t *Table) Ranks(span workload.Span) (lo, hi int) {
	return sort.Search(t.Len(), func(i int) bool { return t.Rank(i).Span.Hi > span.Lo }),
		sort.Search(t.Len(), func(i int) bool { return t.Rank(i).Span.Lo >= span.Hi })
}

// Rank returns the i-th shard in key order.
func (t *Table) Rank(i int) Shard {
	_, s, _ := t.shards.GetAt(i)
	return s
}

// Put adds a shard and removes the whole of each one that it overlaps, as PD
// does. It changes nothing if any of those is newer.
func (t *Table) Put(s Shard) {
	var replaced []workload.Row
	for old := range t.Over(s.Span) {
		if old.Term > s.Term {
			return
		}
		replaced = append(replaced, old.Span.Lo)
	}
	for _, start := range replaced {
		if start != s.Span.Lo {
			t.shards.Delete(start)
		}
	}
	t.shards.Set(s.Span.Lo, s)
	t.starts[s.ID] = s.Span.Lo
}
