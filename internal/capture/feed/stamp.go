package feed

import (
	"slices"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// maxHeldSteps bounds the held ranges of one slice in a stamp, which stays in memory for as long as the log has its block.
const maxHeldSteps = 8

// sliceStampLocked returns steps that cover a slice. If there is a frontier, the shards that are held
// back have steps of their own, so that they take no watermarks from a late reader of other shards.
func (f *Feed) sliceStampLocked(slice keys.Range, frontier *Frontier) (stamp keys.Timeline) {
	var steps keys.Timeline
	if frontier != nil {
		steps = frontier.Resolved.Clip(slice)
	}
	if len(steps) < 2 {
		return keys.Timeline{{Range: slice, TS: f.table.LowestResolved(keys.Set{slice})}}
	}
	free, done := steps.Max(), slice.Start
	held := slices.DeleteFunc(steps, func(step keys.Step) bool { return step.TS == free })
	for neighbours := range slices.Chunk(held, len(held)/maxHeldSteps+1) {
		joined := neighbours[0]
		for _, step := range neighbours {
			joined.End, joined.TS = step.End, min(joined.TS, step.TS)
		}
		stamp.Add(keys.Range{Start: done, End: joined.Start}, free)
		stamp.Add(joined.Range, joined.TS)
		done = joined.End
	}
	stamp.Add(keys.Range{Start: done, End: slice.End}, free)
	return stamp
}
