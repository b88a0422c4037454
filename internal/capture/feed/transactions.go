package feed

import (
	"time"

	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

const (
	// regroupAfter is the age at which a transaction's shards stop holding back their group.
	regroupAfter = time.Second
	// resolveAfter is the age at which a transaction may be dead: the store's shortest lock lifetime.
	resolveAfter = 3 * time.Second
	// resolverNotice is how long before that the resolver hears of it, so that it need not wait for a sweep.
	resolverNotice = time.Second
	// hiddenLockAfter is how far a shard with no known lock may trail before one is looked for.
	hiddenLockAfter = 30 * time.Second
	// reregisterAfter is the least time between registrations behind a lock: five seconds, by a clock that is read ten times a second.
	reregisterAfter = 5500 * time.Millisecond
	// groupSlack allows for the groups that were skipped because their names were in use.
	groupSlack = 16

	heldByTransaction = "a long transaction holds it"
)

// examineLocksLocked moves a shard that a long transaction holds into a group
// named after that transaction, as the store gives a whole group the minimum of
// its shards.
func (n *node) examineLocksLocked(s *shard) {
	f, startTS := n.feed, s.oldestLock()
	if startTS == never {
		// The store hides the prewrites of some transactions, but not their hold. A
		// shard that has only just caught up is as far behind, and a slow start has millions.
		if n.heldForLocked(s.resolved) >= hiddenLockAfter && n.heldForLocked(s.liveAt) >= resolveAfter {
			f.blockLocked(s, s.resolved)
		}
		return
	}
	if n.heldForLocked(startTS) < regroupAfter {
		return
	}
	n.reportLocksLocked(s, startTS)
	groupFits := s.group > groupSlack && tso.Sub(startTS, s.group) < reregisterAfter
	if groupFits || s.behindLock && tso.Sub(f.Now(), s.liveAt) < reregisterAfter {
		return
	}
	f.metrics.retries.WithLabelValues("long_transaction").Inc()
	f.interruptLocked(s)
	s.group, s.attempt.cause = max(startTS, s.resolved), heldByTransaction
	f.enqueueLocked(s)
}

// noteLocksLocked records whether the registration that s has just caught up on may have
// been made behind a lock. After an error it may, even if the lock has gone since.
func (n *node) noteLocksLocked(s *shard) {
	s.behindLock = s.attempt.cause != "" || tso.Sub(max(n.feed.Now(), n.pulse.highTS), s.oldestLock()) >= regroupAfter/2
}

// reportLocksLocked tells the resolver of each transaction in s that may soon be dead.
// A frozen node strands many at once, and they must not wait for each other.
func (n *node) reportLocksLocked(s *shard, oldest uint64) {
	last := uint64(never)
	report := func(startTS uint64) {
		if startTS != last && n.heldForLocked(startTS) >= resolveAfter-resolverNotice {
			n.feed.blockLocked(s, startTS)
		}
		last = startTS
	}
	report(oldest) // its locks may have been shed
	for l := s.locks; l != nil; l = l.next {
		report(l.id.startTS)
	}
}

// heldForLocked returns the age of ts. A stream may itself be behind, so it goes
// by the stream's own clock, unless a lock has stopped that.
func (n *node) heldForLocked(ts uint64) time.Duration {
	if age := tso.Sub(n.feed.Now(), ts); age >= resolveAfter && n.pulse.stopped() {
		return age
	}
	return tso.Sub(n.pulse.highTS, ts)
}

func (f *Feed) blockLocked(s *shard, startTS uint64) {
	if f.blocked == nil {
		f.blocked = make(map[uint64]map[uint64]tikv.Route)
	}
	if f.blocked[startTS] == nil {
		f.blocked[startTS] = make(map[uint64]tikv.Route)
	}
	f.blocked[startTS][s.route.Shard] = s.route
	f.wakeResolver.Raise()
}
