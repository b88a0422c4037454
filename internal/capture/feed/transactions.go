package feed

import (
	"time"

	"github.com/fairfeed/fairfeed/internal/capture/locks"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

const (
	// regroupAfter is the age at which a transaction's shards stop holding back their group.
	regroupAfter = time.Second
	// hiddenLockAfter is how far a shard with no known lock may trail before one is looked for.
	hiddenLockAfter = 30 * time.Second
	// reregisterAfter is the least time between registrations behind a lock: five seconds, and a margin for the feed's clock.
	reregisterAfter = 5500 * time.Millisecond

	heldByTransaction = "a long transaction holds it"
)

// examineLocksLocked moves a shard that a long transaction holds into a group
// named after that transaction, as the store gives a whole group the minimum of
// its shards.
func (n *node) examineLocksLocked(s *shard) {
	f, startTS := n.feed, s.rows.OldestLock()
	if startTS == never {
		// The store sends no prewrites for imports and some DDL, but their locks hold the shard all the same.
		// A shard that has only just gone live is left out: after a slow start, millions are that far behind.
		if n.heldForLocked(s.checkpoint()) >= hiddenLockAfter && n.heldForLocked(s.liveAt) >= locks.Lifetime {
			f.resolver.Report(s.route, s.checkpoint())
		}
		return
	}
	if n.reportLocksLocked(s) < regroupAfter {
		return
	}
	groupFits := tso.Sub(startTS, s.group) < reregisterAfter
	if groupFits || s.behindLock && tso.Sub(f.Now(), s.liveAt) < reregisterAfter {
		return
	}
	f.metrics.retries.WithLabelValues("long_transaction").Inc()
	f.interruptLocked(s)
	s.group, s.attempt.cause = max(startTS, s.checkpoint()), heldByTransaction
	f.enqueueLocked(s)
}

// noteLocksLocked records whether the registration that s has just caught up on may have
// been made behind a lock. After an error it may, even if the lock has gone since.
func (n *node) noteLocksLocked(s *shard) {
	s.behindLock = s.attempt.cause != "" || tso.Sub(max(n.feed.Now(), n.pulse.highTS), s.rows.OldestLock()) >= regroupAfter/2
}

// reportLocksLocked tells the resolver of each transaction in s that may be dead, and returns the age of
// the oldest lock. A frozen node strands many transactions, and reporting only the oldest would clear them one by one.
func (n *node) reportLocksLocked(s *shard) (oldest time.Duration) {
	var last uint64
	for startTS, seenTS := range s.rows.OpenLocks() {
		age := n.heldForLocked(seenTS)
		if startTS != last && age >= locks.Lifetime {
			n.feed.resolver.Report(s.route, startTS)
			last = startTS
		}
		oldest = max(oldest, age)
	}
	return oldest
}

// heldForLocked returns the age of ts by the stream's highest resolved timestamp, since a stream that is behind
// would make every lock look old. If locks hold all of the stream's shards, that stands still, and the store's clock is used.
func (n *node) heldForLocked(ts uint64) time.Duration {
	if age := tso.Sub(n.feed.Now(), ts); age >= locks.Lifetime && n.pulse.stopped() {
		return age
	}
	return tso.Sub(n.pulse.highTS, ts)
}
