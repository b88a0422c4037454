package layout

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestHeirsLeaveTheirOwnersZoneAndNothingElseMoves(t *testing.T) {
	forSeeds(t, 60, func(t *testing.T, rng *rand.Rand) {
		pullers, zones := names(1+rng.IntN(9)), Zones{}
		for _, p := range pullers {
			zones[p] = []string{"", "east", "east", "west"}[rng.IntN(4)]
		}
		before := Cut(census(500), pullers)
		after := zones.Separate(before, pullers)
		for i, s := range after {
			owner, was := before[i].Pullers[0], before[i].Pullers
			outside := func(p string) bool { return p != owner && (zones[p] == "" || zones[p] != zones[owner]) }
			if !slices.ContainsFunc(pullers, outside) || outside(was[1]) {
				if !slices.Equal(s.Pullers, was) {
					t.Errorf("in %v, %v became %v", zones, was, s.Pullers)
				}
			} else if s.Pullers[0] != owner || !outside(s.Pullers[1]) {
				t.Errorf("in %v, %v became %v", zones, was, s.Pullers)
			}
		}
	})
}

func TestAZonesLossIsSharedByAllTheOthers(t *testing.T) {
	pullers, zones := names(9), Zones{}
	for i, p := range pullers {
		zones[p] = fmt.Sprint(i / 3)
	}
	inherited := map[string]int{}
	for _, s := range zones.Separate(Cut(census(500), pullers), pullers) {
		if zones[s.Pullers[0]] == "0" {
			inherited[s.Pullers[1]]++
		}
	}
	for _, p := range pullers[3:] {
		if inherited[p] > 3 {
			t.Errorf("the zone's 12 slices go to %v", inherited)
		}
	}
}

func TestASubstituteHeirIsInAnotherZone(t *testing.T) {
	plan := Layout{{Pullers: []string{"a", "b"}}}
	roster := Roster{Serving: []string{"b", "c", "d"}, Zones: Zones{"b": "east", "c": "east", "d": "west"}}
	if got := Target(plan, plan, roster)[0].Pullers; !slices.Equal(got, []string{"b", "d"}) {
		t.Errorf("got %v", got)
	}
}
