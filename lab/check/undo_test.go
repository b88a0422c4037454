package check

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// evenKeys returns keys whose n-th changes all commit at n.
func evenKeys(count, changes int) (keys writtenKeys) {
	for k := range count {
		writes := make([]Write, changes)
		for n := range writes {
			writes[n] = Write{Key: fmt.Sprintf("%03d", k), CommitTS: uint64(n + 1)}
		}
		keys = append(keys, writes)
	}
	return keys
}

// The model keeps every change that moved a key forward. Few keys make the log drop its list, and many do not.
func TestARewindLeavesTheLastChangeThatCameAtOrBelowIt(t *testing.T) {
	const used, changes = 6, 200
	for seed := range uint64(200) {
		random, keys := rand.New(rand.NewPCG(seed, 0)), evenKeys(used+int(seed%2)*300, changes)
		l := newLedger(keys, &Config{FirstReceipt: func(uint64, uint64) {}}, &Tally{})
		model := slices.Repeat([][]uint32{{0}}, used)
		last := func(slot int) uint32 { return model[slot][len(model[slot])-1] }
		for range 150 {
			switch slot := random.IntN(used); random.IntN(10) {
			case 0:
				l.checkpoint(l.floor+random.Uint64N(2), false, true)
			case 1:
				ts := l.floor + random.Uint64N(8)
				l.rewind([]*fairfeedv1.KeyRange{{Start: keys.key(uint32(slot))}}, ts)
				for ; slot < used; slot++ {
					model[slot] = slices.DeleteFunc(slices.Clone(model[slot]), func(n uint32) bool { return uint64(n) > ts })
				}
			default:
				n := min(last(slot)+1+uint32(random.IntN(5)/3*random.IntN(4)), changes)
				l.receive([]delivery{newDelivery(uint32(slot), n, uint64(n), false)}, 0)
				model[slot] = append(slices.Clone(model[slot]), n)
			}
			for slot := range used {
				if got := l.marks[slot].number(); got != last(slot) {
					t.Fatalf("seed %d: key %d holds change %d, not %d", seed, slot, got, last(slot))
				}
			}
		}
	}
}

func TestAStalledWatermarkCostsNoMoreMemoryThanTheKeys(t *testing.T) {
	const count, changes = 100, 1000
	l := newLedger(evenKeys(count, changes), &Config{FirstReceipt: func(uint64, uint64) {}}, &Tally{})
	for n := uint32(1); n <= changes; n++ {
		for slot := range uint32(count) {
			if l.receive([]delivery{newDelivery(slot, n, uint64(n), false)}, 0); len(l.undo.recent) > count {
				t.Fatalf("%d batches are kept for %d keys", len(l.undo.recent), count)
			}
		}
	}
}
