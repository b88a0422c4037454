package gchold

import (
	"math"
	"time"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// Position is one part's acknowledged position, as far as holds are concerned.
type Position struct {
	// TS is the timestamp above which the part needs history.
	TS uint64
	// AdvanceTS is when TS last rose, or the part's consumer came back. Progress within an exact
	// snapshot does not count, since the history that the snapshot needs stays the same.
	AdvanceTS uint64
}

// Need is the history that one subscription needs.
type Need struct {
	// AcceptTS is when the subscription was last created, sought or changed. It names the provisional hold of that moment.
	AcceptTS uint64
	// PlacedTS is when its positions were last chosen. One that was old by then ages from there.
	PlacedTS  uint64
	Positions []Position
}

// TTL returns how long history is held for a position that does not advance.
func (h *Holds) TTL() time.Duration { return h.ttl }

// MaxAge bounds the age of a held position: one TTL for its consumer to be away, and one to catch up.
func (h *Holds) MaxAge() time.Duration { return 2 * h.ttl }

// RenewEvery returns the longest time between two writes of the cluster's hold, while there is one.
func (h *Holds) RenewEvery() time.Duration { return min(RenewInterval, h.ttl/8) }

// expiry returns when a position stops counting towards the cluster's hold.
func (h *Holds) expiry(need Need, p Position) uint64 {
	return min(tso.Add(p.AdvanceTS, h.ttl), tso.Add(max(p.TS, need.PlacedTS), h.MaxAge()))
}

// KeptUntil returns the timestamp until which the store keeps all that need asks for. It promises
// no more than placed, the record of the cluster's hold, shows to have been done, and nothing
// if the collector ignores holds.
func (h *Holds) KeptUntil(need Need, placed *catalogv1.Hold) uint64 {
	if CollectorLifetime(placed) > 0 {
		return 0
	}
	expiry, slowest := uint64(math.MaxUint64), uint64(math.MaxUint64)
	for _, p := range need.Positions {
		expiry, slowest = min(expiry, h.expiry(need, p)), min(slowest, p.TS)
	}
	vouched := tso.Add(need.AcceptTS, h.ttl) // The provisional hold stands until the cluster's covers it.
	if placed.Ts <= slowest {
		vouched = max(vouched, placed.ExpireTs)
	}
	return min(expiry, vouched)
}
