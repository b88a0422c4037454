package feed

import (
	"errors"
	"slices"
	"time"

	"github.com/fairfeed/fairfeed/internal/capture/keyspace"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

const (
	// unresolvedTicks is how long an open stream may go without a resolved timestamp. It is generous: a frozen
	// peer delays each round of a sound node by six seconds, and the keepalive ends a dead connection sooner anyway.
	unresolvedTicks = 20 * ticksPerSecond
	// routeProbes is how many of an absent node's shards are looked up in each tick.
	routeProbes = 16
)

var (
	errNodeUnresolved = errors.New("it has stopped resolving its shards")
	errFailedOver     = errors.New("it is silent, and its shards have new leaders")
)

// refuses reports whether an attempt must be parked until the node is up or its shard has a new leader.
func (n *node) refuses(a *attempt) bool {
	return n.state == nodeDown || n.state == nodeDoubted && !a.testsNode
}

// judgeSilenceLocked looks for evidence against a node that is down or silent. After a pause or a partition
// a stream carries on where it stopped, which is far cheaper than starting over, so silence alone does not end it.
// The caller holds both mutexes.
func (n *node) judgeSilenceLocked() {
	p := &n.pulse
	switch reason := reasonToEnd(nodeSilence{p.unresolvedTicks, p.patience(), n.state == nodeUp}); {
	case reason == endUnresolved:
		n.cancel(errNodeUnresolved)
	case reason == endToTestNode:
		n.doubtLocked()
	case n.state == nodeDoubted && p.unresolvedTicks <= p.patience():
		n.state = nodeUp
		n.unparkLocked(len(n.parked))
	}
	if n.state == nodeDoubted && p.quietTicks == p.patience()+1 {
		n.feed.store.Disconnect(n.id) // its reads are holding slots
	}
	if n.state == nodeDown && len(n.parked) > 0 {
		n.wakeDialer.Raise()
	}
	n.unparkLocked(routeProbes)
	if n.deserted.Swap(false) {
		n.recallLocked()
	}

	probed := 0
	if p.silent() {
		probed = n.probeRoutesLocked()
	}
	// A sound node that this puller cannot hear still hands a few shards over. A quarter of the sample means a failover.
	n.departuresNeeded = (probed + 3) / 4
	if n.state == nodeDown {
		n.departuresNeeded = 1
	}
}

// doubtLocked tests a silent node by registering one of its shards again. If the node is well and has only lost
// the registrations, that shard brings rounds again. The sweep then finds the others unlisted, and registers them too.
func (n *node) doubtLocked() {
	n.feed.logger.Warn("a storage node is silent", "node", n.id, "shards", n.shards.count())
	n.state = nodeDoubted
	n.parkQueuedLocked()
	s := n.anyInitializedLocked()
	for other := range n.shards.all() {
		if other.initialized && other.rows.OldestLock() == never && n.feed.mayRegisterAgain(other) {
			s = other // Its catch-up brings no locks again.
			break
		}
	}
	n.feed.interruptLocked(s)
	s.attempt.cause, s.attempt.testsNode = "its node is silent", true
	n.feed.enqueueLocked(s)
}

// probeRoutesLocked has the router look up some shards that stay registered, and returns how many.
func (n *node) probeRoutesLocked() int {
	n.probes = n.probes[:0]
	for s := range n.shards.all() {
		if len(n.probes) == routeProbes {
			break
		}
		n.probes = append(n.probes, s.Span())
	}
	n.feed.wakeRouter.Raise()
	return len(n.probes)
}

// noteDepartureLocked follows a look-up that found one of the node's shards led
// elsewhere. If the node is away, the rest may be too. The caller holds the feed's mutex.
func (n *node) noteDepartureLocked() {
	n.departuresNeeded--
	if n.departedSince++; n.departedSince >= routeProbes && len(n.returned) > 0 {
		n.deserted.Store(true)
	}
	switch {
	case reasonToEnd(departure{n.departuresNeeded, n.state == nodeDown}) == endFailedOver:
		n.cancel(errFailedOver)
	case n.departuresNeeded == 0:
		n.unparkLocked(len(n.parked))
	}
}

// recallLocked looks up again the shards that have been queued for the node since it came back.
// A node that restarts before its failover leads none of them, though the placement server still
// said so, and each would otherwise wait for a slot only to be refused. The caller holds both mutexes.
func (n *node) recallLocked() {
	n.returned = slices.DeleteFunc(n.returned, func(s *shard) bool { return s.stream() != n.stream || s.State() == live })
	n.departedSince = 0
	for _, s := range n.returned {
		if s.State() == queued {
			n.dequeueLocked(s)
			n.feed.backOffLocked(s, time.Now())
		}
	}
}

// parkQueuedLocked takes the node's shards out of the scheduler, which grants nothing
// on a node that does not answer. A queued shard cannot take a new route. The caller holds both mutexes.
func (n *node) parkQueuedLocked() {
	for _, s := range n.feed.table.Find(keys.Set{keys.Everything}, func(leaf *keyspace.Summary) bool { return leaf.States[queued] > 0 }) {
		if s.State() == queued && s.stream() == n.stream {
			n.dequeueLocked(s)
			n.parkLocked(s)
		}
	}
}

func (n *node) dequeueLocked(s *shard) {
	n.feed.interruptLocked(s)
	// Its slot may have been granted already, and must not be used.
	next := *s.attempt
	s.attempt.abandoned, s.attempt = true, &next
}

func (n *node) parkLocked(s *shard) {
	s.SetState(parked)
	n.parked = append(n.parked, s)
}

// unparkLocked sends the first count parked shards to look up their routes.
func (n *node) unparkLocked(count int) {
	now := time.Now()
	count = min(count, len(n.parked))
	for _, s := range n.parked[:count] {
		switch {
		case s.State() != parked || s.stream() != n.stream:
		case n.feed.onStandby(s): // a whole node's routes take several look-ups, and nobody waits for these
			n.feed.backOffLocked(s, now)
		default:
			n.feed.backOffLocked(s, now.Add(-time.Nanosecond))
		}
	}
	clear(n.parked[:count])
	n.parked = n.parked[count:]
}
