package feed

import "testing"

func TestLoadCountsOnlyTheFollowedShards(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		want := func(shards uint32) {
			if samples := r.Load(set("", "")); len(samples) != 1 || samples[0].Shards != shards {
				t.Fatalf("the load is %v, want %d shards", samples, shards)
			}
		}
		r.startLive(left, right)
		want(2)
		r.Follow(set("", ""), 100)
		want(4)
	})
}
