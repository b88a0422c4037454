package queue

import "time"

// StandingWork is how long a registration may spend at its node, waiting and running, before the window shrinks.
// It is therefore about how much work all windows together keep in front of a recovery, or of another client.
const StandingWork = 25 * time.Millisecond

// togetherWithin is how long after the first a registration counts as sent together with it.
const togetherWithin = time.Millisecond

// Window says how many registrations one puller may have outstanding on one node, besides those that hold a slot.
//
// A registration often costs the node less than the way there and back. If each held a slot for that
// long, the node would mostly idle. So a puller also sends as many as the node answers for it within a round
// trip and StandingWork. That fills the wire at any distance, and needs no estimate of what a catch-up costs.
//
// Slow answers leave a window of one, whether the catch-ups are long, the node is crowded or the puller's
// stream is behind. The slots then do the work. The zero value is a window of one.
type Window struct {
	// extra is the size less one, and used is how many registrations are in the window now.
	extra, used int
	// wire is how long a request and its answer are on their way.
	wire time.Duration
	// growsFrom is when a window that the node has found too large may grow again.
	growsFrom time.Duration
	// together is how many registrations have been sent together, from sentAt on.
	together int
	sentAt   time.Duration
	// Saturated says that answers wait at the puller for a processor. A slow one then says nothing of the node, and
	// a narrower window would only make each registration dearer.
	Saturated bool
}

// Used returns how many registrations are in the window.
func (w *Window) Used() int { return w.used }

// Wire returns how long a request and its answer are on their way.
func (w *Window) Wire() time.Duration { return w.wire }

// Room returns how many registrations to send now. Requests that leave together share a packet, and so do
// their answers. So it is 0 until the node has got through about half of the standing work.
func (w *Window) Room() int {
	size := 1 + w.extra
	batch := size * int(StandingWork/2) / int(w.wire+StandingWork)
	if free := size - w.used; free >= batch {
		return free
	}
	return 0
}

// Enter puts a registration into the window.
func (w *Window) Enter() { w.used++ }

// Leave takes a registration out of the window.
func (w *Window) Leave() { w.used-- }

// Send notes a registration, in or outside the window, and returns how many have now been sent together.
func (w *Window) Send(now time.Duration) (together int) {
	if now > w.sentAt+togetherWithin {
		w.sentAt, w.together = now, 0
	}
	w.together++
	return w.together
}

// SetWire gives the round trip to the node, and how long packets now wait on the puller's own link. That wait
// is part of the wire: taken for the node's queue, it would narrow the window whenever the link is full, as it is
// after a fault. Only so much of it counts, since all that is on its way reaches the node together when the link clears.
func (w *Window) SetWire(roundTrip, linkQueue time.Duration) {
	w.wire = roundTrip + min(linkQueue, StandingWork)
}

// Restart precedes a new run of registrations, whose catch-ups may be far longer than the last one's.
func (w *Window) Restart() { w.extra = 0 }

// Served notes that a registration has caught up, in or outside the window. It was the
// last of the puller's outstanding ones when it was sent, so the node served that many in the time that it took.
// A saturated puller may have had the answers to some of those, unread. It counts only the ones that it sent together,
// up to this one, since no slow answer will correct a window that has grown too wide.
//
// The size takes one step towards what that pace allows. So it can double in a round
// trip, and one catch-up that is far quicker or slower than the rest changes little.
func (w *Window) Served(outstanding, together int, took, now time.Duration) {
	wire, served := min(w.wire, took), outstanding
	if w.Saturated {
		served, took = together, took+togetherWithin
	}
	// The last term rounds up by the share of a registration's time that it spends on the wire, where it is in nobody's way.
	allowed := time.Duration(served)*(wire+StandingWork) + wire
	switch fits := min(int(allowed/max(took, 1)), 2*outstanding); {
	case fits < 1+w.extra && !w.Saturated:
		w.Shrink()
	case fits > 1+w.extra && now >= w.growsFrom:
		w.extra++
	}
}

// Shrink follows a task whose end says nothing of the node's pace, such as an error.
func (w *Window) Shrink() { w.extra = max(w.extra-1, 0) }

// Hold keeps the window from growing until then. It follows an answer of "busy":
// each refusal also shrinks the window by one, which leaves the size that the node accepts.
func (w *Window) Hold(until time.Duration) { w.growsFrom = until }
