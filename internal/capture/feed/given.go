package feed

import (
	"github.com/fairfeed/fairfeed/internal/capture/changelog"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// Given returns what the log was given of set's changes between from and to. It stays true, since a later gap lies above what is resolved now.
// The first stretch is of the keys that are followed, and its Since is the highest timestamp for all others. The second is of keys that once were.
func (f *Feed) Given(set keys.Set, from, to uint64) changelog.Given {
	f.mu.Lock()
	defer f.mu.Unlock()
	current := changelog.Stretch{Since: f.table.SinceAbove(set, from, never).Only(set)}
	if useful := set.Subtract(current.Since.Reached(max(to, 1))); len(useful) > 0 {
		resolved := keys.Timeline{{Range: keys.Everything, TS: f.table.LowestResolved(useful)}}
		if resolved.Max() < min(to, tso.Add(f.Now(), -2*ResolvedSpread)) {
			resolved = f.table.Frontier(ResolvedSpread, maxHeldRanges)
		}
		current.Until = resolved.Only(useful)
	}
	for previous := change.DeletedRows; previous <= change.AllPrevious; previous++ {
		current.PreviousSince[previous] = f.previousValuesSinceLocked(previous)
	}
	former := changelog.Stretch{Since: f.former.Since.Clip(set.Span()), Until: f.former.Until.Clip(set.Span()), PreviousSince: current.PreviousSince}
	return changelog.Given{Stretches: []changelog.Stretch{current, former}, Blocks: f.output.blocks + uint64(len(inBlocks(f.output.encoded)))}
}

// rememberLocked notes what the log was given of some shards that are about to be let go.
func (f *Feed) rememberLocked(shards []*shard) {
	var furthest uint64
	var dropped changelog.Stretch
	for _, s := range shards {
		if s.Published() > s.Since() {
			dropped.Since.Add(s.Span(), s.Since())
			dropped.Until.Add(s.Span(), s.Published())
			furthest = max(furthest, s.Published())
		}
	}
	// Each node resolves in its own time, and a step for each shard would be of no use.
	shared := furthest
	for _, step := range dropped.Until {
		if tso.Sub(furthest, step.TS) <= ResolvedSpread {
			shared = min(shared, step.TS)
		}
	}
	others, floor := keys.Set{keys.Everything}.Subtract(dropped.Keys()), f.log.Floor()
	f.former.Since = f.former.Since.Only(others).Join(changelog.Level(dropped.Since))
	f.former.Until = f.former.Until.Only(others).Join(dropped.Until.AtMost(shared))
	f.former.Since.Forget(floor)
	f.former.Until.Forget(floor)
}
