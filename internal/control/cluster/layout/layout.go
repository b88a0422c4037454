// Package layout decides which pullers follow which keys. It has no clock,
// goroutine or I/O, and never changes its arguments.
//
// Two layouts are in play. The plan, made by Cut and Rebalance, says where
// slices belong when every puller is up. The live layout, advanced by Step,
// says where they are: it covers for absent pullers and approaches the plan
// without ever leaving a slice to pullers that are not ready.
package layout

import (
	"slices"
	"sort"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

const (
	slicesPerPuller = 4
	minSlices       = 8
	// copies counts a slice's owner and its standby.
	copies = 2
)

// Slice is the keys from Start up to the next slice's Start.
type Slice struct {
	Start string
	// Pullers lists the owner, its standby, then any that are taking over.
	Pullers []string
}

// Layout is ascending slices, the first of which starts at the empty key.
type Layout []Slice

// WantedSlices returns how many slices a plan for so many pullers has at
// least, if the store has enough shards.
func WantedSlices(pullers int) int { return max(minSlices, slicesPerPuller*pullers) }

// Range returns the keys of slice i.
func (l Layout) Range(i int) keys.Range {
	if i == len(l)-1 {
		return keys.Range{Start: l[i].Start, End: keys.Infinity}
	}
	return keys.Range{Start: l[i].Start, End: l[i+1].Start}
}

// Equal reports whether two layouts have the same slices and pullers.
func (l Layout) Equal(other Layout) bool {
	return slices.EqualFunc(l, other, func(a, b Slice) bool {
		return a.Start == b.Start && slices.Equal(a.Pullers, b.Pullers)
	})
}

// Pullers returns every puller listed, sorted.
func (l Layout) Pullers() []string {
	var all []string
	for _, s := range l {
		all = append(all, s.Pullers...)
	}
	slices.Sort(all)
	return slices.Compact(all)
}

// Replace returns l with one puller in the places of another.
func (l Layout) Replace(gone, heir string) Layout {
	next := slices.Clone(l)
	for i, s := range next {
		if at := slices.Index(s.Pullers, gone); at >= 0 {
			next[i].Pullers = slices.Replace(slices.Clone(s.Pullers), at, at+1, heir)
		}
	}
	return next
}

// Peak returns the puller that owns the most weight for its share, and that weight over that share.
func (l Layout) Peak(weights *Profile, shares Shares) (puller string, weight float64) {
	owned := l.Owned(weights)
	puller = least(l.Pullers(), func(p string) float64 { return -owned[p] / shares.Of(p) })
	return puller, owned[puller] / shares.Of(puller)
}

// Owned returns the weight of each owner's slices.
func (l Layout) Owned(weights *Profile) map[string]float64 {
	owned := map[string]float64{}
	for i, s := range l {
		owned[s.Pullers[0]] += weights.Weight(l.Range(i))
	}
	return owned
}

// Givers returns the owners that lose keys on the way to next.
func (l Layout) Givers(next Layout) (givers []string) {
	for _, s := range slices.Concat(l, next) {
		if owner := l.PullersAt(s.Start)[0]; owner != next.PullersAt(s.Start)[0] && !slices.Contains(givers, owner) {
			givers = append(givers, owner)
		}
	}
	return givers
}

// PullersAt returns those of the slice that holds key, or none if the layout is empty.
func (l Layout) PullersAt(key string) []string {
	if len(l) == 0 {
		return nil
	}
	return l[l.find(key)].Pullers
}

// find returns the index of the slice that holds key.
func (l Layout) find(key string) int {
	return sort.Search(len(l), func(i int) bool { return l[i].Start > key }) - 1
}

// least returns the first of the cheapest items, of which there must be one.
func least[T any](items []T, cost func(T) float64) T {
	best, lowest := items[0], cost(items[0])
	for _, item := range items[1:] {
		if c := cost(item); c < lowest {
			best, lowest = item, c
		}
	}
	return best
}

// among returns the pullers that are also in allowed.
func among(pullers, allowed []string) []string {
	return slices.DeleteFunc(slices.Clone(pullers), func(p string) bool { return !slices.Contains(allowed, p) })
}

// Except returns the pullers that are not in excluded.
func Except(pullers, excluded []string) []string {
	return slices.DeleteFunc(slices.Clone(pullers), func(p string) bool { return slices.Contains(excluded, p) })
}
