package standby

import (
	"cmp"
	"math/bits"
	"slices"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

const (
	// Each priority has ranksPerPriority ranks, one for each doubling of a subscription's shards past fewShards.
	ranksPerPriority, fewShards = 16, 128
)

var firstRanks = map[catalog.Priority]uint64{
	fairfeedv1.SubscriptionSpec_HIGH:   1,
	fairfeedv1.SubscriptionSpec_NORMAL: 1 + ranksPerPriority,
	fairfeedv1.SubscriptionSpec_LOW:    1 + 2*ranksPerPriority,
}

// Ranks gives each subscribed key, in place of a timestamp, the rank of its most urgent subscription. The lowest goes first.
// Within a priority small subscriptions lead: a watermark needs all of its shards, so they gain much and the large lose little.
func Ranks(subs []*catalog.Subscription, load *Load) (ranks keys.Timeline) {
	byRank := map[uint64][]keys.Range{}
	for _, sub := range subs {
		doublings := min(bits.Len(uint(load.Of(sub.Ranges).Shards/fewShards)), ranksPerPriority-1)
		rank := firstRanks[sub.Priority] + uint64(doublings)
		byRank[rank] = append(byRank[rank], sub.Ranges...)
	}
	for rank, ranges := range byRank {
		ranks = ranks.Earliest(keys.Timeline{{Range: keys.Everything, TS: rank}}.Only(keys.NewSet(ranges...)))
	}
	return ranks
}

// Piece is keys that get a second copy together or not at all.
type Piece struct {
	Keys keys.Set
	Rank uint64
}

// Pieces divides slices by rank, and returns the pieces in the order in which they get a second copy.
// Keys that nobody subscribes to go with their neighbours, so a whole slice is one range however scattered its subscriptions are.
func Pieces(spans []keys.Range, ranks keys.Timeline) (pieces []Piece) {
	for _, span := range spans {
		byRank := map[uint64][]keys.Range{}
		steps := ranks.Clip(span)
		for i, step := range steps {
			r := span
			if i > 0 {
				r.Start = step.Start
			}
			if i < len(steps)-1 {
				r.End = steps[i+1].Start
			}
			byRank[step.TS] = append(byRank[step.TS], r)
		}
		for rank, ranges := range byRank {
			pieces = append(pieces, Piece{keys.NewSet(ranges...), rank})
		}
	}
	slices.SortStableFunc(pieces, func(a, b Piece) int { return cmp.Compare(a.Rank, b.Rank) })
	return pieces
}

func union(pieces []Piece) keys.Set {
	var all []keys.Range
	for _, piece := range pieces {
		all = append(all, piece.Keys...)
	}
	return keys.NewSet(all...)
}

// byPriority returns the keys of each priority, highest first.
func byPriority(pieces []Piece) []keys.Set {
	sets := make([]keys.Set, len(firstRanks))
	for i := range sets {
		sets[i] = union(slices.DeleteFunc(slices.Clone(pieces), func(p Piece) bool { return (p.Rank-1)/ranksPerPriority != uint64(i) }))
	}
	return sets
}
