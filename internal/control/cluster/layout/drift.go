package layout

import "math"

const (
	// An owner is overloaded above this share of the mean, and by at least
	// minExcess, so that a nearly idle cluster is left alone.
	overloadShare = 1.2
	minExcess     = 1000
	// An owner that is just overloaded must be so at lastingChecks measurements in a row. One counts with the
	// square of the excess, so that a hot range is followed after leastChecks.
	lastingChecks, leastChecks = 15, 3
	// A plan that was cut by the number of shards alone is only a guess, and gets guessChecks.
	guessChecks = 4
	// While the number of followed shards moves faster than this between
	// measurements, subscriptions are still filling or going.
	maxShardDrift = 0.05
)

// Drift tells a large and lasting imbalance from a passing one. Set it to its
// zero value whenever a measurement is incomplete or the layout changes.
type Drift struct {
	overloaded string
	shards     float64
	checks     int
	evidence   float64
}

// Observe takes the next complete measurement of the work under plan, and
// reports whether one of its pullers has been overloaded for long enough.
func (d *Drift) Observe(plan Layout, samples []Sample, pullers []string, shares Shares, guessed bool) bool {
	var shards float64
	for _, s := range samples {
		shards += float64(s.Shards)
	}
	busiest, excess := plan.Excess(new(Profile).WithLoad(samples, plan), pullers, shares)
	if excess == 0 {
		*d = Drift{}
		return false
	}
	if busiest != d.overloaded || math.Abs(shards-d.shards) > maxShardDrift*shards {
		d.checks, d.evidence = 0, 0
	}
	d.overloaded, d.shards = busiest, shards
	d.checks++
	d.evidence += excess * excess
	return d.checks >= leastChecks && (d.evidence >= lastingChecks || guessed && d.checks >= guessChecks)
}

// Excess returns the busiest owner and by how much it is overloaded, as a multiple of the least that counts. That is 0 if it is not.
func (l Layout) Excess(work *Profile, pullers []string, shares Shares) (busiest string, excess float64) {
	busiest, peak := l.Peak(work, shares)
	mean := work.Total() / shares.sum(pullers)
	if peak < max(overloadShare*mean, mean+minExcess) {
		return busiest, 0
	}
	return busiest, (peak/mean - 1) / (overloadShare - 1)
}
