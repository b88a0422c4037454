package scenario

import (
	"fmt"
	"math"
	"slices"
)

// The values of Event.Do that make a machine slow.
const (
	LimitCPU      = "limit_cpu"
	AddRivals     = "add_rivals"
	LimitFlows    = "limit_flows"
	LosePackets   = "lose_packets"
	SlowPlacement = "slow_placement"
)

// The sets of faults that random_faults may draw. Those of OutageFaults stop something, or change the shards.
const (
	OutageFaults = "outages"
	SlowFaults   = "slow"
)

// Slowness holds the fields of those events.
type Slowness struct {
	Share  float64  `yaml:"share"`
	Cores  float64  `yaml:"cores"`
	Fsync  Millis   `yaml:"fsync_ms"`
	Faults []string `yaml:"faults"`
}

// LeastCores is the lowest limit on a puller's CPU.
const LeastCores = 0.01

// Draws reports whether e may draw faults of a set.
func (e *Event) Draws(set string) bool {
	return e.Do == RandomFaults && (slices.Contains(e.Faults, set) || len(e.Faults) == 0 && set == OutageFaults)
}

// WeakensLink reports whether e needs to handle each packet of its pullers' links.
func (e *Event) WeakensLink() bool { return e.Do == LimitFlows || e.Do == LosePackets }

func (v *validator) slowness(e Event) {
	const mostRivalsShare, longestFsyncMs = 0.9, 60_000
	for _, set := range e.Faults {
		v.oneOf("faults", set, OutageFaults, SlowFaults)
	}
	switch e.Do {
	case LimitCPU:
		v.require((e.Share > 0) != (e.Cores > 0), "%s needs either share or cores", e.Do)
		v.require(e.Cores == 0 || e.Cores >= LeastCores, "cores is at least %v", LeastCores)
		v.require(e.Share == 0 || e.At >= 1, "share is of the CPU that it was using, so at_s must be at least 1")
	case AddRivals:
		v.require(e.Share > 0 && e.Share <= mostRivalsShare, "share must be above 0, and at most %v", mostRivalsShare)
		for _, p := range e.Pullers {
			v.require(v.Pullers.PinnedCores.Of(p) > 0, "%s needs pinned_cores for puller %d", e.Do, p)
		}
	case LimitFlows:
		v.linkRate(e.MbitS)
	case LosePackets:
		v.require(e.Share <= 1, "share is at most 1")
	case SlowPlacement:
		v.require(e.Fsync <= longestFsyncMs, "fsync_ms is at most %d", longestFsyncMs)
	}
}

// slowFactor is how many times longer a slow fault lasts than an outage. Limping does its harm over time.
const slowFactor = 3

func (d *faultDraw) slowKinds(until Seconds) []func() {
	// between draws evenly on a logarithmic scale.
	between := func(least, most float64) float64 { return least * math.Pow(most/least, d.random.Float64()) }
	add := func(e Event) {
		d.lasts = min(slowFactor*d.lasts, until-d.now)
		if e.For = d.lasts; d.claim(fmt.Sprint(e.Do, e.Pullers)) {
			d.add(d.now, e)
		}
	}
	puller := func() []int { return []int{d.random.IntN(d.Pullers.Count)} }
	return []func(){
		func() {
			if p := puller(); d.Pullers.PinnedCores.Of(p[0]) > 0 {
				add(Event{Do: AddRivals, Pullers: p, Slowness: Slowness{Share: between(0.25, 0.9)}})
			}
		},
		func() {
			if d.now >= 1 {
				add(Event{Do: LimitCPU, Pullers: puller(), Slowness: Slowness{Share: between(0.1, 0.8)}})
			}
		},
		func() { add(Event{Do: LimitFlows, Pullers: puller(), MbitS: between(minMbitS, 10)}) },
		func() { add(Event{Do: LosePackets, Pullers: puller(), Slowness: Slowness{Share: between(0.03, 0.3)}}) },
		func() { add(Event{Do: SlowPlacement, Slowness: Slowness{Fsync: Millis(between(100, 2000))}}) },
	}
}
