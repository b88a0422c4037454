package feed

import (
	"context"
	"math"
	"time"

	"github.com/fairfeed/fairfeed/internal/capture/assembly"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/schedule/slots"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

type state uint8

const (
	unfollowed state = iota
	lookingUp        // the router is asking for its route
	backingOff       // in Feed.retries
	parked           // its node is down
	queued           // waiting for a scan slot
	catchingUp       // registered, and not yet initialized
	live
	polled   // kept up by catch-ups alone
	replaced // no longer in the table
)

// never is the resolved and since timestamps of an unfollowed range, so that a minimum
// of the first ignores it and a maximum of the second reveals it. It never leaves the package.
const never = math.MaxUint64

// shard is one entry of the table: a shard of the store, or a range for which
// no route is known. There are millions, so what a healthy one does not need
// hangs off pointers, and what each resolved round touches fits a cache line.
type shard struct {
	// While it is queued, registered or polled, its node's mutex guards resolved, start, unverified, round,
	// initialized, behindLock and rows, and other fields change under both mutexes.

	// resolved is the store's word that no more commits will come at or below it, or 0 before the store
	// has spoken for all of the range. It is published as leaf.resolved[slot], and is all that readers see.
	resolved uint64
	group    uint64
	// unverified is the history check that its catch-up awaits, if any.
	unverified *awaitedCheck
	leaf       *leaf
	slot       uint16
	// round is the stream's round in which it was last listed.
	round       uint16
	state       state
	initialized bool
	// recovered says that the shard last went live, at liveAt, after an error.
	recovered bool
	// behindLock says that a transaction may have held it when it was last registered.
	behindLock bool
	// start is where this feed chose to begin. A transaction may still commit below it.
	start   uint64
	rows    assembly.Shard
	attempt *attempt // nil while live or unfollowed
	liveAt  uint64
	// since is the timestamp above which the log was given all of its changes.
	since uint64
	// route has a Shard of 0 if only the range is known, and perhaps a Version below which routes are stale.
	route tikv.Route
}

// attempt is the effort to get a shard live.
type attempt struct {
	// began is the first error, or the moment when it was first wanted.
	began    time.Time
	failures int
	cause    string
	// due is when it leaves backingOff. It then registers if hinted, and looks up its route if not.
	due    time.Time
	hinted bool
	// retrySameAt is when a route that has not changed is worth trying again.
	retrySameAt time.Time
	// ticket is its place in the scheduler's queue, and slot the same as its node came to know it.
	ticket, slot *slots.Ticket
	// nodeTS is the highest timestamp that its node had resolved when it was registered there.
	nodeTS uint64
	// evenInDoubt says that it is registered again to test a silent node.
	evenInDoubt bool
	// abandoned says that the shard is no longer followed.
	abandoned bool
	// quietTicks counts watchdog ticks since its catch-up last brought a row.
	quietTicks, stalls int
	// Until pollUntil it is polled rather than registered. stopPoll ends the poll that is under way.
	pollUntil time.Time
	stopPoll  context.CancelFunc
	// inDoubt says that its catch-up is whole, and is held until its history check is over.
	inDoubt bool
}

func (s *shard) span() keys.Range  { return s.route.Range }
func (s *shard) published() uint64 { return s.leaf.resolved[s.slot] }
func (s *shard) registered() bool  { return s.state == catchingUp || s.state == live }

// checkpoint returns the timestamp above which its changes are still wanted.
func (s *shard) checkpoint() uint64 { return max(s.start, s.resolved) }

func (s *shard) setResolved(ts uint64) {
	s.resolved = ts
	s.publishResolved()
}

func (s *shard) publishResolved() {
	c := s.leaf
	c.resolved[s.slot] = s.resolved
	if c.lowestKnown { // a needless write would take the leaf from the other cores' caches
		c.lowestKnown = false
	}
}

func (s *shard) setSince(ts uint64) {
	c := s.leaf
	c.summaryKnown = c.summaryKnown && ts >= s.since
	s.since, c.summary.since = ts, max(c.summary.since, ts)
}

func (s *shard) setState(to state) {
	s.leaf.summary.states[s.state]--
	s.leaf.summary.states[to]++
	s.state = to
}
