package queue_test

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/schedule/queue"
)

// TestALanesOrder compares a lane with a plain sorted list, through runs of ascending due times, jumps, ties and cancellations.
func TestALanesOrder(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		var backlog queue.Backlog[int]
		var want []*queue.Task[int]
		var due time.Duration
		for step := range 1000 {
			due += time.Duration(random.IntN(2))
			if random.IntN(4) == 0 {
				due = time.Duration(random.IntN(100))
			}
			slices.SortFunc(want, func(a, b *queue.Task[int]) int {
				return cmp.Or(cmp.Compare(a.Rank, b.Rank), cmp.Compare(a.Due, b.Due), a.Value-b.Value)
			})
			switch action, i := random.IntN(7), random.IntN(len(want)+1); {
			case action < 4 || i == len(want):
				task := &queue.Task[int]{Order: queue.Order{Rank: random.Uint64N(1 + seed%3), Due: due}, Value: step}
				backlog.Add(task)
				want = append(want, task)
			case action == 4:
				backlog.Remove(want[i])
				want = slices.Delete(want, i, i+1)
			default:
				if got := backlog.InTurn(); got != want[0] {
					t.Fatalf("seed %d, step %d: task %d is in turn, want %d", seed, step, got.Value, want[0].Value)
				}
				backlog.Take(want[0])
				want = want[1:]
			}
		}
	}
}

func TestChecksCanFail(t *testing.T) {
	var backlog queue.Backlog[int]
	backlog.Add(new(queue.Task[int]))
	if backlog.CheckWaits(queue.MaxWait+time.Second) == nil {
		t.Error("a wait of over ten minutes went unnoticed")
	}
	node := queue.NewNode[int](1)
	node.Add(&queue.Claim[int]{Holder: new(queue.Holder)})
	if node.CheckSlots(0) == nil {
		t.Error("an idle slot went unnoticed")
	}
	node.Next(0)
	if node.CheckSlots(0) == nil {
		t.Error("a leaked slot went unnoticed")
	}
}
