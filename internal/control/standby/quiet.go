package standby

import (
	"cmp"
	"slices"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// QuietFirst is on trial beside Pieces. Each run of shards is a piece, and within a priority the quietest go first:
// they cost as much to register as busy ones, and few bytes.
func QuietFirst(spans []keys.Range, ranks keys.Timeline, load *Load) (pieces []Piece) {
	all := keys.NewSet(spans...)
	for i, start := range load.starts {
		run := keys.Range{Start: start, End: keys.Infinity}
		if i+1 < len(load.starts) {
			run.End = load.starts[i+1]
		}
		if within := all.Clip(run); len(within) > 0 {
			pieces = append(pieces, Piece{within, ranks.At([]byte(start))})
		}
	}
	busy := func(p Piece) float64 {
		size := load.Of(p.Keys)
		return size.ChangesPerSecond / float64(max(size.Shards, 1))
	}
	slices.SortStableFunc(pieces, func(a, b Piece) int {
		return cmp.Or(cmp.Compare((a.Rank-1)/ranksPerPriority, (b.Rank-1)/ranksPerPriority), cmp.Compare(busy(a), busy(b)))
	})
	return pieces
}
