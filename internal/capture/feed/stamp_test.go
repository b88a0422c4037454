package feed

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

func TestAHeldShardLowersOnlyItsOwnStamp(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		held, free, late := route(1, 1, 1, "a", "c"), route(3, 1, 1, "m", "p"), tso.Add(200, time.Minute)
		r.SetSlices([]keys.Range{keys.Everything})
		r.startLive(held, free)
		r.send(free, committed("n", "1", 300))
		r.resolve(200, held)
		r.resolve(late, free)
		for r.publishOnce(); r.output.ticks%ticksPerFrontier != 0; {
			r.publishOnce()
		}
		if own, other, both := r.stampFor(set("a", "c")), r.stampFor(set("m", "p")), r.stampFor(set("b", "n")); own != 200 || other != late || both != 200 {
			t.Errorf("the held shard is stamped %d, the other %d, and the two together %d", own, other, both)
		}
	})
}

func TestAStampCoversItsSliceInFewStepsAndClaimsTooMuchForNoKey(t *testing.T) {
	key := func(i int) string { return fmt.Sprintf("%03d", i) }
	for seed := range uint64(200) {
		random, slice := rand.New(rand.NewPCG(seed, 0)), keys.Range{Start: key(10), End: key(190)}
		var resolved keys.Timeline
		for i := range 200 {
			ts := uint64(9)
			if i == 100 || i != 101 && random.Uint64N(200) < seed {
				ts = random.Uint64N(9)
			}
			resolved.Add(keys.Range{Start: key(i), End: key(i + 1)}, ts)
		}
		stamp, done := new(Feed).sliceStampLocked(slice, &Frontier{Resolved: resolved}), slice.Start
		for _, step := range stamp {
			if step.Start != done || step.TS > resolved.Min(keys.Set{step.Range}) {
				t.Fatalf("seed %d: %v follows %q", seed, step, done)
			}
			done = step.End
		}
		if done != slice.End || len(stamp) > 2*maxHeldSteps+1 {
			t.Fatalf("seed %d: %d steps end at %q", seed, len(stamp), done)
		}
	}
}
