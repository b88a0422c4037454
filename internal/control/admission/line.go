package admission

import (
	"cmp"
	"math"
	"slices"

	"github.com/fairfeed/fairfeed/internal/schedule/queue"
)

// Ticket is a snapshot's place in the Line.
type Ticket struct {
	Name string
	// ID rises from one subscription to the next. It is 0 for a snapshot that has yet to join, which counts as the youngest.
	ID       uint64
	Priority queue.Priority
	Rolling  bool
	// Shards is its size at acceptance, Left how many it has to go, and Nodes how many hold them.
	Shards, Left uint64
	Nodes        int
}

// Lane is the scheduler's: snapshots within a factor of about eight in size share one, and lanes take turns.
func (t Ticket) Lane() queue.Lane {
	lane := queue.BySize(queue.Page, t.Shards)
	lane.Priority = t.Priority
	return lane
}

// Rank orders a lane, lowest first. Exact snapshots lead, since the store keeps every old version while they wait. Then the oldest does.
// Ranks are even, so that a job can put some of its reads before its others.
func (t Ticket) Rank() uint64 {
	rank := cmp.Or(t.ID, math.MaxInt64>>1) << 1
	if t.Rolling {
		rank |= 1 << 63
	}
	return rank
}

func compareRanks(a, b Ticket) int { return cmp.Compare(a.Rank(), b.Rank()) }

// Line is the unfinished snapshots, in the order that the scheduler serves them. The zero value is empty.
type Line struct {
	lanes map[queue.Lane][]place
	// nodes is about how many the snapshots are spread over.
	nodes int
}

type place struct {
	Ticket
	// through is the shards left of this snapshot and of the older ones in its lane.
	through uint64
}

// NewLine sorts tickets in place.
func NewLine(tickets []Ticket) Line {
	slices.SortFunc(tickets, compareRanks)
	line, left := Line{lanes: map[queue.Lane][]place{}}, map[queue.Lane]uint64{}
	for _, ticket := range tickets {
		lane := ticket.Lane()
		left[lane] += ticket.Left
		line.lanes[lane], line.nodes = append(line.lanes[lane], place{ticket, left[lane]}), max(line.nodes, ticket.Nodes)
	}
	return line
}

// Rivals is the other snapshots' work, in shards on each node.
type Rivals struct {
	// Ahead goes before any of ours. Behind names the last snapshot of it.
	Ahead  float64
	Behind string
	// Beside takes turns with ours, and has an entry for each other lane.
	Beside []float64
}

// Rivals returns what the holder of ticket has to share the store with, whether or not it is in the line yet.
func (l Line) Rivals(ticket Ticket) Rivals {
	var rivals Rivals
	nodes := float64(max(l.nodes, ticket.Nodes, 1))
	for lane, places := range l.lanes {
		if lane != ticket.Lane() {
			rivals.Beside = append(rivals.Beside, float64(places[len(places)-1].through)/nodes)
			continue
		}
		older, _ := slices.BinarySearchFunc(places, ticket, func(p place, t Ticket) int { return compareRanks(p.Ticket, t) })
		if older > 0 {
			rivals.Ahead, rivals.Behind = float64(places[older-1].through)/nodes, places[older-1].Name
		}
	}
	return rivals
}
