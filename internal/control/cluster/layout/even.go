package layout

import (
	"maps"
	"slices"
)

// maxPeakAfter is the part of the peak that a recut may leave, unless it raises the room by minRoomGain.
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
// over capacity, since much of another's use may not grow with its keys. One that is full has room for no more than it owns.
// What one that is over capacity needs is a guess, so its keys cost at least what they cost the pullers that have room.
func (l Layout) Measured(weights *Profile, usage map[string]Usage) Resource {
	owned, meanOwned, shares := l.Owned(weights), weights.Total()/float64(len(usage)), Shares{}
	meanUse, mixed := 1e-9, 0.1 // a resource that nobody uses has room for any weight, but not an infinite one
	var roomyUse, roomyOwned float64
	for puller, u := range usage {
		if meanUse += u.Use / float64(len(usage)); u.Use > u.Limit {
			mixed = 1
		} else if u.Use < u.Limit {
			roomyUse, roomyOwned = roomyUse+u.Use, roomyOwned+owned[puller]
		}
	}
	for puller, u := range usage {
		shares[puller] = u.Limit * (owned[puller] + mixed*meanOwned) / (u.Use + mixed*meanUse)
		if u.Use >= u.Limit && u.Use > 0 {
			shares[puller] = min(shares[puller], owned[puller]*u.Limit/u.Use)
		}
		if u.Use > u.Limit && roomyUse > 0 && roomyOwned > meanOwned/2 {
			shares[puller] = min(shares[puller], u.Limit*roomyOwned/roomyUse)
		}
	}
	return Resource{weights, shares}
}

// Fullness returns how much of a measured resource all of the work takes.
func (r Resource) Fullness(pullers []string) float64 {
	return r.Weights.Total() / r.Shares.sum(pullers)
}

// Joint returns the first of some measured resources, with each puller's share cut to what the others let it use.
func Joint(resources []Resource) Resource {
	joint := Resource{resources[0].Weights, maps.Clone(resources[0].Shares)}
	for _, r := range resources[1:] {
		for puller, share := range joint.Shares {
			joint.Shares[puller] = min(share, r.Shares.Of(puller)/r.Weights.Total()*joint.Weights.Total())
		}
	}
	return joint
}

// Even returns the rebalanced plan whose fullest resource is the least full, or plan itself if that would gain little.
// A puller that no recut helps, such as one with a single hot key, keeps no other from being relieved.
func Even(plan Layout, pullers []string, resources ...Resource) Layout {
	before := plan.fullness(resources)
	peak := func(l Layout) float64 { return slices.Max(slices.Collect(maps.Values(l.fullness(resources)))) }
	enough := maxPeakAfter * peak(plan)
	if room := 1 - peak(plan); room > 0 { // on a link that is nine tenths full, a twentieth is half of what a newcomer gets
		enough = max(enough, peak(plan)-minRoomGain*room)
	}
	guides := resources
	if len(resources) > 1 { // One puller may be short of this, and another of that.
		guides = append(slices.Clone(resources), Joint(resources))
	}
	var candidates []Layout
	for _, r := range guides {
		next := Rebalance(plan, r.Weights, pullers, r.Shares)
		after := next.fullness(resources)
		helped := slices.ContainsFunc(pullers, func(p string) bool { return before[p] > 1 && after[p] <= maxPeakAfter*before[p] })
		harmed := slices.ContainsFunc(pullers, func(p string) bool { return after[p] > max(before[p], maxPeakAfter) })
		if peak(next) <= enough || helped && !harmed {
			candidates = append(candidates, next)
		}
	}
	if len(candidates) == 0 {
		return plan
	}
	return least(candidates, peak)
}

// fullness returns how much each owner has of its fullest resource, as a part of its share.
func (l Layout) fullness(resources []Resource) map[string]float64 {
	fullest := map[string]float64{l[0].Pullers[0]: 0}
	for _, r := range resources {
		for puller, owned := range l.Movable(r.Weights) {
			fullest[puller] = max(fullest[puller], owned/r.Shares.Of(puller))
		}
	}
	return fullest
}

// Movable is Owned, less the pullers that have only a sliver, which is too small to give away.
func (l Layout) Movable(weights *Profile) map[string]float64 {
	owned, sliver := l.Owned(weights), minGainShare*weights.Total()/float64(len(l.Pullers()))
	maps.DeleteFunc(owned, func(_ string, weight float64) bool { return weight < sliver })
	return owned
}
