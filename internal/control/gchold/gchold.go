// Package gchold asks the store to keep the history that subscriptions still need.
//
// The store collects old versions of its rows, but not those above a GC hold. There are two kinds:
//
//   - The cluster's hold stands at the lowest position that has not expired. One puller moves it, with a Keeper.
//   - A new subscription, or a seek, places a provisional hold of its own, until the cluster's covers it.
//
// Each hold is named by a timestamp that nobody else has. All times are the store's.
package gchold

import (
	"context"
	"fmt"
	"time"
)

// Store is what holds need of the placement server.
type Store interface {
	// Hold sets a GC hold, or with ttl 0 releases it. It returns the lowest
	// hold of all: if that is above ts, this one was not set.
	Hold(ctx context.Context, id string, ts uint64, ttl time.Duration) (uint64, error)
}

// Holds places and releases holds. It is safe for concurrent use.
type Holds struct {
	store Store
	ttl   time.Duration
}

// New returns Holds that keep the history of a position for ttl after it last advanced.
func New(store Store, ttl time.Duration) *Holds { return &Holds{store: store, ttl: ttl} }

// Name returns the name by which the placement server knows a hold.
func Name(id uint64) string { return fmt.Sprintf("fairfeed-%d", id) }

// Place holds the history above ts for ttl, and returns the lowest hold of all.
// If that is above ts, the hold came too late and was not placed.
func (h *Holds) Place(ctx context.Context, id, ts uint64, ttl time.Duration) (lowest uint64, _ error) {
	// The store counts whole seconds, and would take a fraction of one for a release.
	return h.store.Hold(ctx, Name(id), ts, (ttl + time.Second - 1).Truncate(time.Second))
}

// Release removes a hold, if it exists.
func (h *Holds) Release(ctx context.Context, id uint64) error {
	_, err := h.Place(ctx, id, 0, 0)
	return err
}
