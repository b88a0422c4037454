package merge

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAStallIsLongerThanTheUsualGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ms = time.Millisecond
		p := newPulse(place{})
		for i, step := range []struct{ gap, want time.Duration }{
			{200 * ms, stallAfter}, {200 * ms, stallAfter},
			{3000 * ms, stallAfter}, // one stall sets no habit
			{800 * ms, 900 * ms}, {5000 * ms, 900 * ms}, {5000 * ms, 1125 * ms}, {200 * ms, stallAfter},
		} {
			time.Sleep(step.gap)
			if p.delivered(true, place{}); p.read().patience != step.want {
				t.Errorf("after gap %d the patience is %v, want %v", i, p.read().patience, step.want)
			}
		}
	})
}
