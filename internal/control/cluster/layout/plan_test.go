package layout

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

func key(shard int) string {
	if shard == 0 {
		return ""
	}
	return fmt.Sprintf("k%07d", shard)
}

// census counts a large store's shards in runs, as the coordinator does.
func census(shards int) *Profile {
	c, stride := new(Profile), 1
	for shards > stride<<15 {
		stride *= 2
	}
	for i := 0; i < shards; i += stride {
		c.AddShards(key(i), uint64(min(stride, shards-i)))
	}
	return c
}

func names(n int) []string {
	var pullers []string
	for i := range n {
		pullers = append(pullers, fmt.Sprintf("p%02d", i))
	}
	return pullers
}

func forSeeds(t *testing.T, seeds uint64, test func(*testing.T, *rand.Rand)) {
	for seed := range seeds {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { test(t, rand.New(rand.NewPCG(seed, 0))) })
	}
}

// checkPlan asserts what holds for every plan, whatever its weights.
func checkPlan(t *testing.T, plan Layout, weights *Profile, pullers []string) {
	t.Helper()
	wanted := WantedSlices(len(pullers))
	if len(plan) < min(wanted, weights.Runs()) || len(plan) > 3*wanted {
		t.Fatalf("%d slices for %d pullers", len(plan), len(pullers))
	}
	for i, s := range plan {
		distinct := among(pullers, s.Pullers)
		if plan[0].Start != "" || plan.Range(i).Empty() || len(s.Pullers) != min(copies, len(pullers)) || len(distinct) != len(s.Pullers) {
			t.Fatalf("bad slice %d in %v", i, plan)
		}
	}
}

// peakShare returns the heaviest puller's weight within r as a multiple of the
// mean, counting the first places of each list.
func peakShare(plan Layout, weights *Profile, r keys.Range, places int) float64 {
	loads, peak := map[string]float64{}, 0.0
	for i, s := range plan {
		for _, p := range s.Pullers[:places] {
			loads[p] += max(0, weights.Weight(plan.Range(i).Intersect(r)))
			peak = max(peak, loads[p])
		}
	}
	return peak * float64(len(plan.Pullers())) / weights.Weight(r) / float64(places)
}

// movedShare returns the share of the weight that changes owner.
func movedShare(from, to Layout, weights *Profile) float64 {
	var moved float64
	for run, start := range weights.starts {
		if from[from.find(start)].Pullers[0] != to[to.find(start)].Pullers[0] {
			moved += weights.sums[run] - weights.before(run)
		}
	}
	return moved / weights.Total()
}

func TestLongKeysAreShortened(t *testing.T) {
	c := new(Profile)
	for i := range 100 {
		c.AddShards(key(1+i/2)+strings.Repeat("x", 8000)+key(i), 1)
	}
	plan := Cut(c, names(3))
	checkPlan(t, plan, c, names(3))
	if got := len(plan[1].Start); got != maxCutBytes {
		t.Errorf("a slice starts at a key of %d bytes", got)
	}
}

func TestCutIsEvenInterleavedAndSpreadsStandbys(t *testing.T) {
	const shards = 100_000
	weights := census(shards)
	for n := 2; n <= 32; n++ {
		plan := Cut(weights, names(n))
		checkPlan(t, plan, weights, names(n))
		quarter := keys.Range{Start: key(shards / 7), End: key(shards/7 + shards/4)}
		owned, followed := peakShare(plan, weights, quarter, 1), peakShare(plan, weights, keys.Everything, copies)
		if owned > 1.05 || followed > 1.05 {
			t.Errorf("%d pullers: peak owned %.2f in a quarter of the keys, followed %.2f in all", n, owned, followed)
		}
		// Standbys rotate from one round of slices to the next, so a quarter that straddles two is less even.
		if followed := peakShare(plan, weights, quarter, copies); followed > 1.51 {
			t.Errorf("%d pullers: peak followed %.2f in a quarter of the keys", n, followed)
		}
		pairs := map[[copies]string]bool{}
		for _, s := range plan {
			pairs[[copies]string(s.Pullers)] = true
		}
		if want := n * min(n-1, slicesPerPuller); len(pairs) != want {
			t.Errorf("%d pullers: %d pairs of owner and standby, want %d", n, len(pairs), want)
		}
	}
}

func TestJoiningOneByOneMovesLittleAndStaysEven(t *testing.T) {
	const shards = 500_000
	weights := census(shards)
	plan := Cut(weights, names(1))
	for n := 2; n <= 32; n++ {
		next := Rebalance(plan, weights, names(n), nil)
		checkPlan(t, next, weights, names(n))
		moved := movedShare(plan, next, weights)
		owned, followed := peakShare(next, weights, keys.Everything, 1), peakShare(next, weights, keys.Everything, copies)
		half := peakShare(next, weights, keys.Range{Start: key(shards / 5), End: key(shards/5 + shards/2)}, 1)
		t.Logf("%2d pullers: %3d slices, moved %.3f (least %.3f); peak owned %.2f, followed %.2f, in half the keys %.2f",
			n, len(next), moved, 1/float64(n), owned, followed, half)
		if moved > 2/float64(n) || owned > highShare || followed > 1.25 || half > 1.7 {
			t.Errorf("%d pullers: too much movement or imbalance", n)
		}
		plan = next
	}
}

func TestRebalanceKeepsAnyHistoryValid(t *testing.T) {
	forSeeds(t, 60, func(t *testing.T, rng *rand.Rand) {
		shards := []int{0, 1, 3, 20, 2000}[rng.IntN(5)]
		stored := census(shards)
		plan := Cut(stored, names(1+rng.IntN(12)))
		for range 12 {
			pullers := names(12)
			rng.Shuffle(len(pullers), func(i, j int) { pullers[i], pullers[j] = pullers[j], pullers[i] })
			pullers = pullers[:1+rng.IntN(len(pullers))]
			var samples []Sample
			for shard := range shards {
				samples = append(samples, Sample{key(shard), 1, 1 / (rng.Float64() + 1e-4), 1})
			}
			weights, before := stored.WithLoad(samples, plan), fmt.Sprint(plan)
			next := Rebalance(plan, weights, pullers, nil)
			checkPlan(t, next, weights, pullers)
			if fmt.Sprint(plan) != before || !next.Equal(Rebalance(plan, weights, pullers, nil)) {
				t.Fatal("Rebalance is not a pure function")
			}
			plan = next
		}
	})
}

// measure samples a store as its owners would: in runs that begin anew at each slice.
func measure(plan Layout, rates []float64, rng *rand.Rand) []Sample {
	var samples []Sample
	for shard, rate := range rates {
		k, last := key(shard), len(samples)-1
		if last < 0 || samples[last].Shards == 128 || plan.find(k) != plan.find(samples[last].Start) {
			samples, last = append(samples, Sample{Start: k}), last+1
		}
		samples[last].Shards++
		samples[last].ChangesPerSecond += rate * (0.9 + 0.2*rng.Float64())
	}
	return samples
}

func TestLoadIsRelievedAndThenLeftAlone(t *testing.T) {
	const shards = 10_000
	stored := census(shards)
	for name, test := range map[string]struct {
		heat      func(rates []float64, at int)
		maxRecuts int
		maxPeak   float64
	}{
		"one key has 2%":  {func(rates []float64, at int) { rates[at] = 0.02 * shards }, 0, 1.1},
		"one key has 90%": {func(rates []float64, at int) { rates[at] = 9 * shards }, 1, math.Inf(1)},
		"a range is hot":  {func(rates []float64, at int) { copy(rates[at:], slices.Repeat([]float64{15}, shards/10)) }, 2, overloadShare},
	} {
		t.Run(name, func(t *testing.T) {
			forSeeds(t, 8, func(t *testing.T, rng *rand.Rand) {
				rates, pullers := slices.Repeat([]float64{1}, shards), names(3+rng.IntN(3))
				test.heat(rates, rng.IntN(shards*9/10))
				plan, drift, recuts := Cut(stored, pullers), Drift{}, 0
				var weights *Profile
				for range 24 {
					samples := measure(plan, rates, rng)
					weights = stored.WithLoad(samples, plan)
					if !drift.Observe(plan, samples, pullers, nil, recuts == 0) {
						continue
					}
					if next := Even(plan, pullers, Resource{Weights: weights}); !next.Equal(plan) {
						plan, drift, recuts = next, Drift{}, recuts+1
					}
				}
				checkPlan(t, plan, weights, pullers)
				if peak := peakShare(plan, weights, keys.Everything, 1); recuts > test.maxRecuts || peak > test.maxPeak {
					t.Errorf("%d recuts left a peak of %.2f", recuts, peak)
				}
			})
		})
	}
}

func TestKeysWithManyReadersAreSpread(t *testing.T) {
	const shards = 12_000
	stored, pullers := census(shards), names(3)
	plan := Cut(stored, pullers)
	samples := measure(plan, slices.Repeat([]float64{1}, shards), rand.New(rand.NewPCG(1, 0)))
	for i, s := range samples {
		if plan.Range(4).Contains(s.Start) {
			samples[i].Readers = 40
		}
	}
	weights := stored.WithLoad(samples, plan)
	before, after := peakShare(plan, weights, keys.Everything, 1), peakShare(Even(plan, pullers, Resource{Weights: weights}), weights, keys.Everything, 1)
	if before < overloadShare || after > highShare {
		t.Errorf("the peak went from %.2f to %.2f", before, after)
	}
}

func TestDriftWantsALargeSteadyImbalance(t *testing.T) {
	plan := Cut(census(1200), names(3))
	for name, test := range map[string]struct {
		sample func(check int) Sample
		want   bool
	}{
		"steady":    {func(int) Sample { return Sample{key(0), 100, 5000, 1} }, true},
		"tiny":      {func(int) Sample { return Sample{key(0), 100, 50, 1} }, false},
		"filling":   {func(i int) Sample { return Sample{key(0), 10 * (i + 1), 5000, 1} }, false},
		"wandering": {func(i int) Sample { return Sample{key(100 * i), 100, 5000, 1} }, false},
		"bursts":    {func(i int) Sample { return Sample{key(0), 100, float64(5000 * (i % 3)), 1} }, false},
	} {
		var drift Drift
		for check := range 10 {
			got := drift.Observe(plan, []Sample{test.sample(check)}, names(3), nil, false)
			if got != (test.want && check >= leastChecks-1) {
				t.Errorf("%s: check %d says %v", name, check, got)
			}
		}
	}
}

func TestAGuessedPlanIsQuestionedSooner(t *testing.T) {
	plan, samples := Cut(census(1200), names(3)), []Sample{{key(0), 100, 60_250, 0}, {key(100), 100, 45_000, 0}, {key(200), 100, 45_000, 0}}
	for guessed, want := range map[bool]int{true: guessChecks, false: lastingChecks} {
		var drift Drift
		for check := range lastingChecks {
			if got := drift.Observe(plan, samples, names(3), nil, guessed); got != (check >= want-1) {
				t.Errorf("with a guess (%t), check %d says %v", guessed, check, got)
			}
		}
	}
}

func TestAFewHotShardsAreSharedOutAndNothingElseMoves(t *testing.T) {
	const shards, hotShards = 50_000, 16
	stored := census(shards)
	forSeeds(t, 10, func(t *testing.T, rng *rand.Rand) {
		pullers := names(3 + rng.IntN(2))
		plan := Cut(stored, pullers)
		for range 4 { // the writes jump
			first := rng.IntN(shards - hotShards)
			var samples []Sample
			for shard := range shards {
				hot := shard >= first && shard < first+hotShards
				if last := len(samples) - 1; hot || shard%128 == 0 || shard == first+hotShards || plan.find(key(shard)) != plan.find(samples[last].Start) {
					samples = append(samples, Sample{Start: key(shard)})
				}
				samples[len(samples)-1].Shards++
				if hot {
					samples[len(samples)-1].ChangesPerSecond = 2 * shards / hotShards
				}
			}
			weights := stored.WithLoad(samples, plan)
			next, moved := Even(plan, pullers, Resource{Weights: weights}), 0
			for shard := range shards {
				if plan.PullersAt(key(shard))[0] != next.PullersAt(key(shard))[0] {
					moved++
				}
			}
			checkPlan(t, next, weights, pullers)
			if peak := peakShare(next, weights, keys.Everything, 1); peak > overloadShare || moved > shards/20 {
				t.Fatalf("the peak is %.2f, after %d shards have moved", peak, moved)
			}
			plan = next
		}
	})
}

func TestAPullerThatCarriesClearlyLessIsNoHeirIfEnoughOthersCanBe(t *testing.T) {
	weights := census(10_000)
	for n := 2; n <= 24; n++ {
		for _, share := range []float64{0.1, 0.5, 0.7} {
			pullers := names(n)
			plan := Rebalance(Cut(weights, pullers), weights, pullers, Shares{pullers[1]: share})
			checkPlan(t, plan, weights, pullers)
			inherits := slices.ContainsFunc(plan, func(s Slice) bool { return s.Pullers[1] == pullers[1] })
			if inherits && n > fewestHeirs {
				t.Errorf("one of %d pullers has a share of %v, and is still an heir", n, share)
			}
		}
	}
}

// Whoever is newly listed for a shard must register it, and so would add to the very overload that the recut is for.
func TestAHotRangeThatJumpsHasFewOtherShardsRegistered(t *testing.T) {
	const runs, hotRuns, jumps = 800, 16, 200
	random, registered := rand.New(rand.NewPCG(1, 2)), 0
	pullers := names(3)
	plan := Cut(census(runs), pullers)
	for range jumps {
		var samples []Sample
		for run, hot := 0, random.IntN(runs-hotRuns); run < runs; run++ {
			samples = append(samples, Sample{Start: key(run), Shards: 250, ChangesPerSecond: 550, Readers: 2})
			if run >= hot && run < hot+hotRuns {
				samples[run] = Sample{Start: key(run), Shards: 1, ChangesPerSecond: 37000, Readers: 2}
			}
		}
		next := Even(plan, pullers, Resource{Weights: census(runs).WithLoad(samples, plan)})
		for run := range runs {
			registered += len(Except(next.PullersAt(key(run)), plan.PullersAt(key(run))))
		}
		plan = next
	}
	if share := float64(registered) / jumps / runs; share > 0.2 {
		t.Errorf("each jump has %.3f of all shards registered", share)
	}
}
