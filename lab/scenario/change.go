package scenario

import (
	"cmp"
	"slices"
)

// ChangeSubscription is the event that changes subscriptions in place.
const ChangeSubscription = "change_subscription"

// Change holds that event's ranges. Its number of parts is in Event.Parts.
type Change struct {
	Add    []Range `yaml:"add"`
	Remove []Range `yaml:"remove"`
	Rescan []Range `yaml:"rescan"`
}

// Apply returns sorted, disjoint ranges as the change leaves them.
func (c Change) Apply(ranges []Range) []Range {
	for _, added := range c.Add {
		ranges = append(Without(ranges, added), added)
	}
	ranges = Without(ranges, c.Remove...)
	slices.SortFunc(ranges, func(a, b Range) int { return cmp.Compare(a[0], b[0]) })
	return ranges
}

// Without returns what is left of some ranges, in the same order.
func Without(ranges []Range, holes ...Range) []Range {
	ranges = slices.Clone(ranges)
	for _, hole := range holes {
		var left []Range
		for _, r := range ranges {
			left = append(left, Range{r[0], min(r[1], hole[0])}, Range{max(r[0], hole[1]), r[1]})
		}
		ranges = slices.DeleteFunc(left, func(r Range) bool { return r.Width() <= 0 })
	}
	return ranges
}

func (v *validator) change(e Event) {
	ranges := slices.Concat(e.Add, e.Remove, e.Rescan)
	v.require(len(ranges) > 0 || e.Parts > 0, "%s needs add, remove, rescan or parts", e.Do)
	v.require(e.Parts <= maxExpansion, "parts is limited to %d", maxExpansion)
	for i, r := range ranges {
		v.keyRange(r)
		v.require(slices.Equal(Without([]Range{r}, ranges[:i]...), []Range{r}), "range %v overlaps another of the change", r)
	}
}
