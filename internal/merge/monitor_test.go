package merge

import (
	"context"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

func TestAStallIsLongerThanTheUsualGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const ms = time.Millisecond
		h := newLegHealth(place{}, nil, func() {})
		for i, step := range []struct{ gap, want time.Duration }{
			{200 * ms, stallAfter}, {200 * ms, stallAfter},
			{3000 * ms, stallAfter}, // one stall sets no habit
			{800 * ms, 900 * ms}, {5000 * ms, 900 * ms}, {5000 * ms, 1125 * ms}, {200 * ms, stallAfter},
		} {
			time.Sleep(step.gap)
			h.delivered(true, place{})
			if got := h.patienceLocked(); got != step.want {
				t.Errorf("after gap %d the patience is %v, want %v", i, got, step.want)
			}
		}
	})
}

// The leg stalls for half of the minute, which would otherwise bring a probe to each puller several times a second.
func TestALegProbesNoMoreOftenThanItsPullerAsks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newFakeCluster(1)
		c.probeRest = 10 * time.Second
		time.AfterFunc(30*time.Second, func() { c.hold(keys.Everything) })
		c.runAMinute(t, func(context.Context, *Config) {})
		if comparisons := c.probes / 2; comparisons < 2 || comparisons > 4 {
			t.Errorf("it compared its pullers %d times in a minute", comparisons)
		}
	})
}

func TestALegThatHasYetToSpeakRestsAsItsPlanSays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newFakeCluster(1)
		c.lost = math.MaxInt
		c.runAMinute(t, func(_ context.Context, config *Config) { config.Plan.ProbeRestMs = 10_000 })
		if c.reads > 5 || c.probes > 4*c.reads {
			t.Errorf("in a minute it sent %d probes, and opened %d legs", c.probes, c.reads)
		}
	})
}

func TestALegThatRestsFromProbesStillLeavesASilentPuller(t *testing.T) {
	script(t, plenty, writeFor, func(t *testing.T, c *fakeCluster) {
		c.locked(func() { c.probeRest = forever })
		c.wantLegsSoon(t, map[string]int{"a": 1})
		c.set("a", condition{hung: true})
		c.wantLegsSoon(t, map[string]int{"b": 1})
	})
}

func TestAPauseOfACrowdedPullerIsProbedBeforeItsLegsAreGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		crowded := place{probeRest: time.Minute, lostAfter: deadAfter}
		h := newLegHealth(crowded, nil, func() {})
		time.Sleep(time.Second)
		h.delivered(true, crowded)
		for i, step := range []struct {
			wait        time.Duration
			lost, probe bool
		}{{deadAfter + monitorInterval, false, true}, {time.Second, false, false}, {maxCrowdsPause, true, false}} {
			time.Sleep(step.wait)
			if lost, probe := h.check(); lost != step.lost || probe != step.probe {
				t.Errorf("look %d: lost %t, probe %t", i, lost, probe)
			}
		}
	})
}
