package sched_test

import (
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
