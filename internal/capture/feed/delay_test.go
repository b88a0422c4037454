package feed

import (
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

func TestMedianDelayFollowsOnlyAQueueThatMostNodesShare(t *testing.T) {
	const interval, queue, storeClock = 200 * time.Millisecond, 900 * time.Millisecond, -time.Hour
	routes := []tikv.Route{route(1, 1, 1, "a", "b"), route(2, 1, 2, "b", "c"), route(3, 1, 3, "c", "d")}
	stamp := func(age time.Duration) uint64 { return tso.FromTime(time.Now().Add(storeClock - age)) }
	rounds := func(r *rig, count int, send func(tikv.Route)) {
		for range count {
			r.pass(interval)
			for _, route := range routes {
				send(route)
			}
			r.measureDelay()
		}
	}
	prompt := func(r *rig) func(tikv.Route) { return func(route tikv.Route) { r.resolve(stamp(0), route) } }

	for name, test := range map[string]struct {
		play func(*rig)
		want time.Duration
	}{
		"a full link": {func(r *rig) {
			rounds(r, 1000, func(route tikv.Route) { r.resolve(stamp(queue), route) })
		}, queue},
		"one slow node": {func(r *rig) {
			rounds(r, 20, func(route tikv.Route) { r.resolve(stamp(queue*time.Duration(route.Node/3)), route) })
		}, 0},
		"overlapping long transactions": {func(r *rig) {
			rounds(r, 20, func(route tikv.Route) {
				r.send(route, prewrite(route.Range.Start, "1", stamp(queue)))
				r.resolve(stamp(queue), route)
				r.send(route, rollback(route.Range.Start, stamp(queue)))
			})
		}, 0},
		"a frozen peer": {func(r *rig) {
			r.pass(5 * time.Second)
			rounds(r, 20, func(route tikv.Route) {
				r.send(route, committed(route.Range.Start, "1", stamp(0)))
				r.resolve(stamp(5*time.Second), route)
			})
		}, 0},
		"a pause of this process": {func(r *rig) {
			r.pass(time.Minute)
			rounds(r, 1, func(route tikv.Route) { r.resolve(stamp(time.Minute), route) })
			rounds(r, 1, prompt(r))
		}, 0},
		"a paused placement server": {func(r *rig) {
			last := stamp(0)
			rounds(r, 50, func(route tikv.Route) { r.resolve(last, route) })
		}, 0},
		"a new placement leader": {func(r *rig) {
			ahead := stamp(-3 * time.Second)
			rounds(r, 20, func(route tikv.Route) { ahead++; r.resolve(max(ahead, stamp(0)), route) })
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, plentyOfMemory, func(r *rig) {
				r.startLive(routes...)
				rounds(r, 200, prompt(r))
				test.play(r)
				if got := time.Duration(r.medianDelay.Load()); got != test.want || r.Delay() != test.want {
					r.t.Errorf("the delay is %v, or %v with silent nodes, want %v", got, r.Delay(), test.want)
				}
			})
		})
	}
}

func TestAPullerThatHearsLittleOfMostNodesIsLate(t *testing.T) {
	routes := []tikv.Route{route(1, 1, 1, "a", "b"), route(2, 1, 2, "b", "c"), route(3, 1, 3, "c", "d")}
	for heard, late := range map[int]bool{1: true, 2: false} {
		withRig(t, plentyOfMemory, func(r *rig) {
			r.startLive(routes...)
			for round := range 40 {
				r.pass(time.Second)
				for i, route := range routes {
					if round < 30 || i < heard {
						r.resolve(tso.FromTime(time.Now()), route)
					}
				}
				r.measureDelay()
			}
			if got := r.Delay(); (got > 5*time.Second) != late || !late && got > 0 {
				r.t.Errorf("with %d of three nodes heard, the delay is %v", heard, got)
			}
		})
	}
}
