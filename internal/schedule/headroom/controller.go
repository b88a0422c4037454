package headroom

import (
	"math"
	"slices"
	"time"
)

const (
	// step is how often the controllers decide. They judge by the last window steps, which is a second.
	step, window = 100 * time.Millisecond, 10
	// openingRate, in bytes a second, is the most that is offered to work that has not begun.
	openingRate = 16 << 20
	// Once a queue has formed, bulk work gets safeShare of what live work leaves. That is multiplied by safeShare again every drainSteps while the queue lasts.
	safeShare, drainSteps = 0.8, 3
	// With no queue, the share grows in two ways. By haste it grows slowly near 1, where the resource was last full, and
	// quickly far from there. By creep the rate also gains that fraction each second of the highest rate seen. This
	// disproves a capacity that was measured too low, as when a hiccup made a light load look like a full resource.
	creep, haste = 0.02, 0.7
	// To empty a queue, bulk work also gives up the fraction drain of the capacity for each multiple of the target by which the delay is too long.
	drain = 0.04
	// Bulk work may always have one part in floorParts of the highest rate seen. That record loses one part in fade at each step.
	floorParts, fade = 50, 6000
	// A quantum is what the rate gives in quantumTime. That of reads has a higher minimum, since each page costs a slot.
	quantumTime, minSendQuantum, minReadQuantum = 30 * time.Millisecond, 4 << 10, 32 << 10
	// Where a share of the resource is measured to be idle, the rate grows as if it were so many times that far from the capacity.
	idleDistance = 15
	// scarceFor is how many steps a resource counts as scarce after it was full.
	scarceFor = 150
)

// controller finds the rate of bulk work that one resource has room for. It is a pure state machine.
//
// While a queue stands, all that passes is the resource's capacity. Bulk work gets a share of what
// live work leaves of that, so it makes way at once for a rise in live work. Rates are bytes a second.
type controller struct {
	// target is the queueing delay that live work is asked to bear. Bulk work gets at least least.
	target time.Duration
	least  float64

	// rate is what bulk work may use. It is about share times what live work leaves of capacity.
	rate, share float64
	// capacity is what passed while a queue last stood, or 0 if it is unknown. highest is the most that has passed lately.
	capacity, highest float64
	// proven bounds the rate by what has lately been used, so that new work does not begin with a flood.
	proven float64
	// live and bulk are running means of their rates. totals holds the sum of the two at each of the last steps.
	live, bulk float64
	totals     [window]float64

	// idle is the share of the resource that is known to be free, if its use can be measured in other units than bytes.
	idle float64

	delay                       time.Duration
	stepsSinceFull, queuedSteps int
	// overloadedSteps counts those in which the queue stood with bulk work at its floor, less twice the others. A lull does not end an overload.
	overloadedSteps int
}

func newController(target time.Duration, least float64) *controller {
	rate := max(openingRate, least)
	return &controller{target: target, least: least, rate: rate, share: rate / least, stepsSinceFull: scarceFor}
}

// step takes the time that live work spends in the resource's queue, and the rates
// at which live and bulk work have gone since the last step.
func (c *controller) step(delay time.Duration, live, bulk float64) {
	c.live += (live - c.live) / 3
	c.bulk += (bulk - c.bulk) / 3
	c.proven = max(c.proven*(1-1/float64(scarceFor)), 2*c.bulk, openingRate)
	c.totals = [window]float64(append(c.totals[1:], c.live+c.bulk))
	c.highest = max(c.highest*(1-1.0/fade), c.total())
	c.delay = delay
	c.stepsSinceFull++
	if delay <= c.target {
		c.grow()
	} else {
		c.backOff()
	}
}

// grow raises the rate while there is no queue.
func (c *controller) grow() {
	c.queuedSteps = 0
	if c.capacity > 0 && slices.Min(c.totals[:])*safeShare > c.capacity { // the last queue had some other cause
		c.capacity, c.share, c.stepsSinceFull = 0, openingRate/c.floor(), scarceFor
	}
	if !c.scarce() || c.used() { // a rate that goes unused proves nothing
		c.share *= math.Exp(haste * c.distance() * step.Seconds())
		c.share += creep * step.Seconds() * max(c.highest/c.spare(), 1)
	}
	c.rate = max(min(c.share*c.spare(), c.proven), c.floor())
	c.share, c.overloadedSteps = min(c.share, max(c.rate/c.spare(), 1)), max(c.overloadedSteps-2, 0)
}

// backOff lowers the rate while a queue stands, and takes what passes meanwhile for the capacity.
func (c *controller) backOff() {
	c.queuedSteps++
	if c.queuedSteps > 1 { // one burst says nothing of the capacity
		// Live work that is squeezed looks like less, so the share falls for as long as the queue stands.
		c.capacity, c.stepsSinceFull = c.peak(), 0
		c.share = max(math.Pow(safeShare, max(float64(c.queuedSteps)/drainSteps, 1)), min(c.floor()/c.spare(), safeShare))
	}
	forDraining := c.peak() * drain * float64(c.delay-c.target) / float64(c.target)
	c.rate = max(min(c.spare()*c.share, c.leftOf(c.peak()))-forDraining, c.floor())
	if c.rate == c.floor() {
		c.overloadedSteps = min(c.overloadedSteps+1, 2*window)
	}
}

// distance says how far the share is from all that was last left over. With no capacity known, there is nothing to linger at.
func (c *controller) distance() float64 {
	if c.capacity == 0 {
		return math.Log(openingRate / linkFloor)
	}
	return max(math.Abs(math.Log(c.share)), idleDistance*c.idle)
}

func (c *controller) floor() float64 { return max(c.least, c.highest/floorParts) }

func (c *controller) peak() float64 { return slices.Max(c.totals[:]) }

func (c *controller) total() float64 { return c.totals[window-1] }

func (c *controller) spare() float64 { return max(c.leftOf(c.capacity), c.floor()) }

// leftOf returns what live work leaves of a rate. A read is charged before its bytes arrive, so live work can seem less than nothing.
func (c *controller) leftOf(rate float64) float64 { return rate - max(c.live, 0) }

// used reports whether bulk work takes most of what it is offered.
func (c *controller) used() bool { return 2*c.bulk > c.rate }

// scarce reports whether the resource has lately been full.
func (c *controller) scarce() bool { return c.stepsSinceFull < scarceFor }

// overloaded reports whether the queue stands even with bulk work at its floor.
func (c *controller) overloaded() bool { return c.overloadedSteps >= window }
