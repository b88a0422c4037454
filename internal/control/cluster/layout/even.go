package layout

// A recut must bring the peak down to maxPeakAfter of what it was, or raise the room that it leaves by minRoomGain.
// No recut helps a hot spot that cannot be split, so none is made.
const maxPeakAfter, minRoomGain = 0.9, 0.4

// Resource is something that the owners of slices use up: by how much for each key, and how much each has.
type Resource struct {
	Weights *Profile
	Shares  Shares
}

// Usage is how much of a resource a puller uses, and has.
type Usage struct{ Use, Limit float64 }

// Measured returns a resource that the pullers use so under l. Its shares are the weights that would fill them.
// A puller's use for each unit of weight comes from its own figures, which show wide rows, gateways' streams and a slow
// processor. The cluster's mean is mixed in for a puller that owns next to nothing, and counts equally once one is
// over capacity, since what that one needs is then a guess. But one that is full has room for no more than it owns.
func (l Layout) Measured(weights *Profile, usage map[string]Usage) Resource {
	meanUse, mixed := 1e-9, 0.1 // a resource that nobody uses has room for any weight, but not an infinite one
	for _, u := range usage {
		meanUse += u.Use / float64(len(usage))
		if u.Use > u.Limit {
			mixed = 1
		}
	}
	owned, meanOwned, shares := l.Owned(weights), weights.Total()/float64(len(usage)), Shares{}
	for puller, u := range usage {
		shares[puller] = u.Limit * (owned[puller] + mixed*meanOwned) / (u.Use + mixed*meanUse)
		if u.Use >= u.Limit {
			shares[puller] = min(shares[puller], owned[puller])
		}
	}
	return Resource{weights, shares}
}

// Suffices reports whether a measured resource could carry all of the work.
func (r Resource) Suffices(pullers []string) bool { return r.Shares.sum(pullers) > r.Weights.Total() }

// Even returns the rebalanced plan whose fullest resource is the least full, or plan itself if that would gain little.
func Even(plan Layout, pullers []string, resources ...Resource) Layout {
	peak := func(l Layout) (highest float64) {
		for _, r := range resources {
			_, fullness := l.Peak(r.Weights, r.Shares)
			highest = max(highest, fullness)
		}
		return highest
	}
	candidates, enough := []Layout{plan}, maxPeakAfter*peak(plan)
	if room := 1 - peak(plan); room > 0 { // on a link that is nine tenths full, a twentieth is half of what a newcomer gets
		enough = max(enough, peak(plan)-minRoomGain*room)
	}
	for _, r := range resources {
		if next := Rebalance(plan, r.Weights, pullers, r.Shares); peak(next) <= enough {
			candidates = append(candidates, next)
		}
	}
	return least(candidates, peak)
}
