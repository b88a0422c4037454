package sink

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/roster"
)

// Sink is a subscription's sink as it is now set. When any field changes, its parts start again.
type Sink struct {
	destination.Source
	URI        string
	Generation uint64
	// Version rises whenever the sink is set.
	Version uint64
	Parts   int
	// Imported is when its subscription was last imported, or 0.
	Imported uint64
}

// task is one part of a sink.
type task struct {
	Sink
	part int
}

func (t task) id() roster.PartID {
	return roster.PartID{Subscription: t.ID, Generation: t.Generation, Version: t.Version, Number: t.part}
}

func byArrival(a, b Sink) int { return cmp.Compare(max(a.ID, a.Imported), max(b.ID, b.Imported)) }

// assign gives each part the address of a runner, while any has room. Every process computes the same.
// A part goes to a runner that has the fewest of its sink's parts, and among those by rendezvous hashing.
// Sinks choose in the order of their arrival, so one that is created or imported moves nothing and crowds nobody out.
func assign(sinks []Sink, runners []roster.Runner) map[task]string {
	owners, load := map[task]string{}, make([]int, len(runners))
	for _, sink := range slices.SortedFunc(slices.Values(sinks), byArrival) {
		siblings := make([]int, len(runners))
		for part := range sink.Parts {
			best, bestDraw := -1, uint64(0)
			for i, runner := range runners {
				if load[i] >= runner.Capacity {
					continue
				}
				draw := xxhash.Sum64String(fmt.Sprint(sink.ID, "/", part, "/", runner.Address))
				if best < 0 || cmp.Or(cmp.Compare(siblings[i], siblings[best]), cmp.Compare(draw, bestDraw)) < 0 {
					best, bestDraw = i, draw
				}
			}
			if best < 0 {
				return owners
			}
			owners[task{sink, part}] = runners[best].Address
			load[best]++
			siblings[best]++
		}
	}
	return owners
}
