package sched_test

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/sched"
)

func TestRescheduleKeepsTheTurn(t *testing.T) {
	var backlog sched.Backlog[int]
	first, second := &sched.Task[int]{Lane: sched.Lane{Owner: 1}}, &sched.Task[int]{Lane: sched.Lane{Owner: 2}}
	backlog.Add(first)
	backlog.Add(second)
	backlog.Reschedule(first, -time.Minute, time.Hour)
	if got := backlog.InTurn(); got != first {
		t.Errorf("in turn: owner %d, want 1", got.Owner)
	}
	if since, _ := backlog.Oldest(sched.Recovery); since != -time.Minute {
		t.Errorf("oldest since %v, want -1m", since)
	}
}

// TestDueOrder compares a queue of overdue tasks with a plain sorted list, through
// runs of ascending due times, jumps, ties and cancellations.
func TestDueOrder(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		queue := sched.NewQueue[int](1)
		var want []*sched.Task[int]
		var due time.Duration
		outOfTurn := 0
		for step := range 1000 {
			if due += time.Duration(random.IntN(2)); random.IntN(4) == 0 {
				due = time.Duration(random.IntN(100))
			}
			slices.SortFunc(want, func(a, b *sched.Task[int]) int { return cmp.Or(cmp.Compare(a.Due, b.Due), a.Value-b.Value) })
			switch action, i := random.IntN(7), random.IntN(len(want)+1); {
			case action < 4 || i == len(want):
				task := &sched.Task[int]{Lane: sched.Lane{Class: sched.Page, Owner: random.Uint64N(1 + seed%8)}, Due: due, Value: step}
				queue.Add(task)
				want = append(want, task)
			case action == 4:
				queue.Remove(want[i])
				want = slices.Delete(want, i, i+1)
			case action == 5:
				queue.Reschedule(want[i], 0, due)
			default:
				next, inTurn := 0, queue.InTurn().Lane
				if outOfTurn == 2 {
					next = slices.IndexFunc(want, func(task *sched.Task[int]) bool { return task.Lane == inTurn })
				}
				if outOfTurn++; want[next].Lane == inTurn {
					outOfTurn = 0
				}
				if got := queue.Next(time.Hour); got != want[next] {
					t.Fatalf("seed %d, step %d: started task %d, want %d", seed, step, got.Value, want[next].Value)
				}
				queue.Finish(sched.Page, 1)
				want = slices.Delete(want, next, next+1)
			}
		}
	}
}

func TestChecksCanFail(t *testing.T) {
	queue := sched.NewQueue[int](1)
	queue.Add(&sched.Task[int]{})
	if queue.CheckSlots(0) == nil {
		t.Error("an idle slot went unnoticed")
	}
	if queue.CheckWaits(sched.MaxWait+time.Second) == nil {
		t.Error("a wait of over ten minutes went unnoticed")
	}
	queue.Next(0)
	if queue.CheckSlots(0) == nil {
		t.Error("a leaked slot went unnoticed")
	}
}
