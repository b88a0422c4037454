package layout

import (
	"fmt"
	"testing"
)

func TestEvenFollowsTheFullestResourceAndIgnoresAnUnusedOne(t *testing.T) {
	census := new(Profile)
	for shard := range 1000 {
		census.AddShards(fmt.Sprintf("k%04d", shard), 1)
	}
	weights, pullers := census, []string{"a", "b"}
	plan := Cut(weights, pullers)
	tight := plan.Measured(weights, map[string]Usage{"a": {Use: 45, Limit: 50}, "b": {Use: 45, Limit: 150}})
	unused := plan.Measured(weights, map[string]Usage{"a": {Limit: 50}, "b": {Limit: 50}})
	if _, fullness := Even(plan, pullers, unused, tight).Peak(weights, tight.Shares); fullness > 0.55 {
		t.Errorf("the fuller puller is left %.2f full, where both could be 0.45", fullness)
	}

	opposite := plan.Measured(weights, map[string]Usage{"a": {Use: 45, Limit: 150}, "b": {Use: 45, Limit: 50}})
	if next := Even(plan, pullers, tight, opposite); !next.Equal(plan) {
		t.Errorf("it overfills one resource to relieve another: %v", next)
	}
}

func TestASmallMoveIsWorthItOnlyWhereLittleRoomIsLeft(t *testing.T) {
	weights, pullers := new(Profile), []string{"a", "b"}
	for shard := range 1000 {
		weights.AddShards(fmt.Sprintf("k%04d", shard), 1)
	}
	plan := Cut(weights, pullers)
	for limit, want := range map[float64]bool{60: true, 100: false} {
		link := plan.Measured(weights, map[string]Usage{"a": {Use: 55, Limit: limit}, "b": {Use: 45, Limit: limit}})
		if moved := !Even(plan, pullers, link).Equal(plan); moved != want {
			t.Errorf("with links of %v, slices move: %t", limit, moved)
		}
	}
}

// Second copies and merged streams cost a puller as much with few keys as with many.
func TestANearlyIdlePullerIsNotJudgedByWhatItsFewKeysSeemToCost(t *testing.T) {
	weights, pullers := new(Profile), []string{"idle", "full"}
	for shard := range 1000 {
		weights.AddShards(fmt.Sprintf("k%04d", shard), 1)
	}
	plan := Layout{{Pullers: pullers[:1]}, {Start: "k0080", Pullers: pullers[1:]}}
	cpu := plan.Measured(weights, map[string]Usage{"idle": {Use: 0.12, Limit: 1}, "full": {Use: 0.2, Limit: 0.15}})
	if fullness := cpu.Fullness(pullers); fullness > 0.7 {
		t.Errorf("the load is said to take %.2f of the two", fullness)
	}
}
