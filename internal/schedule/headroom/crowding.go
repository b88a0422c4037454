package headroom

import (
	"math"
	"slices"
	"sync/atomic"
)

// Crowding doubles in riseSteps and halves in fallSteps, up to maxDoublings.
const riseSteps, fallSteps, maxDoublings = 3, 30, 3

// Crowding is the next thing to give way once bulk work has none left. A message or a probe costs the processors the same
// however little it says, so streams can shed that load by speaking less often, and lose nothing. Established streams that are behind
// give way by the same factor. The zero value is no crowding.
type Crowding struct{ level atomic.Int32 }

// Factor returns how many times rarer than usual such messages should be.
func (c *Crowding) Factor() float64 { return math.Exp2(float64(c.level.Load()) / fallSteps) }

// step takes the resources that sends need.
func (c *Crowding) step(resources ...*controller) {
	switch level := c.level.Load(); {
	case slices.ContainsFunc(resources, func(r *controller) bool { return r.queuedSteps >= standingSteps && r.rate == r.floor() }):
		c.level.Store(min(level+fallSteps/riseSteps, maxDoublings*fallSteps))
	case !slices.ContainsFunc(resources, func(r *controller) bool { return r.queuedSteps > 0 }):
		c.level.Store(max(level-1, 0))
	}
}
