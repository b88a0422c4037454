package slots

import "github.com/fairfeed/fairfeed/internal/schedule/queue"

const (
	// wakesPerSecond is how many registrations that may wake a shard all pullers together send to one node. Each is a Raft read
	// on three nodes, and up to six lines of log. A second's worth must fit the 10,240 lines that TiKV queues: it drops the rest.
	wakesPerSecond = 1500
	// A node of over 16 cores gets more, in proportion to its read threads.
	wakesPerThread = wakesPerSecond / 12
	// savedTicks is how many ticks' wakes a puller may save up.
	savedTicks = 2
	// heardAfterTicks is how soon the pullers that begin together have heard of each other.
	heardAfterTicks = 2
)

// wakes paces one puller's registrations on one node.
type wakes struct {
	// allowed is how many may start now.
	allowed float64
	// waiting counts the waiting tasks that may wake their shards, by class.
	waiting [queue.Classes]int
	// ticks counts those in a row that found any.
	ticks int
}

// note follows a task that begins or ceases to wait.
func (w *wakes) note(t *Ticket, change int) {
	if t.wakes {
		w.waiting[t.task.Class] += change
	}
}

// refill adds a tick's wakes. They are divided among the pullers that want any, or among all until that is known.
func (w *wakes) refill(readThreads uint32, othersWaking, members int) {
	if w.ticks++; w.waiting == [queue.Classes]int{} {
		w.ticks = 0
	}
	sharers := max(members, 1)
	if w.ticks > heardAfterTicks {
		sharers = 1 + othersWaking
	}
	share := max(wakesPerSecond, wakesPerThread*float64(readThreads)) * tick.Seconds() / float64(sharers)
	w.allowed = min(w.allowed+share, max(savedTicks*share, 1))
}

// paced reports whether all that waits in a class must wait for the next tick.
// A task that wakes nothing lets those ahead of it pass too, rather than wait for them.
func (n *backlog) paced(class queue.Class) bool {
	waking := n.wakes.waiting[class]
	return n.wakes.allowed < 1 && waking > 0 && waking == n.waiting.Len(class)
}
