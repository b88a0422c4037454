package sink

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/roster"
)

func TestAssignmentFillsRoomEvenlyAndSparesOlderSinks(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var runners []roster.Runner
		room, parts := 0, 0
		for i, capacity := range rapid.SliceOfN(rapid.IntRange(1, 30), 0, 6).Draw(t, "capacities") {
			runners, room = append(runners, roster.Runner{Address: fmt.Sprint("host", i), Capacity: capacity}), room+capacity
		}
		var sinks []Sink
		for i, count := range rapid.SliceOfN(rapid.IntRange(1, 10), 1, 8).Draw(t, "parts") {
			sinks, parts = append(sinks, Sink{Source: destination.Source{ID: uint64(i + 1)}, Parts: count}), parts+count
		}
		owners := assign(rapid.Permutation(sinks).Draw(t, "order"), runners)
		if len(owners) != min(room, parts) {
			t.Fatalf("%d of %d parts run, with room for %d", len(owners), parts, room)
		}
		for task, owner := range assign(sinks[:len(sinks)-1], runners) {
			if owners[task] != owner {
				t.Fatalf("a new sink moved %+v", task)
			}
		}
		load, shares := map[string]int{}, map[uint64]map[string]int{}
		for _, sink := range sinks {
			shares[sink.ID] = map[string]int{}
		}
		for task, owner := range owners {
			load[owner]++
			shares[task.ID][owner]++
		}
		for _, runner := range runners {
			for id, share := range shares {
				most := slices.Max(append(slices.Collect(maps.Values(share)), 0))
				if left := runner.Capacity - load[runner.Address]; left < 0 || left > 0 && share[runner.Address] < most-1 {
					t.Fatalf("%s has room for %d more, and sink %d is spread as %v", runner.Address, left, id, share)
				}
			}
		}
	})
}

func TestAnImportedSinkCrowdsNobodyOut(t *testing.T) {
	running := Sink{Source: destination.Source{ID: 20}, Parts: 8}
	restored := Sink{Source: destination.Source{ID: 10}, Parts: 10, Imported: 30}
	owners := assign([]Sink{restored, running}, []roster.Runner{{Address: "host", Capacity: 16}})
	for part := range running.Parts {
		if owners[task{running, part}] == "" {
			t.Errorf("part %d of the running sink has lost its room", part)
		}
	}
}
