package feed

import (
	"cmp"
	"maps"
	"time"

	"golang.org/x/time/rate"

	"github.com/fairfeed/fairfeed/internal/capture/locks"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// A node can hold a shard at a lock that the feed does not show. It sends no prewrites for imports and some DDL.
//
// The lock may also be stale. When a transaction is rolled back on a key that has a commit at its very start timestamp, TiKV only
// deletes the lock, and its feed ignores that. It goes on counting the lock until the key is locked again, or until the shard has no
// registration from any client. So every puller that finds this deregisters and polls, which takes no resolved timestamp.

const (
	// Up to fewHeld shards of a node are searched for locks after a lock's lifetime. More than that wait for hiddenLockAfter.
	fewHeld         = 64
	hiddenLockAfter = 30 * time.Second
	// A shard is polled for firstStay, and twice as long each time that it is found held again, as when another client never leaves.
	firstStay, longestStay = 10 * time.Second, 10 * time.Minute
	// A node whose rounds all stand still has no stale locks, and must not have every shard polled.
	staysPerSecond = 1

	heldByStaleLock = "its node still counts a lock that was rolled back"
	staleLockRemedy = "a transfer of the shard's leader clears that"
)

// staleLocks is what scans for locks have failed to find in a node's shards, by name.
type staleLocks struct {
	shards map[uint64]*staleLock
	stays  *rate.Limiter
}

type staleLock struct {
	// The shard had no lock at or below startTS by scannedTS. Both are 0 once that has been acted on.
	startTS, scannedTS uint64
	// stay is how long it was last polled for.
	stay     time.Duration
	forgetAt time.Time
}

// reportHiddenLocksLocked has the resolver search the shards that are behind, and that no known lock of their group explains.
func (n *node) reportHiddenLocksLocked(held []*shard) {
	oldest := make(map[uint64]uint64)
	for _, s := range held {
		oldest[s.group] = min(cmp.Or(oldest[s.group], never), s.rows.OldestLock())
	}
	for _, s := range held {
		behind, liveFor := n.heldForLocked(s.checkpoint()), n.heldForLocked(s.liveAt)
		listed := n.shards.find(s.route.Name()).resolved != 0 && liveFor >= regroupAfter
		soon := len(held) <= fewHeld && listed && oldest[s.group] > s.checkpoint() && behind >= locks.Lifetime
		// A shard that has only just gone live is left out: after a slow start, millions are that far behind.
		late := s.rows.OldestLock() == never && behind >= hiddenLockAfter && liveFor >= locks.Lifetime
		if soon && !n.commitsSlowlyLocked(s) || late {
			n.feed.resolver.Report(s.route, s.checkpoint())
		}
	}
}

// noteNoLocks follows a scan that found none at or below startTS.
func (f *Feed) noteNoLocks(route tikv.Route, startTS uint64) {
	f.mu.Lock()
	n := f.nodes[f.table.At(route.Range.Start).stream()]
	f.mu.Unlock()
	if n == nil || n.id != route.Node { // The shard has moved.
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	known, now := &n.staleLocks, time.Now()
	if known.shards == nil {
		*known = staleLocks{make(map[uint64]*staleLock), rate.NewLimiter(staysPerSecond, fewHeld)}
	}
	l := known.shards[route.Name()]
	if l == nil || now.After(l.forgetAt) {
		if len(known.shards)%fewHeld == 0 {
			maps.DeleteFunc(known.shards, func(_ uint64, l *staleLock) bool { return now.After(l.forgetAt) })
		}
		l = &staleLock{forgetAt: now.Add(hiddenLockAfter)}
		known.shards[route.Name()] = l
	}
	if startTS > l.startTS {
		l.startTS, l.scannedTS = startTS, f.estimatedNow()
	}
}

// leaveStaleLockLocked begins to poll s, if a round that came after a scan still holds it at a lock that the scan did not find.
func (n *node) leaveStaleLockLocked(s *shard) (left bool) {
	l := n.staleLocks.shards[s.route.Name()]
	if l == nil || time.Now().After(l.forgetAt) {
		return false
	}
	observed := lockless{stillHeld: s.checkpoint() <= l.startTS, roundSince: n.heldForLocked(l.scannedTS) > tickInterval}
	if reasonToEnd(observed) != endStaleLock || !n.staleLocks.stays.Allow() {
		return false
	}
	f := n.feed
	if l.stay > 0 {
		f.logger.Warn("polling a shard again: "+heldByStaleLock+", and another client has kept the shard registered; "+staleLockRemedy,
			"shard", s.route.Shard, "node", n.id, "held_for", tso.Sub(f.Now(), s.checkpoint()).Round(time.Second))
	}
	stay := min(max(2*l.stay, firstStay), longestStay)
	*l = staleLock{stay: stay, forgetAt: time.Now().Add(stay + 2*hiddenLockAfter)}
	f.metrics.retries.WithLabelValues("stale_lock").Inc()
	f.interruptLocked(s)
	s.attempt.cause, s.attempt.pollUntil, s.attempt.staleLock = heldByStaleLock, time.Now().Add(stay), true
	f.enqueueLocked(s)
	return true
}
