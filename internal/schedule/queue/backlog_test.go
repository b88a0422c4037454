package queue_test

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/schedule/queue"
)

func TestRescheduleKeepsTheTurn(t *testing.T) {
	var backlog queue.Backlog[int]
	first, second := &queue.Task[int]{Lane: queue.Lane{Owner: 1}}, &queue.Task[int]{Lane: queue.Lane{Owner: 2}}
	backlog.Add(first)
	backlog.Add(second)
	backlog.Reschedule(first, -time.Minute, time.Hour)
	if got := backlog.InTurn(); got != first {
		t.Errorf("in turn: owner %d, want 1", got.Owner)
	}
	if since, _ := backlog.Oldest(queue.Recovery); since != -time.Minute {
		t.Errorf("oldest since %v, want -1m", since)
	}
}

// TestDueOrder compares a queue of overdue tasks with a plain sorted list, through
// runs of ascending due times, jumps, ties and cancellations.
func TestDueOrder(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		q := queue.NewQueue[int](1)
		var want []*queue.Task[int]
		var due time.Duration
		outOfTurn := 0
		for step := range 1000 {
			if due += time.Duration(random.IntN(2)); random.IntN(4) == 0 {
				due = time.Duration(random.IntN(100))
			}
			slices.SortFunc(want, func(a, b *queue.Task[int]) int { return cmp.Or(cmp.Compare(a.Due, b.Due), a.Value-b.Value) })
			switch action, i := random.IntN(7), random.IntN(len(want)+1); {
			case action < 4 || i == len(want):
				task := &queue.Task[int]{Lane: queue.Lane{Class: queue.Page, Owner: random.Uint64N(1 + seed%8)}, Due: due, Value: step}
				q.Add(task)
				want = append(want, task)
			case action == 4:
				q.Remove(want[i])
				want = slices.Delete(want, i, i+1)
			case action == 5:
				q.Reschedule(want[i], 0, due)
			default:
				next, inTurn := 0, q.InTurn().Lane
				if outOfTurn == 2 {
					next = slices.IndexFunc(want, func(task *queue.Task[int]) bool { return task.Lane == inTurn })
				}
				if outOfTurn++; want[next].Lane == inTurn {
					outOfTurn = 0
				}
				if got := q.Next(time.Hour); got != want[next] {
					t.Fatalf("seed %d, step %d: started task %d, want %d", seed, step, got.Value, want[next].Value)
				}
				q.Finish(queue.Page, 1)
				want = slices.Delete(want, next, next+1)
			}
		}
	}
}

func TestChecksCanFail(t *testing.T) {
	q := queue.NewQueue[int](1)
	q.Add(&queue.Task[int]{})
	if q.CheckSlots(0) == nil {
		t.Error("an idle slot went unnoticed")
	}
	if q.CheckWaits(queue.MaxWait+time.Second) == nil {
		t.Error("a wait of over ten minutes went unnoticed")
	}
	q.Next(0)
	if q.CheckSlots(0) == nil {
		t.Error("a leaked slot went unnoticed")
	}
}
