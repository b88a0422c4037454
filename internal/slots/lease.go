package slots

import "time"

// Leases are counted in ticks rather than read off a clock, so that a puller
// that wakes from a pause does not take everyone else for dead.
const (
	// tick is the interval between heartbeats, and between attempts to connect.
	tick = 200 * time.Millisecond
	// leaseTicks is how long a peer may be silent before it is given up.
	leaseTicks = 5
	// patienceTicks is how long a lender waits for all borrowers to agree on a
	// home. It outlasts a lease, and a connection's back-off.
	patienceTicks = 10
)
