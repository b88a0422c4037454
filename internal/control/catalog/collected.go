package catalog

import (
	"time"

	"github.com/fairfeed/fairfeed/internal/control/gchold"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// TiKV leaves out what it has collected, with no error, and only PD records how far that went. If PD is restored while
// no process runs, it may forget a collection that the ledger never heard of. Such a restore cannot be told from a
// restart. So after either, the collector is taken to have gone as far as it was allowed: to the lowest GC hold that has
// stood all the while, but no nearer the present than its lifetime. No position that a hold has kept is below that.

// shortestGCLifetime is TiDB's default, and the least that it accepts.
const shortestGCLifetime = 10 * time.Minute

// boundCollection must come before a process that was away serves anything, or writes a heartbeat.
func (c *Catalog) boundCollection(found sighting) {
	l := c.ledger
	if tso.Sub(l.now, l.pulse.ts) < listedFor || !l.mayHaveGoneBack() {
		return
	}
	lifetime, allowed := shortestGCLifetime, c.lowestProvisional()
	if found.hold.GetCollectorLifetimeMs() > 0 { // The collector ignores holds.
		allowed = l.now
	}
	for _, beat := range l.dirs[catalogsDir] {
		if beat.GetSafepoint() != 0 {
			lifetime = min(lifetime, max(tso.Sub(beat.Stamp, beat.Safepoint), 0))
		}
		held, until := beat.GetHoldTs(), beat.GetHoldExpireTs()
		if beat.GetCatalogId() == c.ID() { // The hold may have moved since the heartbeat.
			held = max(held, found.hold.GetTs())
		}
		if beat.isLive() && (until > l.now || until == 0 && len(beat.Holds) > 0) {
			allowed = min(allowed, held)
		}
	}
	if allowed = min(allowed, tso.Add(l.now, -lifetime)); allowed > l.assumedSafepoint.Load() {
		c.logger.Info("PD has restarted while no puller ran, so the history that no GC hold has kept counts as collected", "before", describeTS(allowed))
		l.assumeSafepoint(allowed)
	}
}

// lowestProvisional returns the lowest position that was accepted too late for the last heartbeat's hold to cover it, or else the present.
func (c *Catalog) lowestProvisional() uint64 {
	l := c.ledger
	lowest, covered := l.now, tso.Add(l.catalog(c.ID()).GetStamp(), -2*(gchold.MoveInterval+beatInterval))
	for _, e := range c.snapshot() {
		if accepted := e.sub.head.AcceptTs; accepted > covered && e.sub.Epoch > c.meta.RestoredTs && tso.Sub(l.now, accepted) < c.holds.TTL() {
			lowest = min(lowest, e.progress.Slowest().TS)
		}
	}
	return lowest
}

// mayHaveGoneBack reports whether PD's etcd has had an election, or a rollback, that no process has run through.
func (l *ledger) mayHaveGoneBack() bool {
	checked := l.get(checkedKey)
	isNewTerm, lastBeat := checked.Claim != nil && checked.Term != l.term, uint64(0)
	for _, beat := range l.dirs[catalogsDir] {
		isNewTerm, lastBeat = isNewTerm && beat.GetTerm() != l.term, max(lastBeat, beat.GetStamp())
	}
	return isNewTerm || l.rollbackTS() > lastBeat
}

func (l *ledger) assumeSafepoint(ts uint64) {
	l.assumedSafepoint.Store(max(l.assumedSafepoint.Load(), ts))
	l.raiseSafepoint(ts)
}
