package slots

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/fairfeed/fairfeed/internal/schedule/queue"
)

const (
	// closedFor outlasts the pause before a refused task tries again.
	closedFor = time.Second
	// A closed window sends the next registration to a slot, where it displaces a page. But the windows themselves can fill
	// a node, and get every place closed while it stands idle. So one opens after reopenAfter if over longQueue registrations
	// wait, which leaves enough of them to claim the slots.
	reopenAfter = 50 * time.Millisecond
	longQueue   = 8
)

// LongOwner is the Owner of registrations and reads of history that are known to bring a long catch-up.
// They start only on a slot, and only while no puller's window is wide.
const LongOwner = math.MaxUint64

// Task is work that needs a slot on one storage node.
type Task struct {
	Node     uint64
	Class    queue.Class
	Priority queue.Priority
	// Owner is whom the task takes turns for. An owner's tasks start in order of Rank, then of Due.
	Owner, Rank uint64
	// Since is when the wait began, and Due when the task becomes urgent. The zero time means now.
	Since, Due time.Time
	// Wakes marks a registration that may wake a hibernated shard, and that no established stream waits for. Those are paced.
	Wakes bool
	// Start is called once the task has a slot, from the broker's goroutine
	// with no lock held. It must not block for long and may race with Release.
	Start func(*Ticket)
}

// Ticket is a submitted task. A cold start holds millions, so it is kept small.
type Ticket struct {
	task  queue.Task[*Ticket]
	node  *backlog
	start func(*Ticket)
	// termEnd is when its slot must go back to the home.
	termEnd time.Duration
	// held is how long it had its slot, once it has been released.
	startedAt, held time.Duration
	// outstanding is how many registrations the puller had at the node at startedAt, this one included. It sent together of them at once.
	outstanding, together uint16
	// inWindow says that it started without a slot, and crowded is as in Crowded.
	inWindow, crowded bool
	wakes             bool
	// moreCalls counts those of Next.
	moreCalls uint8
	released  atomic.Bool
}

// Crowded reports whether the task may wait at its node among many: it started beside a wide window, or is a standby's, which may have none.
// If it proves long, its owner should cancel it, and submit it again for LongOwner.
func (t *Ticket) Crowded() bool { return t.crowded }

// Next notes that a read makes another call on its slot. Only one of them is at the node at a time, so they are measured one by one.
func (t *Ticket) Next() { t.moreCalls++ }

// Release cancels a waiting task or frees a started one's slot. The broker has no
// timeout of its own, so every started task must be released. Release is
// idempotent, never blocks and never calls a Start.
func (t *Ticket) Release() {
	if !t.released.Swap(true) {
		t.node.borrower.release(t, false)
	}
}

// Served is Release for a task that the node has done. Only such a task says how long the next will take, since an error
// comes at once. That sizes the node's window, and decides how many reads may run beside it.
// A read that gave up its slot before it knew the outcome may call Served after Release.
func (t *Ticket) Served() {
	if !t.released.Swap(true) {
		t.node.borrower.release(t, true)
	} else {
		t.node.borrower.measure(t)
	}
}

// Refused is Release for a task that the node was too busy to take. Its slot, or its place in the window,
// stays closed for a while, and bulk work bears that: a registration gets the next slot all the same.
func (t *Ticket) Refused() {
	if !t.released.Swap(true) {
		t.node.borrower.refuse(t)
		t.reopen(closedFor)
	}
}

// reopen frees a refused task's place, at the latest after left.
func (t *Ticket) reopen(left time.Duration) {
	time.AfterFunc(reopenAfter, func() {
		if b := t.node.borrower; left <= reopenAfter || b.holdsUpAQueue(t) {
			b.release(t, false)
		} else {
			t.reopen(left - reopenAfter)
		}
	})
}

// Reclassify gives a task that is still waiting another class, due time and Wakes. It never blocks.
func (b *Broker) Reclassify(t *Ticket, class queue.Class, due time.Time, wakes bool) {
	b.borrower.mu.Lock()
	defer b.borrower.mu.Unlock()
	if !t.task.Waiting() {
		return
	}
	n := t.node
	n.waiting.Remove(&t.task)
	n.wakes.note(t, -1)
	t.task.Class, t.task.Due, t.wakes = class, b.offset(due), wakes
	n.waiting.Add(&t.task)
	n.wakes.note(t, +1)
	n.touch()
}
