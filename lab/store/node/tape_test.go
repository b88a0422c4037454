package node

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fairfeed/fairfeed/lab/workload"
)

func TestTheTapeGivesEachStepOnceAndInOrder(t *testing.T) {
	random, now := rand.New(rand.NewPCG(1, 2)), uint64(1e9*workload.Second)
	tape := newTape(now)
	var waiting []workload.PackedStep
	for turn := range 2000 {
		added := make([]workload.PackedStep, random.IntN(20))
		for i := range added {
			ahead := []uint64{3, bucketWidth, maxLookAhead + 2*maxStep}[random.IntN(3)]
			added[i] = workload.PackedStep{At: now + 1 + random.Uint64N(ahead), Row: workload.Row(random.Int64())}
		}
		tape.add(added)
		waiting = append(waiting, added...)
		slices.SortFunc(waiting, func(a, b workload.PackedStep) int { return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.Row, b.Row)) })
		now += random.Uint64N([]uint64{2, 8 * workload.Millisecond, maxStep}[random.IntN(3)])
		due := 0
		for due < len(waiting) && waiting[due].At <= now {
			due++
		}
		if has := tape.has(now, func(*workload.PackedStep) bool { return true }); has != (due > 0) || !slices.Equal(tape.take(now), waiting[:due]) {
			t.Fatalf("turn %d does not give the %d steps that are due", turn, due)
		}
		waiting = waiting[due:]
	}
}

// Shards look ahead for different times, and a pause spans several horizons.
func TestShardsHoldTheirRowsLocksThroughBurstsAndPauses(t *testing.T) {
	n, _ := followedNode(t, oneOfMany, "store.shards=20", "store.data.0.range=[0, 20]",
		"writes=[{id: cool, range: [0, 20], changes_per_s: 20, txn_ms: 3000}, {id: hot, range: [3, 4], changes_per_s: 0, zipf_s: 1, txn_ms: 20}]",
		"timeline=[{at_s: 30, do: set_write_rate, stream: hot, changes_per_s: 2000, for_s: 3}]")
	for _, gap := range slices.Concat(slices.Repeat([]uint64{333 * workload.Millisecond}, 150), []uint64{100 * workload.Second, 1}) {
		n.tick.TS += gap
		n.step()
		for _, s := range n.shards.Values() {
			var want []rowLock
			for h := range n.workload.Histories(n.layout.Bounds(s.Span)) {
				if lock, ok := h.Lock(n.frontier); ok {
					want = append(want, rowLock{h.Row, lock.Version.StartTS})
				}
			}
			if got := slices.SortedFunc(slices.Values(s.locks), func(a, b rowLock) int { return cmp.Compare(a.row, b.row) }); !slices.Equal(got, want) {
				t.Fatalf("shard %d holds %v, not %v", s.ID, got, want)
			}
		}
	}
}

func TestAHotKeyTakesLittleOfTheTape(t *testing.T) {
	n, _ := followedNode(t, oneOfMany, "store.shards=20", "store.data.0.range=[0, 20]",
		"writes=[{id: w, range: [0, 20], changes_per_s: 20000, hot_keys: 1, hot_share: 0.99}]")
	pages := 0
	for i := range n.tape.buckets {
		pages += len(n.tape.buckets[i].pages)
	}
	if steps := pages * len(tapePage{}); steps > 2*20000*2 {
		t.Errorf("the tape has room for %d steps, which is over two seconds' worth", steps)
	}
}

func TestNumbersAreVarints(t *testing.T) {
	for bits := range 64 {
		for _, v := range []uint64{1 << bits, 1<<bits | workload.Hash(0, uint64(bits))>>(63-bits), 2<<bits - 1} {
			if got, want := appendNumber([]byte{9}, 7, v), binary.AppendUvarint([]byte{9, 7}, v); !slices.Equal(got, want) {
				t.Errorf("%d is %x, not %x", v, got, want)
			}
		}
	}
}
