package catalog

import (
	"context"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/control/gchold"
)

// passingHoldTTL is how long such a hold outlasts a process that dies.
const passingHoldTTL = 5 * gchold.RenewInterval

// HoldHistory asks the store to keep its rows as of ts, and returns once ctx has ended.
// It reports no failure: a read of history that has gone fails by itself.
func (c *Catalog) HoldHistory(ctx context.Context, ts uint64) {
	id, err := c.Now(ctx)
	for ; err != nil; id, err = c.Now(ctx) {
		if !wait.Sleep(ctx, time.Second) {
			return
		}
	}
	for again := true; again; again = wait.Sleep(ctx, gchold.RenewInterval) {
		_, _ = c.holds.Place(ctx, id, ts, passingHoldTTL)
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
	defer cancel()
	c.tryRelease(ctx, id)
}
