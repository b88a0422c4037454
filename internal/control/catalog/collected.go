package catalog

import (
	"cmp"
	"context"
	"slices"
	"time"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/control/gchold"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// TiKV leaves out what it has collected, with no error, and only PD records how far that went. If PD is restored while
// no process runs, it may forget a collection that the ledger never heard of. Such a restore cannot be told from a
// restart. So after either, the collector is taken to have gone as far as it was allowed: to the lowest GC hold that has
// stood all the while, but no nearer the present than its lifetime. No position that a hold has kept is below that.
// The collector follows a hold at once, so the ledger and a witness hear of each rise before the hold moves.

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
		// An earlier release's keeper announces nothing, and leads a later term.
		if rise := l.announced(beat.GetCatalogId()); len(beat.GetHolds()) > 0 && rise.GetTerm() >= slices.Min(beat.Holds) {
			held, until = max(held, rise.HoldTs), min(until, rise.HoldExpireTs)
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
	rise := l.announced(c.ID())
	for _, e := range c.snapshot() {
		accepted, held, claim := e.head.AcceptTs, e.Progress.Slowest().TS, l.get(namesDir+e.Name)
		if accepted < rise.GetStamp() { // The cluster's hold may have replaced its own, and risen.
			held = max(held, rise.HoldTs)
		}
		isReplaced := claim.GetStamp() > e.stamp() || claim.GetStamp() == e.stamp() && claim.Released
		if accepted > covered && accepted > c.meta.RestoredTs && tso.Sub(l.now, accepted) < c.pd.Holds.TTL() && !isReplaced {
			lowest = min(lowest, held)
		}
	}
	return lowest
}

func (l *ledger) announced(catalog uint64) record { return l.get(holdsDir + sortable(catalog)) }

func (h holdLedger) Announce(ctx context.Context, hold *catalogv1.Hold, isPlaced bool) error {
	c := h.catalog
	return c.withLedger(ctx, func(l *ledger) error {
		for {
			last := l.announced(c.ID())
			// No hold at all lets the collector go as far as the present.
			next := &catalogv1.Claim{Term: hold.TermTs, HoldTs: cmp.Or(hold.Ts, l.now), HoldExpireTs: cmp.Or(hold.ExpireTs, l.now)}
			if last.Claim != nil && (!isPlaced || next.Term < last.Term) {
				next.Term, next.HoldTs = max(next.Term, last.Term), max(next.HoldTs, last.HoldTs)
			}
			isKnown := last.isLive() && next.Term == last.Term && next.HoldTs == last.HoldTs && next.HoldExpireTs == last.HoldExpireTs
			if isKnown {
				return c.tellWitness(ctx)
			}
			next.Stamp = max(l.now, last.GetStamp()+1)
			if err := l.commit(ctx, conditions(last.unchanged()), last.put(next)); err != nil {
				return err
			}
		}
	})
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
