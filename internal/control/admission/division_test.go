package admission

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// spread returns how far from its due share of sample any part of d is.
func spread(t *testing.T, d Division, sample func(i int) string, size int) (worst float64) {
	t.Helper()
	counts, hashed, sum := make([]int, len(d)), d.Hashed(), 0
	sampled := make([][]byte, size)
	for i := range sampled {
		sampled[i] = []byte(sample(i))
	}
	for part, spans := range d {
		share := keys.Share{Ranges: spans, HashedRanges: hashed, Part: uint32(part), Parts: uint32(len(d))}
		for _, key := range sampled {
			if share.Contains(key) {
				counts[part]++
				sum++
			}
		}
	}
	if sum != size {
		t.Fatalf("%d keys are in parts %d times", size, sum)
	}
	due := float64(size) / float64(len(d))
	return max(float64(slices.Max(counts))-due, due-float64(slices.Min(counts))) / due
}

func TestKeysOfOneShardAreSpread(t *testing.T) {
	for name, sample := range map[string]func(int) string{
		"decimal":    func(i int) string { return fmt.Sprint("product/", i) },
		"strided":    func(i int) string { return fmt.Sprintf("product/%012d", i*1024) },
		"big-endian": func(i int) string { return string(binary.BigEndian.AppendUint64([]byte("product/"), uint64(i))) },
	} {
		for _, parts := range []int{2, 3, 4, 7, 16} {
			division := count(1, 1).Divide(keys.Set{keys.Prefix([]byte("product/"))}, parts)
			if worst := spread(t, division, sample, 40_000); worst > 0.1 {
				t.Errorf("%s keys in %d parts are off by %.0f%%", name, parts, worst*100)
			}
		}
	}
}

func TestRowsAndAscendingIDsAreSpreadAndLargeSnapshotsAreReadOnce(t *testing.T) {
	for _, shards := range []int{3, 9, 13, 20, 47, 100, 1000, 450_000} {
		census := count(shards, 10)
		for _, parts := range []int{2, 4, 8, 16} {
			division := census.Divide(keys.Set{keys.Prefix([]byte("k"))}, parts)
			const sample = 20_000
			existing := spread(t, division, func(i int) string { return fmt.Sprint(key(i*shards/sample), "/", i) }, sample)
			ascending := spread(t, division, func(i int) string { return key(shards + i) }, sample)
			dearer := float64(census.Count(division.Hashed())) * float64(parts-1) / float64(shards)
			t.Logf("%d shards in %d parts: rows within %.1f%%, new ids within %.1f%%, %.1f%% more reads", shards, parts, existing*100, ascending*100, dearer*100)
			if existing > 0.1 || ascending > 0.1 || shards >= 1000 && dearer > 0.025 || census.Outgrown(division) {
				t.Fail()
			}
		}
	}
}

func TestEachRangesNewIDsAreSpread(t *testing.T) {
	set := keys.Set{{Start: key(0), End: key(299) + "~"}, {Start: key(300), End: keys.Infinity}}
	division := count(600, 10).Divide(set, 4)
	if worst := spread(t, division, func(i int) string { return fmt.Sprint(key(299), "/", i) }, 10_000); worst > 0.1 {
		t.Errorf("the first range's new ids are off by %.0f%%", worst*100)
	}
}

func TestHashedKeysThatHaveGrownLargeAreOutgrown(t *testing.T) {
	if !count(1000, 10).Outgrown(count(1, 1).Divide(keys.Set{keys.Everything}, 4)) {
		t.Error("a thousand shards would each be read four times")
	}
}

func TestNoPartBeginsInAnUncutRange(t *testing.T) {
	census := count(600, 10)
	census.Uncut = keys.Set{{Start: key(10), End: key(20)}, {Start: key(100), End: key(400)}}
	division := census.Divide(keys.Set{keys.Everything}, 4)
	if hashed := division.Hashed().Intersect(census.Uncut); !slices.Equal(hashed, census.Uncut[1:]) || census.Outgrown(division) {
		t.Errorf("of those ranges it hashes %v, and is outgrown: %v", hashed, census.Outgrown(division))
	}
}

func TestAHotRangeIsSpreadAndEvenWritesCostNothing(t *testing.T) {
	shard := func(i int, rate float64) HotShard { return HotShard{keys.Range{Start: key(i), End: key(i + 1)}, rate} }
	set := keys.Set{{Start: key(0), End: key(100_000)}}
	for _, parts := range []int{2, 4, 16} {
		for _, width := range []int{1, 3, 16, 200} {
			census := count(100_000, 10)
			plain := census.Divide(set, parts)
			census.Hot = []HotShard{shard(200_000, 1e9)} // which is not in the subscription
			for i := range 400 {
				census.Hot = append(census.Hot, shard(i*250, 1e3))
			}
			if even := census.Divide(set, parts); !slices.EqualFunc(even, plain, slices.Equal) {
				t.Errorf("even writes in %d parts have it hash %v", parts, even.Hashed())
			}
			for i := range width {
				census.Hot = slices.Insert(census.Hot, 1, shard(40_001+i, 1e7))
			}
			division := census.Divide(set, parts)
			worst := spread(t, division, func(i int) string { return fmt.Sprint(key(40_001+i%width), "/", i) }, 40_000)
			if worst > 0.15 || census.Outgrown(division) {
				t.Errorf("the writes of %d shards in %d parts are off by %.0f%%", width, parts, worst*100)
			}
		}
	}
}
