package admission

import (
	"cmp"
	"math"
	"slices"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/schedule/queue"
)

// Ticket is a snapshot's place in the Line.
type Ticket struct {
	Name string
	// ID is the timestamp at which it joined. It is 0 for a snapshot that has yet to join, which counts as the youngest.
	ID       uint64
	Priority queue.Priority
	Rolling  bool
	// Shards is its size at acceptance, Left how many it has to go, and Nodes how many hold them.
	Shards, Left uint64
	Nodes        int
	// Owed is the keys that it has yet to read, if it can take them from other snapshots' pages. Census counts them.
	Owed   keys.Set
	Census *Census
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

func compareTurns(a, b Ticket) int {
	return cmp.Or(cmp.Compare(a.Priority, b.Priority), cmp.Compare(a.Rank(), b.Rank()))
}

const (
	// maxNamed is how many of the snapshots ahead a forecast names.
	maxNamed = 5
	// maxSharers is how many rolling snapshots of one size are searched for common keys. Any more count in full.
	maxSharers = 64
)

// Line is the unfinished snapshots, in the order that the scheduler serves them. The zero value is empty.
type Line struct {
	lanes map[queue.Lane][]place
	// sharers has, for each size, the first tickets whose Owed is known.
	sharers map[uint64][]sharer
	// nodes is about how many the snapshots are spread over.
	nodes int
}

type place struct {
	Ticket
	// through is the shards left to read for this snapshot and for those before it in its lane.
	through uint64
}

type sharer struct {
	Ticket
	// through is the keys that this snapshot and those before it owe.
	through keys.Set
}

// NewLine sorts tickets in place.
func NewLine(tickets []Ticket) Line {
	slices.SortFunc(tickets, compareTurns)
	line, left := Line{lanes: map[queue.Lane][]place{}, sharers: map[uint64][]sharer{}}, map[queue.Lane]uint64{}
	for _, ticket := range tickets {
		lane, before := ticket.Lane(), line.readBefore(ticket)
		left[lane] += ticket.Left - min(ticket.shardsIn(before), ticket.Left)
		line.lanes[lane], line.nodes = append(line.lanes[lane], place{ticket, left[lane]}), max(line.nodes, ticket.Nodes)
		if sharers := line.sharers[lane.Owner]; len(ticket.Owed) > 0 && len(sharers) < maxSharers {
			line.sharers[lane.Owner] = append(sharers, sharer{ticket, before.Union(ticket.Owed)})
		}
	}
	return line
}

// readBefore returns the keys that rolling snapshots of ticket's size will read before its turn comes.
func (l Line) readBefore(ticket Ticket) (set keys.Set) {
	for _, s := range l.sharers[ticket.Lane().Owner] {
		if compareTurns(s.Ticket, ticket) < 0 {
			set = s.through
		}
	}
	return set
}

func (t Ticket) shardsIn(set keys.Set) uint64 {
	if len(t.Owed) == 0 {
		return 0
	}
	return t.Census.Count(t.Owed.Intersect(set))
}

// Rivals is the other snapshots' work, in shards on each node.
type Rivals struct {
	// Ahead goes before any of ours in its lane. Above has a higher priority, and Below a lower one.
	Ahead, Above, Below float64
	// Behind names the last few snapshots of Ahead and Above, nearest first.
	Behind []string
	// Beside takes turns with ours, and has an entry for each other lane of its priority.
	Beside []float64
	// Shared is how many of our shards, on all nodes, they will read for us.
	Shared float64
	// Nodes is how many their work was divided by.
	Nodes float64
}

// Rivals returns what the holder of ticket has to share the store with, whether or not it is in the line yet.
func (l Line) Rivals(ticket Ticket) Rivals {
	rivals := Rivals{Shared: float64(ticket.shardsIn(l.readBefore(ticket))), Nodes: float64(max(l.nodes, ticket.Nodes, 1))}
	var before []place
	for lane, places := range l.lanes {
		if lane == ticket.Lane() {
			ahead, _ := slices.BinarySearchFunc(places, ticket, func(p place, t Ticket) int { return compareTurns(p.Ticket, t) })
			if places = places[:ahead]; ahead == 0 {
				continue
			}
		}
		switch work := float64(places[len(places)-1].through) / rivals.Nodes; {
		case lane == ticket.Lane():
			rivals.Ahead = work
		case lane.Priority < ticket.Priority:
			rivals.Above += work
		case lane.Priority > ticket.Priority:
			rivals.Below += work
			continue
		default:
			rivals.Beside = append(rivals.Beside, work)
			continue
		}
		before = append(before, places[max(len(places)-maxNamed, 0):]...)
	}
	slices.SortFunc(before, func(a, b place) int { return compareTurns(b.Ticket, a.Ticket) })
	for _, p := range before[:min(len(before), maxNamed)] {
		rivals.Behind = append(rivals.Behind, p.Name)
	}
	return rivals
}

// during returns how much of the rivals' work is done by the time that so much of our own is: before it, and by turns with it.
func (r Rivals) during(own float64) (ahead, beside float64) {
	for _, lane := range r.Beside {
		beside += min(lane, own+r.Ahead)
	}
	turns := own + r.Ahead + beside
	above := r.Above
	if r.Shared == 0 { // or else it waits for their pages
		above = min(above, turns*queue.TurnsInARow)
	}
	return r.Ahead + above, beside + min(r.Below, turns/queue.TurnsInARow)
}
