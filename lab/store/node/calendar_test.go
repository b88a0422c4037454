package node

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fairfeed/fairfeed/lab/workload"
)

// A paused node may skip more than a whole turn of the wheel.
func TestTheCalendarAgreesWithASortedList(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	spans := []uint64{workload.Millisecond, 20 * workload.Millisecond, workload.Second, 100 * workload.Second}
	soon := func() uint64 { return 1 + random.Uint64N(spans[random.IntN(len(spans))]) }
	now := uint64(1e9 * workload.Second)
	var c calendar
	var waiting []*shard
	for step := range 1000 {
		for range random.IntN(40) {
			waiting = append(waiting, &shard{})
			c.add(now+soon(), waiting[len(waiting)-1])
		}
		now += soon()
		slices.SortFunc(waiting, func(a, b *shard) int { return cmp.Compare(a.due, b.due) })
		due, _ := slices.BinarySearchFunc(waiting, now+1, func(s *shard, at uint64) int { return cmp.Compare(s.due, at) })
		if c.dueBy(now) != (due > 0) {
			t.Fatalf("step %d: dueBy is wrong, with %d due", step, due)
		}
		taken := c.take(nil, now)
		if !slices.EqualFunc(taken, waiting[:due], func(a, b *shard) bool { return a.due == b.due }) || c.len != len(waiting)-due {
			t.Fatalf("step %d: took %d and left %d, with %d of %d due", step, len(taken), c.len, due, len(waiting))
		}
		waiting = waiting[due:]
	}
}
