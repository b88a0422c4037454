package peers

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestAWatchdogJudgesACallByWhatArrives(t *testing.T) {
	const patience, transfer = time.Second, time.Minute
	for name, test := range map[string]struct {
		streams     int32
		least, most time.Duration
	}{
		"alone on its connection": {1, transfer, transfer + 2*patience},
		"among other streams":     {2, sharedPatience * patience, (sharedPatience + 1) * patience},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, watchdog, cancel := NewWatchdog(t.Context(), patience)
			defer cancel()
			c := new(conn)
			c.streams.Store(test.streams)
			watch(ctx, c)
			time.Sleep(transfer) // The caller's own work does not count.
			began := time.Now()
			watchdog.Await(func() {
				for ; ctx.Err() == nil; time.Sleep(patience / 10) {
					if time.Since(began) < transfer {
						c.arrived.Store(new(time.Now()))
					}
				}
			})
			if took := time.Since(began); took < test.least || took > test.most || !errors.Is(context.Cause(ctx), ErrSilent) {
				t.Errorf("%s, it ended after %s with %v", name, took, context.Cause(ctx))
			}
		})
	}
}
