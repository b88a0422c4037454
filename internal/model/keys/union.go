package keys

import "slices"

// Union is that of many sets, which change now and then. An update looks only into those that have changed.
// The zero value is empty.
type Union[Name comparable] struct {
	sets map[Name]Set
	all  Set
}

// Update takes all of the present sets, and keeps the map. It returns their union, and the keys that have left that.
func (u *Union[Name]) Update(sets map[Name]Set) (all, left Set) {
	var came, went []Range
	for name, set := range sets {
		if was := u.sets[name]; len(was) != len(set) || len(set) > 0 && &was[0] != &set[0] && !slices.Equal(was, set) {
			came, went = append(came, set.Subtract(was)...), append(went, was.Subtract(set)...)
		}
	}
	for name, was := range u.sets {
		if _, stays := sets[name]; !stays {
			went = append(went, was...)
		}
	}
	added, removed := NewSet(came...).Subtract(u.all), NewSet(went...)
	var kept []Range
	for _, set := range sets {
		kept = append(kept, set.Intersect(removed)...)
	}
	if u.sets, removed = sets, removed.Subtract(NewSet(kept...)); len(added)+len(removed) > 0 {
		u.all = u.all.Subtract(removed).Union(added)
	}
	return u.all, removed
}
