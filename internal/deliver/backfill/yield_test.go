package backfill

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestHistoryYieldsOnlyToACrowdOfRegistrations(t *testing.T) {
	for registrations, want := range map[int]int{crowdOfRegistrations - 1: 100, crowdOfRegistrations: yieldingReads} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			var y yield
			entered := 0
			for ; entered < 100; entered++ {
				if _, err := y.enter(ctx, func() int { return registrations }); err != nil {
					break
				}
			}
			if entered != want {
				t.Errorf("beside %d registrations, %d reads ran at once", registrations, entered)
			}
		})
	}
}
