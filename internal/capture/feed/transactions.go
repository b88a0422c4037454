package feed

import (
	"cmp"
	"time"

	"github.com/fairfeed/fairfeed/internal/capture/locks"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// A node may resolve a shard only as far as another of its group, so a long transaction would hold back shards that it
// does not touch. Its shards are therefore moved from sharedGroup to a group whose number is the transaction's start timestamp.
//
// A move takes a new registration, whose catch-up sends every open lock again. That can be much, so it is done at most once
// in five seconds. A shard therefore keeps its group through errors, splits and merges, and need not be moved after each.
//
// A lock holds its shard at the transaction's start, however brief it is. So a shard in which long transactions
// keep committing is held like one with a lasting lock. No one transaction can name its group, so it gets one of its own.

const (
	// sharedGroup is the group of every shard that no long transaction holds.
	sharedGroup = 1
	// ownGroups is how many shards at one checkpoint can each have a group. As timestamps, those span a few milliseconds.
	ownGroups = 1 << 20

	// regroupAfter is the age at which a transaction's shards stop holding back their group.
	regroupAfter = time.Second
	// A new registration joins a transaction's group if that is namedAfter old. It starts the five seconds if its catch-up finds
	// a lock that is behindLockAfter old. The second age is higher, or a shard could be put in sharedGroup and then be barred from leaving.
	namedAfter, behindLockAfter = regroupAfter / 4, 3 * regroupAfter / 4
	// reregisterAfter is the least time between registrations behind a lock: five seconds, and a margin for the feed's clock.
	reregisterAfter = 5500 * time.Millisecond
	// leaveAfter is how long a shard that may not be registered again yet can hold sharedGroup back. If its lock
	// then proves to be a live transaction's, the shard deregisters, and waits out reregisterAfter with no registration.
	leaveAfter = 2 * time.Second

	heldByTransaction = "a long transaction holds it"
	heldByGroup       = "a long transaction in other shards held it back"
)

// slowCommits is when a shard committed transactions that were regroupAfter old: first since it was last resolved that far, and last.
type slowCommits struct{ firstTS, lastTS uint64 }

// noteEndLocked goes by timestamps that the stream has brought, which are no further apart if it is behind.
// A rollback has none of its own, and counts as a commit at the latest.
func (n *node) noteEndLocked(s *shard, row *tikv.Row) {
	switch endTS := cmp.Or(row.CommitTS, max(n.pulse.highTS, n.transit.commitTS)); {
	case tso.Sub(endTS, row.StartTS) < regroupAfter:
	case s.slowCommits == nil:
		s.slowCommits = &slowCommits{endTS, endTS}
	case s.slowCommits.firstTS <= s.checkpoint():
		*s.slowCommits = slowCommits{endTS, endTS}
	default:
		s.slowCommits.lastTS = max(s.slowCommits.lastTS, endTS)
	}
}

// heldBySlowCommitsLocked reports whether they have gone on for longer than a round, and s has been resolved past none of them.
// Those that an outage has delayed come all at once.
func (n *node) heldBySlowCommitsLocked(s *shard) bool {
	slow, round := s.slowCommits, time.Duration(n.pulse.roundTicks)*tickInterval
	return slow != nil && slow.firstTS > s.checkpoint() && tso.Sub(slow.lastTS, slow.firstTS) >= max(round*3/2, regroupAfter)
}

// commitsSlowlyLocked reports whether s has had a slow commit of late, and has not been resolved past it.
func (n *node) commitsSlowlyLocked(s *shard) bool {
	slow := s.slowCommits
	return slow != nil && slow.lastTS > s.checkpoint() && n.heldForLocked(slow.lastTS) < reregisterAfter
}

// examineLocksLocked looks at a shard that is behind, and registers it again if it is in the wrong group.
func (n *node) examineLocksLocked(s *shard) {
	f := n.feed
	held := heldShard{
		lockAge: n.reportLocksLocked(s), registeredFor: tso.Sub(f.Now(), s.liveAt), roundTicks: n.pulse.roundTicks + n.pulse.lateTicks,
		shared: s.group == sharedGroup, groupFits: s.groupFitsItsLocks(), slowCommits: n.heldBySlowCommitsLocked(s), barred: !f.mayRegisterAgain(s),
	}
	switch behind := n.heldForLocked(s.checkpoint()); {
	case held.lockAge >= regroupAfter, !held.shared && n.commitsSlowlyLocked(s):
		s.heldUpSweeps = 0
	case held.shared && held.slowCommits:
	case !held.shared && behind >= regroupAfter:
		// Its own locks have gone, or went to the other half of a split. If the whole transaction is over, the next round will say so.
		held.heldUpTicks = int(s.heldUpSweeps) * ticksPerSweep
		s.heldUpSweeps++
	}
	switch reasonToEnd(held) {
	case endHeldByTransaction:
		n.regroupLocked(s, heldByTransaction, f.barredFor(s))
	case endHeldByGroup:
		n.regroupLocked(s, heldByGroup, 0)
		s.group = sharedGroup // after the deregistration, which must name the old one
	default:
	}
}

// mayRegisterAgain is asked before the feed ends a registration by its own choice.
func (f *Feed) mayRegisterAgain(s *shard) bool { return f.barredFor(s) <= 0 }

// barredFor returns what is left of the five seconds after a registration of s that may have been made behind a lock.
func (f *Feed) barredFor(s *shard) time.Duration {
	switch {
	case !s.initialized && s.State() == catchingUp: // its locks are not known yet
		return reregisterAfter - time.Since(s.attempt.registeredAt)
	case s.behindLock:
		return reregisterAfter - tso.Sub(f.Now(), s.liveAt)
	}
	return 0
}

// regroupLocked ends the registration of s now, and makes the next after pause.
func (n *node) regroupLocked(s *shard, cause string, pause time.Duration) {
	f := n.feed
	f.metrics.retries.WithLabelValues("long_transaction").Inc()
	f.interruptLocked(s)
	s.attempt.cause = cause
	if pause <= 0 {
		f.enqueueLocked(s)
		return
	}
	s.attempt.hinted = true
	f.backOffLocked(s, time.Now().Add(pause))
}

// groupFitsItsLocks reports whether s has no lock, or is in the group of a transaction that began at most a few seconds before its oldest.
func (s *shard) groupFitsItsLocks() bool {
	startTS := s.rows.OldestLock()
	return startTS == never || tso.Sub(startTS, s.group) < reregisterAfter
}

// nameGroupLocked picks the group of the next registration from the oldest lock, before the end of this one forgets the locks.
func (n *node) nameGroupLocked(s *shard) {
	switch {
	case n.heldBySlowCommitsLocked(s) || s.group != sharedGroup && n.commitsSlowlyLocked(s):
		s.group = s.checkpoint() + s.route.Shard%ownGroups
	case !s.groupFitsItsLocks():
		s.group = max(s.rows.OldestLock(), s.checkpoint())
	}
}

// chooseGroupLocked settles the group as s is registered. It returns s to sharedGroup if the transaction is over, or is still young.
func (n *node) chooseGroupLocked(s *shard) {
	if s.group < s.checkpoint() || tso.Sub(n.feed.estimatedNow(), s.group) < namedAfter {
		s.group = sharedGroup
	}
	for n.isRetiredLocked(s) {
		s.group++
	}
	s.heldUpSweeps = 0
}

// noteLocksLocked records whether the registration that s has just caught up on may have been made behind a lock.
// A recovery that was slow may have been, even if the lock had gone by the time that its catch-up ran.
func (n *node) noteLocksLocked(s *shard) {
	a := s.attempt
	s.behindLock = a.cause == heldByTransaction || a.cause != "" && time.Since(a.registeredAt) >= namedAfter ||
		tso.Sub(max(n.feed.estimatedNow(), n.pulse.highTS), s.rows.OldestLock()) >= behindLockAfter
}

// reportLocksLocked tells the resolver of each transaction in s that may be dead, and returns the age of
// the oldest lock. A frozen node strands many transactions, and reporting only the oldest would clear them one by one.
func (n *node) reportLocksLocked(s *shard) (oldest time.Duration) {
	var last uint64
	for startTS, seenTS := range s.rows.OpenLocks() {
		age := n.heldForLocked(seenTS)
		if startTS != last && (age >= locks.Lifetime || n.feed.agedUnseen(seenTS)) {
			n.feed.resolver.Report(s.route, startTS)
			last = startTS
		}
		oldest = max(oldest, age)
	}
	return oldest
}

// reportAllLocksLocked stands in for a sweep, which finds no shard behind while the store's clock stands still.
func (n *node) reportAllLocksLocked() {
	n.lockFeed()
	defer n.feed.mu.Unlock()
	for s := range n.shards.all() {
		n.reportLocksLocked(s)
	}
}

// heldForLocked returns the age of ts by the stream's highest resolved timestamp, since a stream that is behind
// would make every lock look old. If locks hold all of the stream's shards, that stands still, and the store's clock is used.
func (n *node) heldForLocked(ts uint64) time.Duration {
	if age := tso.Sub(n.feed.Now(), ts); age >= locks.Lifetime && n.pulse.stopped() {
		return age
	}
	return tso.Sub(n.pulse.highTS, ts)
}
