package queue

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// Node is one storage node's slots. There is one for each, so a full or hung node blocks no other.
// Time changes the order of claims but never whether one may start, so there is no wake-up to lose.
type Node[T any] struct {
	cap int
	// pageCap is how many of the slots pages may hold.
	pageCap int
	// excess is how many tasks run beyond the cap because it was lowered or
	// they were adopted. Running() <= cap + excess.
	excess int
	// all sums the holders, but for those that are set aside.
	all, aside Holder
	// claims is in order of arrival. There are few: at most one for each puller and lane.
	claims []*Claim[T]
	// starts counts the slots that have been granted. It is the clock by which classTurns and laneTurns note each one's last turn.
	starts     uint64
	classTurns [Classes]uint64
	laneTurns  map[Lane]laneTurn
	streaks    [Classes]streaks
}

// laneTurn is when a lane's last round ended, and how many turns it has taken since.
type laneTurn struct {
	ended uint64
	taken int
}

// Holder counts the slots that one puller holds on one node.
type Holder struct {
	running [Classes]int
	aside   bool
}

// Held returns the number of slots.
func (h *Holder) Held() (slots int) {
	for _, n := range h.running {
		slots += n
	}
	return slots
}

// Claim stands for all of a puller's waiting tasks in one lane, with the order of the first.
// All but its lane may change while it waits.
type Claim[T any] struct {
	Order
	// Ranks is how many ranks wait in the lane. Each brings it a turn, which goes to the lowest.
	Ranks  int
	Holder *Holder
	Value  T

	waiting bool
}

// Waiting reports whether the claim is in a queue.
func (c *Claim[T]) Waiting() bool { return c.waiting }

// NewNode returns an empty queue with the given number of slots.
func NewNode[T any](slots int) *Node[T] {
	return &Node[T]{cap: slots, pageCap: math.MaxInt, laneTurns: make(map[Lane]laneTurn)}
}

// SetCap changes the number of slots. Running tasks are never interrupted: after
// a cut, nothing starts until enough of them have finished.
func (n *Node[T]) SetCap(slots int) {
	n.cap = slots
	n.excess = max(0, n.Running()-n.cap)
}

// SetPageCap keeps the slots beyond so many from pages.
func (n *Node[T]) SetPageCap(slots int) { n.pageCap = slots }

// capped reports whether a claim must wait though a slot is free.
func (n *Node[T]) capped(c *Claim[T]) bool {
	return c.Class == Page && n.all.running[Page] >= n.pageCap
}

// startable reports whether Next has anything to return.
func (n *Node[T]) startable() bool {
	return n.Running() < n.cap && slices.ContainsFunc(n.claims, func(c *Claim[T]) bool { return !n.capped(c) })
}

// Running returns the number of slots in use.
func (n *Node[T]) Running() int { return n.all.Held() }

// RunningIn returns the number of slots that a class holds.
func (n *Node[T]) RunningIn(class Class) int { return n.all.running[class] }

// Add makes a claim wait, unless it does.
func (n *Node[T]) Add(c *Claim[T]) {
	if !c.waiting {
		n.claims, c.waiting = append(n.claims, c), true
	}
}

// Remove cancels a claim, if it waits.
func (n *Node[T]) Remove(c *Claim[T]) {
	if c.waiting {
		i := slices.Index(n.claims, c)
		n.claims, c.waiting = slices.Delete(n.claims, i, i+1), false
	}
}

// Next gives a free slot to a claim, which it removes and returns. It returns nil if no slot is free or nothing waits.
func (n *Node[T]) Next(now time.Duration) *Claim[T] {
	if !n.startable() {
		return nil
	}
	c := n.pick(now)
	ranks := n.ranksIn(c.Lane)
	n.Remove(c)
	n.starts++
	turn := n.laneTurns[c.Lane]
	turn.taken++
	if turn.taken >= ranks {
		turn = laneTurn{ended: n.starts}
	}
	n.classTurns[c.Class], n.laneTurns[c.Lane] = n.starts, turn
	n.streaks[c.Class].take(c.Priority)
	n.count(c.Holder, c.Class, 1)
	return c
}

// pick is the whole ordering rule for slots.
//
// Strict priority would let endless errors starve a scan, and plain aging would let a
// scan's pages all grow old together and pass every recovery. With shares, a class that
// holds nothing gets the next slot, and the weights divide the rest.
func (n *Node[T]) pick(now time.Duration) *Claim[T] {
	var overdue [Classes]bool
	for _, c := range n.claims {
		overdue[c.Class] = overdue[c.Class] || c.Due <= now
	}
	share := func(c *Claim[T]) float64 {
		if n.capped(c) {
			return math.Inf(1)
		}
		return float64(n.all.running[c.Class]) / float64(c.Class.weight(overdue[c.Class]))
	}
	return slices.MinFunc(n.claims, func(a, b *Claim[T]) int {
		return cmp.Or(
			cmp.Compare(share(a), share(b)),
			cmp.Compare(n.classTurns[a.Class], n.classTurns[b.Class]),
			cmp.Compare(a.Class, b.Class),
			n.streaks[a.Class].compare(a.Priority, b.Priority),
			cmp.Compare(n.laneTurns[a.Lane].ended, n.laneTurns[b.Lane].ended),
			cmp.Compare(a.Owner, b.Owner),
			cmp.Compare(a.Rank, b.Rank),
			// A puller that is slow, or cut off from the node, gives its slots back late. By turns it would soon have them all.
			cmp.Compare(a.Holder.running[a.Class], b.Holder.running[b.Class]),
		)
	})
}

// ranksIn returns how many ranks wait in a lane. That is a lower bound: the same rank may wait at several pullers, and each names only its first.
func (n *Node[T]) ranksIn(lane Lane) (ranks int) {
	firsts := make(map[uint64]bool)
	for _, c := range n.claims {
		if c.Lane == lane {
			firsts[c.Rank] = true
			ranks = max(ranks, c.Ranks, len(firsts))
		}
	}
	return ranks
}

// Adopt counts tasks that already run, such as those started by the node's previous scheduler.
func (n *Node[T]) Adopt(h *Holder, class Class, tasks int) {
	n.count(h, class, tasks)
	n.excess = min(n.excess+tasks, max(0, n.Running()-n.cap))
}

// Finish frees the slots of running tasks.
func (n *Node[T]) Finish(h *Holder, class Class, tasks int) {
	if tasks > h.running[class] {
		panic("queue: more tasks finished than started")
	}
	n.count(h, class, -tasks)
	if !h.aside {
		n.excess = max(0, n.excess-tasks)
	}
}

// SetAside makes a holder's tasks take no slot and no share of their class, or ends that.
// If stuck tasks filled that share, the class would get no slot for as long as another waits.
func (n *Node[T]) SetAside(h *Holder, aside bool) {
	if h.aside == aside {
		return
	}
	for class, tasks := range h.running {
		n.total(h.aside).running[class] -= tasks
		n.total(aside).running[class] += tasks
	}
	h.aside, n.excess = aside, max(0, n.Running()-n.cap)
}

func (n *Node[T]) count(h *Holder, class Class, tasks int) {
	h.running[class] += tasks
	n.total(h.aside).running[class] += tasks
}

func (n *Node[T]) total(aside bool) *Holder {
	if aside {
		return &n.aside
	}
	return &n.all
}
