package rig

import (
	"context"
	"slices"
	"time"

	"github.com/fairfeed/fairfeed/lab/history/chance"
	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/store/control"
)

// MergeAcrossSlices keeps merging the shards on either side of a slice's start, and splitting them again, until ctx ends.
// rows are the store's own, in order.
func (r *Rig) MergeAcrossSlices(ctx context.Context, rows []string, sliceStarts func(context.Context) []string, note func(kind string, args ...any)) {
	random := chance.New(r.config.Seed, "merges")
	for chance.Sleep(ctx, chance.Between(random, 0, 2*time.Second)) {
		starts := sliceStarts(ctx)
		if len(starts) < 2 {
			continue
		}
		start := chance.Pick(random, starts[1:]...)
		row, _ := slices.BinarySearch(rows, start)
		// A silence first lets one side fall behind the other.
		if side := random.IntN(4); side < 2 {
			r.changeRows(ctx, scenario.SilenceShards, row-1+side, 1)
			chance.Sleep(ctx, chance.Between(random, 0, 500*time.Millisecond))
		}
		if r.changeRows(ctx, scenario.Merge, row-1, 2) {
			note("merge across slices", "target", start)
			chance.Sleep(ctx, chance.Between(random, 0, time.Second))
		}
		// The split also restores a boundary that an earlier merge removed.
		r.changeRows(ctx, scenario.Split, row-1, 1)
	}
}

// changeRows changes the shards that hold some rows, and reports whether each row had its own.
func (r *Rig) changeRows(ctx context.Context, do string, first, count int) bool {
	rows := scenario.Range{float64(first) / rowsPerShard, float64(first+count) / rowsPerShard}
	changed, err := r.control.Change(ctx, control.Change{Do: do, Range: rows, Shards: count, Parts: 2}, 0)
	return err == nil && changed == count
}
