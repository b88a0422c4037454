package ownership

import (
	"cmp"
	"context"
	"slices"
	"time"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/backend"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/fail"
	"github.com/fairfeed/fairfeed/internal/control/gchold"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// TiKV leaves out what it has collected, with no error, and only PD records how far that went. If PD is restored while
// no process runs, it may forget a collection that the registry never heard of. Such a restore cannot be told from a
// restart. So after either, the collector is taken to have gone as far as it was allowed: to the lowest GC hold that has
// stood all the while, but no nearer the present than its lifetime. No position that a hold has kept is below that.
// The collector follows a hold at once, so the registry and a local copy hear of each rise before the hold moves.

// ShortestGCLifetime is TiDB's default, and the least that it accepts.
const ShortestGCLifetime = 10 * time.Minute

// boundCollection must come before a process that was away serves anything, or writes a heartbeat.
func (o *Owner) boundCollection(found sighting) {
	reg := o.registry
	if tso.Sub(reg.now, reg.pulse.ts) < ListedFor || !reg.mayHaveGoneBack() {
		return
	}
	lifetime, allowed := ShortestGCLifetime, o.lowestProvisional()
	if found.hold.GetCollectorLifetimeMs() > 0 { // The collector ignores holds.
		allowed = reg.now
	}
	for _, beat := range reg.dirs[catalogsDir] {
		if beat.GetSafepoint() != 0 {
			lifetime = min(lifetime, max(tso.Sub(beat.Stamp, beat.Safepoint), 0))
		}
		held, until := beat.GetHoldTs(), beat.GetHoldExpireTs()
		if beat.GetCatalogId() == o.ID() { // The hold may have moved since the heartbeat.
			held = max(held, found.hold.GetTs())
		}
		// An earlier release's keeper announces nothing, and leads a later term.
		if rise := reg.announced(beat.GetCatalogId()); len(beat.GetHolds()) > 0 && rise.GetTerm() >= slices.Min(beat.Holds) {
			held, until = max(held, rise.HoldTs), min(until, rise.HoldExpireTs)
		}
		if beat.isLive() && (until > reg.now || until == 0 && len(beat.Holds) > 0) {
			allowed = min(allowed, held)
		}
	}
	if allowed = min(allowed, tso.Add(reg.now, -lifetime)); allowed > reg.assumedSafepoint.Load() {
		o.config.Logger.Info("PD has restarted while no puller ran, so the history that no GC hold has kept counts as collected", "before", fail.DescribeTS(allowed))
		reg.assumeSafepoint(allowed)
	}
}

// lowestProvisional returns the lowest position that was accepted too late for the last heartbeat's hold to cover it, or else the present.
func (o *Owner) lowestProvisional() uint64 {
	reg := o.registry
	lowest, covered := reg.now, tso.Add(reg.catalog(o.ID()).GetStamp(), -2*(gchold.MoveInterval+beatInterval))
	rise := reg.announced(o.ID())
	for _, e := range o.catalog.All() {
		accepted, held, claim := e.Epoch, o.catalog.Progress(e).Slowest().TS, reg.get(NamesDir+e.Name)
		if accepted < rise.GetStamp() { // The cluster's hold may have replaced its own, and risen.
			held = max(held, rise.HoldTs)
		}
		isReplaced := claim.GetStamp() > e.Stamp() || claim.GetStamp() == e.Stamp() && claim.Released
		if accepted > covered && accepted > o.meta.RestoredTs && tso.Sub(reg.now, accepted) < o.pd.Holds.TTL() && !isReplaced {
			lowest = min(lowest, held)
		}
	}
	return lowest
}

func (reg *registry) announced(catalog uint64) record {
	return reg.get(holdsDir + backend.Sortable(catalog))
}

// AssumedSafepoint returns the highest that any catalog has assumed.
func (o *Owner) AssumedSafepoint() uint64 { return o.registry.assumedSafepoint.Load() }

// Announce is that of a gchold.Ledger.
func (o *Owner) Announce(ctx context.Context, hold *catalogv1.Hold, isPlaced bool) error {
	return o.withRegistry(ctx, func(reg *registry) error {
		for {
			last := reg.announced(o.ID())
			// No hold at all lets the collector go as far as the present.
			next := &catalogv1.Claim{Term: hold.TermTs, HoldTs: cmp.Or(hold.Ts, reg.now), HoldExpireTs: cmp.Or(hold.ExpireTs, reg.now)}
			if last.Claim != nil && (!isPlaced || next.Term < last.Term) {
				next.Term, next.HoldTs = max(next.Term, last.Term), max(next.HoldTs, last.HoldTs)
			}
			isKnown := last.isLive() && next.Term == last.Term && next.HoldTs == last.HoldTs && next.HoldExpireTs == last.HoldExpireTs
			if isKnown {
				return o.saveLocalCopy(ctx)
			}
			next.Stamp = max(reg.now, last.GetStamp()+1)
			if err := reg.commit(ctx, backend.Conditions(last.unchanged()), last.put(next)); err != nil {
				return err
			}
		}
	})
}

// mayHaveGoneBack reports whether PD's etcd has had an election, or a rollback, that no process has run through.
func (reg *registry) mayHaveGoneBack() bool {
	checked := reg.get(checkedKey)
	isNewTerm, lastBeat := checked.Claim != nil && checked.Term != reg.term, uint64(0)
	for _, beat := range reg.dirs[catalogsDir] {
		isNewTerm, lastBeat = isNewTerm && beat.GetTerm() != reg.term, max(lastBeat, beat.GetStamp())
	}
	return isNewTerm || reg.rollbackTS() > lastBeat
}

func (reg *registry) assumeSafepoint(ts uint64) {
	reg.assumedSafepoint.Store(max(reg.assumedSafepoint.Load(), ts))
	reg.raiseSafepoint(ts)
}
