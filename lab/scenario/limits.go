package scenario

import (
	"cmp"
	"slices"

	"go.yaml.in/yaml/v3"
)

// Limits are what the kernel holds each puller to. Zero means none.
type Limits struct {
	LinkMbitS PerPuller `yaml:"link_mbit_s"`
	// FlowMbitS limits each TCP connection that crosses the link.
	FlowMbitS PerPuller `yaml:"flow_mbit_s"`
	// LinkRoundTrip is added to every round trip across the link, in milliseconds.
	LinkRoundTrip PerPuller `yaml:"link_rtt_ms"`
	// LinkQueue is the longest wait in the link's queue, past which packets are dropped.
	LinkQueue Millis `yaml:"link_queue_ms"`
	// PinnedCores confines a puller to that many cores, and CPURivals adds busy threads to each of them.
	PinnedCores PerPuller `yaml:"pinned_cores"`
	CPURivals   PerPuller `yaml:"cpu_rivals"`
}

// PerPuller is one number for all pullers, or a list of one for each.
type PerPuller []float64

// UnmarshalYAML accepts a single number as well as a list.
func (p *PerPuller) UnmarshalYAML(node *yaml.Node) error {
	if node.Kind == yaml.ScalarNode {
		*p = PerPuller{0}
		return node.Decode(&(*p)[0])
	}
	return node.Decode((*[]float64)(p))
}

// Of returns a puller's number.
func (p PerPuller) Of(puller int) float64 {
	if len(p) == 0 {
		return 0
	}
	return p[min(puller, len(p)-1)]
}

func (p PerPuller) any() bool { return slices.ContainsFunc(p, func(n float64) bool { return n > 0 }) }

// CoresOf returns how many cores a puller needs to have its own, or 0 if it has no limit.
func (p *Pullers) CoresOf(puller int) int { return cmp.Or(int(p.PinnedCores.Of(puller)), p.Cores) }

// HasLinks reports whether the run has links of the lab's making. Every puller is then behind one.
func (s *Scenario) HasLinks() bool {
	return s.Pullers.LinkMbitS.any() || s.Pullers.FlowMbitS.any() || s.Pullers.LinkRoundTrip.any() ||
		slices.ContainsFunc(s.Machines, Machine.HasLink) ||
		slices.ContainsFunc(s.Timeline, func(e Event) bool { return e.Do == LimitLink || e.WeakensLink() || e.Draws(SlowFaults) })
}

const maxRoundTripMs, maxCores, maxRivals = 10_000, 1024, 16

func (v *validator) limits() {
	limits := v.Pullers.Limits
	within := func(field string, numbers PerPuller, most float64, whole bool) {
		v.require(len(numbers) <= 1 || len(numbers) == v.MaxPullers(), "%s has %d numbers for %d pullers", field, len(numbers), v.MaxPullers())
		for _, n := range numbers {
			v.require(n >= 0 && n <= most, "%s is from 0 to %v, not %v", field, most, n)
			v.require(!whole || n == float64(int(n)), "%s is a whole number, not %v", field, n)
		}
	}
	within("link_rtt_ms", limits.LinkRoundTrip, maxRoundTripMs, false)
	within("pinned_cores", limits.PinnedCores, maxCores, true)
	within("cpu_rivals", limits.CPURivals, maxRivals, true)
	within("link_mbit_s", limits.LinkMbitS, maxMbitS, false)
	within("flow_mbit_s", limits.FlowMbitS, maxMbitS, false)
	for i := range min(v.MaxPullers(), maxPullers) {
		if !v.linkRate(limits.LinkMbitS.Of(i)) || !v.linkRate(limits.FlowMbitS.Of(i)) ||
			!v.require(limits.CPURivals.Of(i) == 0 || limits.PinnedCores.Of(i) > 0, "puller %d has cpu_rivals but no pinned_cores", i) {
			return
		}
	}
}

const minMbitS, maxMbitS = 0.1, 100_000

func (v *validator) linkRate(mbitS float64) bool {
	return v.require(mbitS == 0 || mbitS >= minMbitS && mbitS <= maxMbitS, "a link carries from %v to %v Mbit/s, or with 0 any amount, not %v", minMbitS, maxMbitS, mbitS)
}
