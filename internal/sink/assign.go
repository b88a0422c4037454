package sink

import (
	"cmp"
	"fmt"
	"math"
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

func (s Sink) setting() roster.SinkID { return roster.SinkID{Subscription: s.ID, Version: s.Version} }

// task is one part of a sink.
type task struct {
	Sink
	part int
}

func (t task) id() roster.PartID {
	return roster.PartID{Subscription: t.ID, Generation: t.Generation, Version: t.Version, Number: t.part}
}

func byArrival(a, b Sink) int { return cmp.Compare(max(a.ID, a.Imported), max(b.ID, b.Imported)) }

// placement is where a part belongs. Each field is a runner's address, or empty.
type placement struct {
	// The owner is the preferred runner, unless that has yet to show that it can take the part from an incumbent.
	preferred, incumbent, owner string
}

// assign gives each part the address of a runner, while any has room. Every process computes the same.
func assign(sinks []Sink, runners []roster.Runner) map[task]string {
	owners := map[task]string{}
	for t, at := range place(sinks, runners) {
		owners[t] = at.owner
	}
	return owners
}

// place prefers the fittest runner, then one with the fewest of the sink's parts, and then goes by rendezvous hashing.
func place(sinks []Sink, runners []roster.Runner) map[task]placement {
	listed := map[roster.PartID][]int{}
	for i, runner := range runners {
		for _, part := range runner.Parts {
			listed[part.PartID] = append(listed[part.PartID], i)
		}
	}
	placed, load := map[task]placement{}, make([]int, len(runners))
	var waiting []task
	sinks, parts := inTurn(sinks, runners)
	for _, sink := range sinks {
		siblings := make([]int, len(runners))
		for part := range parts[sink.ID] {
			t := task{sink, part}
			best, bestScore := -1, []uint64(nil)
			for i, runner := range runners {
				score := []uint64{
					handicap(runner.FitnessFor(sink.setting()), slices.Contains(listed[t.id()], i)),
					uint64(siblings[i]), xxhash.Sum64String(fmt.Sprint(sink.ID, "/", part, "/", runner.Address)),
				}
				if load[i] < runner.Capacity && (best < 0 || slices.Compare(score, bestScore) < 0) {
					best, bestScore = i, score
				}
			}
			load[best]++
			siblings[best]++
			at := placement{preferred: runners[best].Address, owner: runners[best].Address}
			if running := listed[t.id()]; len(running) > 0 && !slices.Contains(running, best) {
				if at.incumbent = runners[running[0]].Address; !runners[best].FitnessFor(sink.setting()).Ready {
					waiting = append(waiting, t)
				}
			}
			placed[t] = at
		}
	}
	for _, t := range waiting { // A part waits at its incumbent only in room that no other part needs.
		if at, i := placed[t], listed[t.id()][0]; load[i] < runners[i].Capacity {
			at.owner = at.incumbent
			placed[t] = at
			load[i]++
		}
	}
	return placed
}

// inTurn returns the sinks in the order in which they choose runners, and by id how many of their parts have room.
// Room goes by arrival, so a sink that is created or imported crowds nobody out. Those that fewer runners can run choose first.
func inTurn(sinks []Sink, runners []roster.Runner) (_ []Sink, parts map[uint64]int) {
	room, parts, unfit := 0, map[uint64]int{}, map[uint64]int{}
	for _, runner := range runners {
		room += runner.Capacity
	}
	sinks = slices.SortedFunc(slices.Values(sinks), byArrival)
	for _, sink := range sinks {
		parts[sink.ID] = min(sink.Parts, room)
		room -= parts[sink.ID]
		for _, runner := range runners {
			if runner.FitnessFor(sink.setting()).Unfit {
				unfit[sink.ID] = (unfit[sink.ID] + 1) % len(runners) // If all are unfit, none is worse.
			}
		}
	}
	slices.SortStableFunc(sinks, func(a, b Sink) int { return cmp.Compare(unfit[b.ID], unfit[a.ID]) })
	return sinks, parts
}

// handicap puts the unfit last. If all are unfit, the destination is at fault, and the part stays.
func handicap(fit roster.Fitness, incumbent bool) uint64 {
	switch {
	case !fit.Unfit:
		return uint64(fit.Rank)
	case incumbent:
		return math.MaxUint64 - 1
	}
	return math.MaxUint64
}
