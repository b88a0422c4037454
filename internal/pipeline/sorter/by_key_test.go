package sorter

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fairfeed/fairfeed/internal/base/budget"
	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/model/change"
)

func TestAPileIsReadByKeyHoweverLargeItOrOneKeyIs(t *testing.T) {
	for _, c := range []struct{ memory, count int }{{1 << 30, 30_000}, {0, 3000}, {0, 20_000}} {
		random, memory, disk := rand.New(rand.NewPCG(1, 2)), budget.New(int64(c.memory)), scratch.Open(t.TempDir(), 1<<30)
		piles, want := NewPiles(memory, disk), make([]change.Change, c.count)
		for i := range want {
			want[i] = change.Change{Key: fmt.Append(nil, random.IntN(3)*random.IntN(5000)), Value: make([]byte, random.IntN(2000)), CommitTS: uint64(i)}
			if _, err := piles.Add(1, &want[i]); err != nil {
				t.Fatal(err)
			}
		}
		slices.SortStableFunc(want, func(a, b change.Change) int { return bytes.Compare(a.Key, b.Key) })
		pile := piles.Take(1)
		for _, byKey := range slices.Repeat([]*ByKey{pile.ByKey(disk)}, 2) {
			rest := want
			err := byKey.Read(func(got *change.Change, last bool) error {
				if got.CommitTS != rest[0].CommitTS || last != (len(rest) == 1 || !bytes.Equal(rest[1].Key, got.Key)) {
					return fmt.Errorf("got %s at %d, last %v, in the place of %s at %d", got.Key, got.CommitTS, last, rest[0].Key, rest[0].CommitTS)
				}
				if rest = rest[1:]; memory.Used() > max(int64(c.memory), 3*leastSpillBytes) {
					return fmt.Errorf("it takes %d bytes", memory.Used())
				}
				return nil
			})
			if err != nil || len(rest) > 0 {
				t.Fatalf("%+v: %d changes are left: %v", c, len(rest), err)
			}
		}
		if pile.Release(); memory.Used()+disk.Used() != 0 {
			t.Errorf("%+v: %d bytes of memory and %d of disk are left", c, memory.Used(), disk.Used())
		}
	}
}
