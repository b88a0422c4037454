package slots

import (
	"math"
	"sync"
	"time"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/schedule/queue"
)

// term is how long a slot is lent for. Until it is over, one task follows another on the slot without
// a word to the home. Asking each time would idle the slot for a round trip, and cost two messages a page.
const term = 250 * time.Millisecond

// borrower holds this puller's own tasks, from Submit to Release.
type borrower struct {
	self string
	now  func() time.Duration
	// wake is raised when there are tickets to start or news for the own lender.
	wake wait.Signal

	mu        sync.Mutex // guards the rest, and every backlog and link
	nodes     map[uint64]*backlog
	members   []string
	aside     []string         // the members that are no homes
	homes     []string         // the other members, if reachable; empty until members are known
	links     map[string]*link // to every member, and always to self
	starting  []*Ticket        // have a slot, and await the call of Start
	feedRates map[uint64]uint64
	// standbysAllowed is how many more of their registrations may start.
	standbysAllowed int
	// loadsMessage has loads for the other pullers. It is replaced, never changed.
	loads        map[uint64]load
	loadsMessage *peerv1.NodeLoads
}

// backlog is the borrower's work on one storage node.
type backlog struct {
	borrower *borrower
	id       uint64
	waiting  queue.Backlog[*Ticket]
	borrowed [queue.Classes]uint32 // running on the home's slots
	// window holds the registrations that run without a slot, which inWindow counts by class.
	window   queue.Window
	inWindow [queue.Classes]uint32
	// The home has allowed a wide window until wideUntil. It takes the window for wide until it hears that wide is false.
	wideUntil time.Duration
	wide      bool
	// took is how long the last served task of each class spent at the node, or 0 if that is unknown. ended is when it ended.
	took, ended [queue.Classes]time.Duration
	// registration is a running mean of the time for which those that met no crowd held a slot.
	registration time.Duration
	others       occupancy
	home         *link // nil until members are known
	probe        probe
	wakes        wakes
	readPool     readPool
	// changed is set while the home has not heard the latest. The backlog is then in home.changed.
	changed bool
}

func newBorrower(self string, now func() time.Duration) *borrower {
	b := &borrower{self: self, now: now, wake: wait.NewSignal(), nodes: make(map[uint64]*backlog), standbysAllowed: math.MaxInt, loadsMessage: &peerv1.NodeLoads{}}
	b.links = map[string]*link{self: {addr: self, wake: b.wake, reachable: true}}
	return b
}

func (b *borrower) submit(node uint64, t *Ticket) {
	b.mu.Lock()
	defer b.mu.Unlock()
	n := b.nodes[node]
	if n == nil {
		n = &backlog{borrower: b, id: node, home: b.links[homeOf(node, b.homes)]}
		for range savedTicks {
			n.wakes.refill(0, 0, len(b.members))
		}
		b.nodes[node] = n
	}
	t.node = n
	if n.registrations() == 0 {
		n.window.Restart()
	}
	if class := t.task.Class; n.borrowed[class] == 0 && b.now() > n.ended[class]+tookHoldsFor {
		n.took[class] = 0
	}
	n.waiting.Add(&t.task)
	n.wakes.note(t, +1)
	n.fillWindow()
	if t.task.Waiting() {
		n.touch()
	}
}

// release ends a task. served says whether the node saw it through.
func (b *borrower) release(t *Ticket, served bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	n, class := t.node, t.task.Class
	if t.task.Waiting() {
		n.waiting.Remove(&t.task)
		n.wakes.note(t, -1)
		n.touch()
		return
	}
	n.probe.finished()
	now := b.now()
	t.held = now - t.startedAt
	switch {
	case served && class.Registers():
		n.window.Served(int(t.outstanding), int(t.together), t.held, now)
		n.timeRegistration(t)
	case served:
		n.measure(t)
	case class.Registers():
		n.window.Shrink()
	}
	if t.inWindow {
		n.inWindow[class]--
		n.window.Leave()
	} else {
		if n.borrowed[class]--; class != queue.Page {
			n.others.add(t.held, now)
		}
		n.handOn(t, now)
	}
	n.fillWindow()
}

// measure follows a task that proved to be served only after its release.
func (b *borrower) measure(t *Ticket) {
	b.mu.Lock()
	defer b.mu.Unlock()
	t.node.measure(t)
}

func (n *backlog) measure(t *Ticket) {
	n.took[t.task.Class], n.ended[t.task.Class] = max(t.held/(1+time.Duration(t.moreCalls))-n.window.Wire(), 1), n.borrower.now()
}

// refuse follows the node's answer of "busy" to a task. If it has a slot, that counts as a page's from now on.
func (b *borrower) refuse(t *Ticket) {
	b.mu.Lock()
	defer b.mu.Unlock()
	n := t.node
	n.window.Hold(b.now() + closedFor)
	if !t.task.Waiting() && !t.inWindow {
		n.borrowed[t.task.Class]--
		n.borrowed[queue.Page]++
		t.task.Class, t.termEnd = queue.Page, 0
		n.touch()
	}
}

// holdsUpAQueue reports whether t has a place in the window, for which many registrations wait.
func (b *borrower) holdsUpAQueue(t *Ticket) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	waiting := 0
	for class := range queue.Classes {
		if class.Registers() {
			waiting += t.node.waiting.Len(class)
		}
	}
	return t.inWindow && waiting > longQueue
}

// takeStarting returns the tickets that were given a slot since the last call.
func (b *borrower) takeStarting() []*Ticket {
	b.mu.Lock()
	defer b.mu.Unlock()
	tickets := b.starting
	b.starting = nil
	return tickets
}

// handOn gives the slot of a finished task to the next of its lane, or else back to the home.
// It goes back early if any other lane of this puller's is waiting for its turn, but for those of its class with a lower priority. Standbys need no such haste, and their short
// tasks would spend most of their share on the way to the home if they gave way to each page.
func (n *backlog) handOn(finished *Ticket, now time.Duration) {
	keeps := now < finished.termEnd && finished.task.Owner != LongOwner // the home must know when each of those starts
	for lane := range n.waiting.Lanes() {
		outranked := lane.Class == finished.task.Class && lane.Priority > finished.task.Priority
		keeps = keeps && (lane == finished.task.Lane || outranked || lane.Class == queue.Standby || finished.task.Class == queue.Standby && !lane.Class.Registers())
	}
	if !keeps || !n.use(finished.task.Lane, finished.termEnd) {
		n.touch()
	}
}

// holds reports whether a class's tasks must wait, whatever is free.
func (n *backlog) holds(class queue.Class) bool {
	return class == queue.Standby && n.borrower.standbysAllowed == 0 || n.paced(class)
}

// use starts a lane's first task on a slot that the home granted. If it cannot, the next report gives the slot back.
func (n *backlog) use(lane queue.Lane, termEnd time.Duration) (started bool) {
	t, _, _ := n.waiting.First(lane)
	if t == nil || n.probe.unanswered || n.holds(lane.Class) {
		return false
	}
	t.Value.termEnd = termEnd
	n.borrowed[lane.Class]++
	n.start(t)
	return true
}

func (n *backlog) start(t *queue.Task[*Ticket]) {
	n.waiting.Take(t)
	if n.wakes.note(t.Value, -1); t.Value.wakes {
		n.wakes.allowed = max(n.wakes.allowed-1, 0)
	}
	if t.Class == queue.Standby {
		n.borrower.standbysAllowed--
	}
	t.Value.startedAt, t.Value.outstanding = n.borrower.now(), uint16(min(n.registrations(), math.MaxUint16))
	if t.Class.Registers() {
		t.Value.together = uint16(min(n.window.Send(t.Value.startedAt), math.MaxUint16))
	}
	t.Value.crowded = (n.window.Used() > 1 || t.Class == queue.Standby) && t.Owner != LongOwner
	n.borrower.starting = append(n.borrower.starting, t.Value)
	n.borrower.wake.Raise()
}

// touch notes that the home must be told about the node.
func (n *backlog) touch() {
	if n.home != nil && !n.changed {
		n.changed, n.home.changed = true, append(n.home.changed, n)
		n.home.wake.Raise()
	}
}
