package sorter

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/fairfeed/fairfeed/internal/base/budget"
	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/model/change"
)

func TestPilesKeepEachNumbersOrderWithinTheirMemory(t *testing.T) {
	for _, limits := range []struct{ memory, disk int64 }{{1 << 30, 0}, {0, 1 << 30}, {5 << 20, 1 << 30}, {0, 5 << 20}} {
		random := rand.New(rand.NewPCG(1, uint64(limits.memory)))
		memory, disk := budget.New(limits.memory), scratch.Open(t.TempDir(), limits.disk)
		piles, want, failed := NewPiles(memory, disk), map[int64][]byte{}, false
		take := func(id int64) {
			var got []byte
			pile := piles.Take(id)
			defer pile.Release()
			err := pile.Read(func(encoded []byte) error { got = append(got, encoded...); return nil })
			if err != nil || !bytes.Equal(got, want[id]) || pile.Bytes != len(got) {
				t.Fatalf("%+v: pile %d has %d bytes and not its %d: %v", limits, id, len(got), len(want[id]), err)
			}
			delete(want, id)
		}
		for i := range 20_000 {
			id, size := random.Int64N(1+random.Int64N(300)), random.IntN(1<<random.IntN(13))
			if i%500 == 0 {
				size = pageBytes - 40 + i/500
			}
			c := change.Change{Key: fmt.Append(nil, i), Value: bytes.Repeat([]byte{byte(i)}, size), CommitTS: uint64(i)}
			want[id] = change.Append(want[id], &c)
			_, err := piles.Add(id, &c)
			if failed = failed || err != nil; !failed && memory.Used() > max(limits.memory, leastSpillBytes) {
				t.Fatalf("%+v: the piles take %d bytes", limits, memory.Used())
			}
			if failed && i%50 == 0 || i%1000 == 0 {
				take(id)
			}
		}
		for _, id := range piles.IDs() {
			take(id)
		}
		if len(want) > 0 || memory.Used() != 0 || disk.Used() != 0 || failed != (limits.disk == 5<<20) {
			t.Errorf("%+v: %d piles, %d bytes of memory and %d of disk are left; failed: %v", limits, len(want), memory.Used(), disk.Used(), failed)
		}
	}
}
