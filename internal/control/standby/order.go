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
	keys keys.Set
	// priority is 0 for the highest.
	priority        uint64
	changesPerShard float64
}

// Pieces divides slices by priority and into load's runs, and returns the pieces in the order in which they get a second copy.
// Within a priority the quietest go first: they cost as much to register as busy ones, and few bytes.
func Pieces(spans []keys.Range, ranks keys.Timeline, load *Load) (pieces []Piece) {
	for _, span := range spans {
		priorities := divide(span, ranks)
		for run := range load.runs(span) {
			size := load.Of(keys.Set{run})
			for priority, set := range priorities {
				if within := set.Clip(run); len(within) > 0 {
					pieces = append(pieces, Piece{within, uint64(priority), size.ChangesPerSecond / float64(max(size.Shards, 1))})
				}
			}
		}
	}
	slices.SortStableFunc(pieces, func(a, b Piece) int {
		return cmp.Or(cmp.Compare(a.priority, b.priority), cmp.Compare(a.changesPerShard, b.changesPerShard))
	})
	return pieces
}

// divide returns span's keys of each priority. Those that nobody subscribes to go with
// their neighbours, so a whole slice is one range however scattered its subscriptions are.
func divide(span keys.Range, ranks keys.Timeline) []keys.Set {
	sets, steps := make([]keys.Set, len(firstRanks)), ranks.Clip(span)
	for i, step := range steps {
		r, priority := span, (step.TS-1)/ranksPerPriority
		if i > 0 {
			r.Start = step.Start
		}
		if i < len(steps)-1 {
			r.End = steps[i+1].Start
		}
		sets[priority] = append(sets[priority], r)
	}
	for i := range sets {
		sets[i] = keys.NewSet(sets[i]...)
	}
	return sets
}

func union(pieces []Piece) keys.Set {
	var all []keys.Range
	for _, piece := range pieces {
		all = append(all, piece.keys...)
	}
	return keys.NewSet(all...)
}

// byPriority returns the keys of each priority, highest first.
func byPriority(pieces []Piece) []keys.Set {
	sets := make([]keys.Set, len(firstRanks))
	for i := range sets {
		sets[i] = union(slices.DeleteFunc(slices.Clone(pieces), func(p Piece) bool { return p.priority != uint64(i) }))
	}
	return sets
}
