package gchold

import (
	"cmp"
	"context"
	"time"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// Holds are only advice. TiDB's collector follows it: it places a hold of its own, and collects up
// to the lowest of all. An application that calls the store client's GC sets the safepoint directly.
// The placement server keeps an entry for the collector either way, so the two can be told apart
// before any history is lost: only a collector that ignores holds leaves one below the safepoint.

// unusedID names a hold that is never placed. Releasing it is the way to ask for the lowest hold.
const unusedID = 0

// CollectorLifetime returns for about how long the store keeps history if its collector ignores holds, or else 0.
func CollectorLifetime(placed *catalogv1.Hold) time.Duration {
	return time.Duration(placed.CollectorLifetimeMs) * time.Millisecond
}

// HeededUntil returns until when a hold stops the collector, or 0 if it does not.
func HeededUntil(placed *catalogv1.Hold) uint64 {
	if placed.GetCollectorLifetimeMs() > 0 {
		return 0
	}
	return placed.GetExpireTs()
}

// Longest returns how long the history above a fresh timestamp can be kept.
func (h *Holds) Longest(placed *catalogv1.Hold) time.Duration {
	return min(cmp.Or(CollectorLifetime(placed), h.ttl), h.ttl)
}

// collector is what a leader has seen of the store's collector.
type collector struct {
	// safepoint was last judged at judgedAt.
	safepoint, judgedAt uint64
	// lifetime is 0 unless the collector ignores holds.
	lifetime time.Duration
}

// judgeCollector finds out, after each collection, whether the collector heeds holds. The caller
// must have read safepoint before the call, since the lowest hold is compared with it.
func (k *Keeper) judgeCollector(ctx context.Context, placed *catalogv1.Hold, now, safepoint uint64) error {
	seen := &k.term.collector
	if safepoint == seen.safepoint || safepoint <= k.AssumedSafepoint || tso.Sub(now, seen.judgedAt) < MoveInterval {
		return nil
	}
	lowest, err := k.holds.Place(ctx, unusedID, 0, 0)
	if err != nil {
		return err
	}
	lifetime := max(tso.Sub(now, safepoint).Truncate(time.Second), time.Second)
	switch {
	case lowest >= safepoint:
		lifetime = 0
	case seen.judgedAt == 0:
		// A new leader has not seen the safepoint move, so that may have aged since.
		lifetime = min(cmp.Or(CollectorLifetime(placed), lifetime), lifetime)
	}
	*seen = collector{safepoint: safepoint, judgedAt: now, lifetime: lifetime}
	return nil
}
