package slots

import (
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/schedule/queue"
)

func (a *actor) want(lane queue.Lane, count int) { a.wantWithin(lane, count, queue.MaxWait) }

func (a *actor) wantWithin(lane queue.Lane, count int, due time.Duration) {
	for range count {
		t := new(Ticket)
		t.task = queue.Task[*Ticket]{Order: queue.Order{Lane: lane, Due: a.stage.now + due}, Value: t}
		a.submit(a.stage.node, t)
	}
}

func TestStandbysTakeAThirdOfTheSlotsBesideAScanAndNoWindow(t *testing.T) {
	s := newStage(t, 6)
	s.b.wantPages(100)
	s.b.want(queue.Lane{Class: queue.Standby}, 100)
	s.talk(s.b)
	if n := s.b.nodes[s.node]; n.borrowed[queue.Page] != 4 || n.borrowed[queue.Standby] != 2 || n.window.Used() > 0 {
		t.Errorf("the classes hold %v slots, and %d are in the window", n.borrowed, n.window.Used())
	}
}

func TestStandbysThatAreHeldLeaveTheSlotsToOthersAndThenGoOn(t *testing.T) {
	s := newStage(t, 2)
	broker := Broker{borrower: s.b.borrower}
	broker.AllowStandbys(0)
	s.b.want(queue.Lane{Class: queue.Standby}, 10)
	s.c.wantPages(2)
	s.talk(s.b, s.c)
	s.expect(0, 0, 2)
	s.c.finishAll()
	s.talk(s.b, s.c)
	s.expect(0, 0, 0)
	broker.AllowStandbys(10)
	s.talk(s.b, s.c)
	s.expect(0, 3, 0)
}

func TestOnlySoManyStandbysStartAsAreAllowed(t *testing.T) {
	s := newStage(t, 2)
	broker := Broker{borrower: s.b.borrower}
	broker.AllowStandbys(0)
	s.b.want(queue.Lane{Class: queue.Standby}, 20)
	for _, left := range []int{15, 10, 5, 0} {
		broker.AllowStandbys(5)
		for range 10 {
			s.talk(s.b)
			s.b.finishAll()
		}
		if waiting := s.b.nodes[s.node].waiting.Len(queue.Standby); waiting != left {
			t.Fatalf("%d wait, want %d", waiting, left)
		}
	}
}

func TestNoWindowWidensRightBehindALongCatchUp(t *testing.T) {
	s := newStage(t, 2)
	s.c.want(queue.Lane{Class: queue.Standby, Owner: LongOwner}, 1)
	s.talk(s.c)
	s.b.want(queue.Lane{Class: queue.Recovery}, 100)
	s.talk(s.b)
	if s.b.nodes[s.node].wide {
		t.Fatal("a crowd may reach the node while the catch-up still waits there")
	}
	s.now += term
	s.b.finishAll()
	s.talk(s.b)
	if !s.b.nodes[s.node].wide {
		t.Error("the window stays narrow")
	}
}

func TestAStandbyGetsNoWideWindowBesideAnotherPullersPages(t *testing.T) {
	s := besidePages(t, 6, time.Millisecond)
	s.b.want(queue.Lane{Class: queue.Standby}, 100)
	s.talk(s.b, s.c)
	if s.b.nodes[s.node].wide {
		t.Error("its window is wide")
	}
}

func TestAStandbyGetsNoWideWindowBesideAnotherPullersRecoveries(t *testing.T) {
	s := newStage(t, 6)
	s.c.want(queue.Lane{Class: queue.Recovery}, 100)
	s.b.want(queue.Lane{Class: queue.Standby}, 100)
	s.talk(s.c, s.b)
	s.c.finishAll()
	s.talk(s.c, s.b)
	if n := s.b.nodes[s.node]; n.wide || n.borrowed[queue.Standby] == 0 {
		t.Errorf("it holds %v slots, and a wide window: %v", n.borrowed, n.wide)
	}
}

func TestASlotForAStandbyLeavesItsPullersRecoveriesTheirWindow(t *testing.T) {
	s := besidePages(t, 6, time.Millisecond)
	s.b.want(queue.Lane{Class: queue.Recovery}, 100)
	s.talk(s.b, s.c)
	s.b.want(queue.Lane{Class: queue.Standby}, 100)
	s.talk(s.b, s.c)
	s.home.setCap(7, s.now)
	s.talk(s.b, s.c)
	if n := s.b.nodes[s.node]; n.wideUntil <= s.now || n.borrowed[queue.Standby] == 0 {
		t.Errorf("it holds %v slots, and has leave for %v", n.borrowed, max(n.wideUntil-s.now, 0))
	}
}

func TestPagesAndStandbysSitOutAFailoverUntilTheyAreOverdue(t *testing.T) {
	s := besidePages(t, 6, time.Millisecond)
	s.c.want(queue.Lane{Class: queue.Standby}, 100)
	s.b.want(queue.Lane{Class: queue.Recovery}, 2*failoverTasks)
	held := func() [2]uint32 {
		s.talk(s.a, s.b, s.c)
		s.b.finishAll()
		s.c.finishAll()
		s.talk(s.a, s.b, s.c)
		borrowed := s.c.nodes[s.node].borrowed
		return [2]uint32{borrowed[queue.Page], borrowed[queue.Standby]}
	}
	if got := held(); got != [2]uint32{} {
		t.Errorf("pages and standbys hold %v slots", got)
	}
	s.now += 2 * time.Hour
	if got := held(); got[0] == 0 || got[1] == 0 {
		t.Errorf("overdue, they hold %v slots", got)
	}
}
