package slots

import (
	"time"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
)

// Whatever makes a puller take less goes by the clock, so that it holds after a
// pause. Whatever makes it take more is counted in its own ticks, so that one
// that wakes from a pause does not take everyone else for dead.
const (
	// tick is the interval between heartbeats, and between attempts to connect.
	tick = 200 * time.Millisecond
	// leaseTicks is how long a peer is trusted after it last heard from this puller.
	leaseTicks = 5
	lease      = leaseTicks * tick
	// partingTicks is how long a borrower's tasks stay counted once its stream has broken.
	// That is long enough for it to connect again, or for the nodes to notice its death.
	partingTicks = 3
	// patienceTicks is how long a lender waits for all borrowers to agree on a
	// home. It outlasts a lease, and a connection's back-off.
	patienceTicks = 10
	// holdTicks is how long a lapsed borrower keeps more than its share of a node's slots.
	holdTicks = 15
	// absenceTicks is how long a member that has never connected is awaited, and one whose stream broke is taken for dead.
	// Slots are kept that long for one that a node does not answer.
	absenceTicks = 50
)

// leaseEnd returns until when a message vouches for its sender. That counts from
// the last thing that the sender had heard from this puller, not from the
// message's arrival: it may have waited in a buffer while either of them stalled.
func leaseEnd(stamp *peerv1.Stamp, now time.Duration) time.Duration {
	if echo := time.Duration(stamp.GetEchoNanos()); echo > 0 && echo < now {
		return echo + lease
	}
	return now + lease
}
