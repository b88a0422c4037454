package layout

import "maps"

const (
	// reliefShare is what a strained puller keeps of its work, and minShare the least that any is given.
	reliefShare, minShare = 0.75, 0.1
)

// Shares says how much work each puller can take beside one that has never been short, which
// has 1 and is not listed. The shares are learned from strain, since no capacity is configured.
type Shares map[string]float64

// Of returns a puller's share.
func (s Shares) Of(puller string) float64 {
	if share, listed := s[puller]; listed {
		return share
	}
	return 1
}

func (s Shares) sum(pullers []string) (sum float64) {
	for _, puller := range pullers {
		sum += s.Of(puller)
	}
	return sum
}

// Lower returns shares under which each strained puller owns a quarter less than it does under plan.
func (s Shares) Lower(strained []string, plan Layout, weights *Profile, pullers []string) Shares {
	owned, rest := plan.owned(weights), weights.Total()
	for _, puller := range strained {
		rest -= reliefShare * owned[puller]
	}
	lowered := Shares{}
	maps.Copy(lowered, s)
	for _, puller := range strained {
		// One that merely owns more than its share needs no lower one.
		if share := reliefShare * owned[puller] / rest * s.sum(Except(pullers, strained)); share < s.Of(puller) {
			lowered[puller] = max(share, minShare)
		}
	}
	return lowered
}

// Restore returns shares with one step of lowering undone for those of pullers that have room. Others' are forgotten.
func (s Shares) Restore(pullers []string, hasRoom func(puller string) bool) Shares {
	restored := Shares{}
	for _, puller := range pullers {
		share := s.Of(puller)
		if hasRoom(puller) {
			share /= reliefShare
		}
		if share < 1 {
			restored[puller] = share
		}
	}
	return restored
}
