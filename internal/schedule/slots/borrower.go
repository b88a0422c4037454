package slots

import (
	"sync"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/schedule/queue"
)

// quantum is how long a grant lasts. A registration can take less than the round trip
// to the home, so within it the next of its lane follows on the same slot without asking.
const quantum = 40 * time.Millisecond

// borrower holds this puller's own tasks, from Submit to Release.
type borrower struct {
	self string
	now  func() time.Duration
	// wake is raised when there are tickets to start or news for the own lender.
	wake wait.Signal

	mu       sync.Mutex // guards the rest, and every backlog and link
	nodes    map[uint64]*backlog
	members  []string
	homes    []string         // the reachable members; empty until members are known
	links    map[string]*link // to every member, and always to self
	starting []*Ticket        // have a slot, and await the call of Start
}

// backlog is the borrower's work on one storage node.
type backlog struct {
	borrower *borrower
	id       uint64
	waiting  queue.Backlog[*Ticket]
	borrowed [queue.Classes]uint32 // running on the home's slots
	spare    *Ticket               // running on the spare; nil only if no registration waits
	home     *link                 // nil until members are known
	probe    probe
	// changed holds the lanes that the home has not heard the latest of. Unless
	// it is empty, the backlog is in home.changed.
	changed map[queue.Lane]struct{}
}

func newBorrower(self string, now func() time.Duration) *borrower {
	b := &borrower{self: self, now: now, wake: wait.NewSignal(), nodes: make(map[uint64]*backlog)}
	b.links = map[string]*link{self: {addr: self, wake: b.wake, reachable: true}}
	return b
}

func (b *borrower) submit(node uint64, t *Ticket) {
	b.mu.Lock()
	defer b.mu.Unlock()
	n := b.nodes[node]
	if n == nil {
		n = &backlog{borrower: b, id: node, changed: make(map[queue.Lane]struct{})}
		n.home = b.links[homeOf(node, b.homes)]
		b.nodes[node] = n
	}
	t.node = n
	n.waiting.Add(&t.task)
	n.touch(t.task.Lane)
	n.fillSpare()
}

func (b *borrower) release(t *Ticket) {
	b.mu.Lock()
	defer b.mu.Unlock()
	switch n := t.node; {
	case t.task.Waiting():
		n.waiting.Remove(&t.task)
		n.touch(t.task.Lane)
	case t == n.spare:
		n.spare = nil
		n.probe.finished()
		n.fillSpare()
	default:
		n.borrowed[t.task.Class]--
		n.probe.finished()
		n.touch(t.task.Lane)
		if t.task.Class.Registers() && b.now() < t.grantEnd {
			n.use(t.task.Lane, t.grantEnd)
		}
	}
}

// closeSlot counts the slot of a started task as a page's from now on.
func (b *borrower) closeSlot(t *Ticket) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if n := t.node; !t.task.Waiting() && t != n.spare {
		n.borrowed[t.task.Class]--
		n.borrowed[queue.Page]++
		t.task.Class = queue.Page
		n.touch(t.task.Lane)
	}
}

// takeStarting returns the tickets that were given a slot since the last call.
func (b *borrower) takeStarting() []*Ticket {
	b.mu.Lock()
	defer b.mu.Unlock()
	tickets := b.starting
	b.starting = nil
	return tickets
}

// fillSpare starts a waiting registration without asking the home.
func (n *backlog) fillSpare() {
	if n.spare != nil {
		return
	}
	if t := n.waiting.InTurn(); t != nil && t.Class.Registers() {
		n.spare = t.Value
		n.start(t)
	}
}

// use spends a slot that the home granted. If the lane has emptied meanwhile,
// the next report gives the slot back.
func (n *backlog) use(lane queue.Lane, grantEnd time.Duration) {
	if t, _ := n.waiting.First(lane); t != nil {
		t.Value.grantEnd = grantEnd
		n.borrowed[lane.Class]++
		n.start(t)
	}
}

func (n *backlog) start(t *queue.Task[*Ticket]) {
	n.waiting.Take(t)
	n.touch(t.Lane)
	n.borrower.starting = append(n.borrower.starting, t.Value)
	n.borrower.wake.Raise()
}

// touch notes that the home must be told about a lane.
func (n *backlog) touch(lane queue.Lane) {
	if n.home == nil {
		return
	}
	if len(n.changed) == 0 {
		n.home.changed = append(n.home.changed, n)
		n.home.wake.Raise()
	}
	n.changed[lane] = struct{}{}
}
