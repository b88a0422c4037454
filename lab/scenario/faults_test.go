package scenario

import (
	"reflect"
	"testing"
)

func TestRandomFaultsRepeatBySeedAndEndInTime(t *testing.T) {
	draw := func(seed string) []Event {
		s, err := Parse([]byte(minimal), seed, "pullers.count=3", "timeline=[{at_s: 1, do: random_faults, until_s: 900, mean_gap_s: 1}]")
		if err != nil {
			t.Fatal(err)
		}
		return s.Occurrences()
	}
	events := draw("seed=1")
	if !reflect.DeepEqual(events, draw("seed=1")) || reflect.DeepEqual(events, draw("seed=2")) {
		t.Error("the seed does not decide the faults")
	}
	seen := map[string]int{}
	for _, e := range events {
		seen[e.Do]++
		seen[e.Disk]++
		if e.At+e.For > 900.001 {
			t.Errorf("%+v outlasts until_s", e)
		}
	}
	for _, kind := range []string{KillNode, PausePlacement, Partition, IsolatePuller, KillConsumer, SilenceShards, Merge, "saved", "empty"} {
		if seen[kind] == 0 {
			t.Errorf("%s was never drawn", kind)
		}
	}
	if seen[KillPuller] != seen[RestartPuller] {
		t.Errorf("%d pullers were killed but %d restarted", seen[KillPuller], seen[RestartPuller])
	}
}

func TestSlowFaultsAreDrawnOnlyOnRequest(t *testing.T) {
	slow := []string{LimitCPU, AddRivals, LimitFlows, LosePackets, SlowPlacement}
	for sets, want := range map[string][2]bool{"[]": {true, false}, "[slow]": {false, true}, "[outages, slow]": {true, true}} {
		s, err := Parse([]byte(minimal), "pullers={count: 3, pinned_cores: 1}",
			"timeline=[{at_s: 1, do: random_faults, until_s: 900, mean_gap_s: 1, faults: "+sets+"}]")
		if err != nil {
			t.Fatal(err)
		}
		seen, v := map[string]bool{}, &validator{Scenario: s}
		for _, e := range s.Occurrences() {
			seen[e.Do] = true
			if v.slowness(e); e.At+e.For > 900.001 || len(v.problems) > 0 {
				t.Fatalf("%+v is not valid, or outlasts until_s: %v", e, v.problems)
			}
		}
		for _, kind := range slow {
			if got := [2]bool{seen[KillPuller], seen[kind]}; got != want || s.HasLinks() != want[1] {
				t.Errorf("with %s, kills and %s were drawn: %v", sets, kind, got)
			}
		}
	}
}
