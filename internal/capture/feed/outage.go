package feed

import (
	"errors"
	"time"
)

const (
	// A node that still sends rows gets longer to resolve them, as it may be in the midst of a huge transaction.
	unresolvedTicks = 5 * ticksPerSecond
	// A silent stream is kept for about as long as registering its shards again would
	// take. By maxDoubtTicks, the connection's keepalive is asking the same question.
	registrationsPerTick = 25
	maxDoubtTicks        = 10 * ticksPerSecond
	// parkedProbes is how many of an absent node's shards are looked up in each tick.
	parkedProbes = 16
	// failoverQuorum is how many of those must have new leaders before a silent node's
	// stream is given up. Fewer may be ordinary moves, off a node that is only cut off from here.
	failoverQuorum = parkedProbes / 4
)

var (
	errNodeQuiet      = errors.New("it has gone quiet")
	errNodeUnresolved = errors.New("it has stopped resolving its shards")
	errFailedOver     = errors.New("it is silent, and its shards have new leaders")
)

// refuses reports whether a must wait for the node, or for new leaders.
func (n *node) refuses(a *attempt) bool { return n.down || n.doubted && !a.scout }

// judgeSilenceLocked returns why the stream should be given up. After a pause or a
// partition it carries on where it stopped, which is far cheaper than starting over,
// so silence alone only puts the node in doubt. New leaders settle the matter.
func (n *node) judgeSilenceLocked() error {
	p := &n.pulse
	patience := p.patience()
	if p.quietTicks == patience+1 {
		n.feed.store.Disconnect(n.id) // its reads are holding slots
	}
	silent := p.unresolvedTicks > patience
	if !silent && !n.doubted {
		return nil
	}

	n.lockFeed()
	defer n.feed.mu.Unlock()
	grace := min(n.shards.count/registrationsPerTick, maxDoubtTicks)
	switch {
	case !silent:
		n.doubted = false
		n.unparkLocked(len(n.parked))
	case p.quietTicks > patience+grace:
		return errNodeQuiet
	case p.unresolvedTicks > max(patience, unresolvedTicks)+grace:
		return errNodeUnresolved
	case !n.doubted:
		n.doubtLocked()
	default:
		n.departures = 0
		n.unparkLocked(parkedProbes)
	}
	return nil
}

// doubtLocked parks a few live shards, whose routes will show a failover. Another is registered
// again: if the node is well and only its registrations are lost, that one's rounds will show
// the rest to be silent. One always stays, since nothing is expected of a stream that has none.
func (n *node) doubtLocked() {
	n.feed.logger.Warn("a storage node is silent", "node", n.id, "shards", n.shards.count)
	n.doubted, n.failingOver, n.departures = true, false, 0
	var sample []*shard
	for s := range n.shards.all() {
		if s.initialized {
			if sample = append(sample, s); len(sample) > parkedProbes {
				break
			}
		}
	}
	for i, s := range sample[1:] {
		n.feed.interruptLocked(s)
		s.attempt.cause, s.attempt.scout = "its node is silent", i == 0
		n.feed.enqueueLocked(s)
	}
}

// noteDepartureLocked follows a look-up that found one of the node's shards led
// elsewhere. If the node is away, the rest may be too. The caller holds the feed's mutex.
func (n *node) noteDepartureLocked() {
	switch {
	case n.failingOver:
	case n.doubted:
		if n.departures++; n.departures < failoverQuorum {
			return
		}
		n.cancel(errFailedOver)
	case n.down:
		n.unparkLocked(len(n.parked))
	}
	n.failingOver = true
}

// probeParked asks after a node that is down, and after new leaders for its shards.
func (n *node) probeParked() {
	n.feed.mu.Lock()
	defer n.feed.mu.Unlock()
	if len(n.parked) > 0 {
		n.wakeDialer.Raise()
	}
	if n.failingOver {
		n.failingOver = false
		n.unparkLocked(len(n.parked))
	}
	n.unparkLocked(parkedProbes)
}

func (n *node) parkLocked(s *shard) {
	s.setState(parked)
	n.parked = append(n.parked, s)
}

// unparkLocked sends the first count parked shards to look up their routes.
func (n *node) unparkLocked(count int) {
	now := time.Now()
	count = min(count, len(n.parked))
	for _, s := range n.parked[:count] {
		switch {
		case s.state != parked || s.route.Node != n.id:
		case n.feed.onStandby(s): // a whole node's routes take several look-ups, and nobody waits for these
			n.feed.backOffLocked(s, now)
		default:
			n.feed.backOffLocked(s, now.Add(-time.Nanosecond))
		}
	}
	clear(n.parked[:count])
	n.parked = n.parked[count:]
}
