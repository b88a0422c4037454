package feed

import (
	"slices"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// maxHeldSteps bounds the held ranges of one slice in a stamp, which stays in memory for as long as the log has its block.
const maxHeldSteps = 8

// sliceStampLocked returns steps that cover a slice. If there is a frontier, the shards that are held
// back have steps of their own, so that they take no watermarks from a late reader of other shards.
func (f *Feed) sliceStampLocked(slice keys.Range, frontier *Frontier) keys.Timeline {
	var steps keys.Timeline
	if frontier != nil {
		steps = frontier.Resolved.Clip(slice)
	}
	if len(steps) < 2 {
		return keys.Timeline{{Range: slice, TS: f.table.LowestResolved(keys.Set{slice})}}
	}
	free := steps.Max()
	return slices.DeleteFunc(steps, func(step keys.Step) bool { return step.TS == free }).Cover(slice, free, maxHeldSteps)
}
