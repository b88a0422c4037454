package layout

import (
	"math"
	"slices"
)

const (
	// An owner is overloaded above this share of the mean, and by at least
	// minExcess, so that a nearly idle cluster is left alone.
	overloadShare = 1.2
	minExcess     = 1000
	// lastingChecks is how many measurements in a row must agree. A plan that
	// was cut by the number of shards alone is only a guess, and gets fewer.
	lastingChecks = 7
	guessChecks   = 2
	// While the number of followed shards moves faster than this between
	// measurements, subscriptions are still filling or going.
	maxShardDrift = 0.05
	// A recut must bring the peak down to this share of what it was. No recut
	// helps a hot spot that cannot be split, so none is made.
	maxPeakAfter = 0.9
)

// Drift tells a large and lasting imbalance from a passing one. Set it to its
// zero value whenever a measurement is incomplete or the layout changes.
type Drift struct {
	overloaded string
	shards     float64
	checks     int
}

// Observe takes the next complete measurement of the work under plan, and
// reports whether one of its pullers has been overloaded for long enough.
func (d *Drift) Observe(plan Layout, samples []Sample, pullers []string, shares Shares, guessed bool) bool {
	var shards float64
	for _, s := range samples {
		shards += float64(s.Shards)
	}
	work := new(Profile).WithLoad(samples, plan)
	busiest, peak := plan.Peak(work, shares)
	if mean := work.Total() / shares.sum(pullers); peak < max(overloadShare*mean, mean+minExcess) {
		*d = Drift{}
		return false
	}
	if busiest != d.overloaded || math.Abs(shards-d.shards) > maxShardDrift*shards {
		d.checks = 0
	}
	d.overloaded, d.shards = busiest, shards
	d.checks++
	return d.checks >= lastingChecks || guessed && d.checks >= guessChecks
}

// Relieve returns a rebalanced plan, or plan itself if that would gain little.
func Relieve(plan Layout, weights *Profile, pullers []string, shares Shares) Layout {
	next := Rebalance(plan, weights, pullers, shares)
	_, before := plan.Peak(weights, shares)
	if _, after := next.Peak(weights, shares); after > maxPeakAfter*before {
		return plan
	}
	return next
}

// Lighten returns a plan in which takers own some of the strained pullers' work, or plan itself if none of those would gain much.
func Lighten(plan Layout, weights *Profile, pullers []string, shares Shares, strained, takers []string) Layout {
	next := rebalance(plan, weights, pullers, shares, takers)
	before, after := plan.owned(weights), next.owned(weights)
	if !slices.ContainsFunc(strained, func(puller string) bool { return after[puller] < maxPeakAfter*before[puller] }) {
		return plan
	}
	return next
}
