package layout

import "slices"

const (
	// ReliefShare is what a puller that is over capacity is taken to have room for, of the work that it owns.
	ReliefShare = 0.75
	// minShare stands for any share up to it, so a puller that has it is given no more keys.
	minShare = 0.1
	// With fewer than fewestHeirs, one would inherit all that another had.
	fewestHeirs = 3
)

// Shares says how much work each puller gets beside the one that gets most.
// One that is not listed has 1. They are learned from strain, since no capacity is configured.
type Shares map[string]float64

// Of returns a puller's share.
func (s Shares) Of(puller string) float64 {
	if share, listed := s[puller]; listed {
		return max(share, minShare)
	}
	return 1
}

func (s Shares) sum(pullers []string) (sum float64) {
	for _, puller := range pullers {
		sum += s.Of(puller)
	}
	return sum
}

// Heirs leaves out the pullers that have shown that they carry clearly less than most, if enough remain. Such a one has
// no room for second copies, and a slice that it inherited would be registered at the pace of the slowest machine.
func (s Shares) Heirs(pullers []string) []string {
	if len(pullers) <= fewestHeirs {
		return pullers
	}
	all := make([]float64, len(pullers))
	for i, puller := range pullers {
		all[i] = s.Of(puller)
	}
	slices.Sort(all)
	least := min(ReliefShare*all[len(all)/2], all[len(all)-fewestHeirs])
	return slices.DeleteFunc(slices.Clone(pullers), func(puller string) bool { return s.Of(puller) < least })
}

// Shares returns those under which l is balanced as it is.
func (l Layout) Shares(weights *Profile, pullers []string) Shares {
	owned := l.Owned(weights)
	_, most := l.Peak(weights, nil)
	shares := Shares{}
	for _, puller := range pullers {
		if owned[puller] < most {
			shares[puller] = max(owned[puller]/most, minShare)
		}
	}
	return shares
}

// Restore returns shares raised by a step for those of pullers that have room. Others' are forgotten.
func (s Shares) Restore(pullers []string, hasRoom func(puller string) bool) Shares {
	restored := Shares{}
	for _, puller := range pullers {
		share := s.Of(puller)
		if hasRoom(puller) {
			share /= ReliefShare
		}
		if share < 1 {
			restored[puller] = share
		}
	}
	return restored
}
