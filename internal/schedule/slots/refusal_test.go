package slots

import (
	"testing"
	"testing/synctest"
	"time"
)

// Three windows fill a node of three slots, and so every task that was granted one of them is refused.
func TestRegistrationsGoOnSoonAfterEveryPlaceWasRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, 3)
		everyone := []*actor{s.a, s.b, s.c}
		for _, a := range everyone {
			for range 100 {
				a.wantRecovery()
			}
		}
		s.talk(everyone...)
		for _, a := range everyone {
			for _, ticket := range a.running {
				ticket.Refused()
			}
			a.running = nil
		}
		s.talk(everyone...)
		s.expect(0, 0, 0)

		time.Sleep(closedFor / 10)
		s.talk(everyone...)
		s.expect(1, 1, 1)
	})
}

// Pages fill the node, so the window would be refused again and again, and no page would ever give way.
func TestAfterARefusalASingleRegistrationWaitsForASlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStage(t, 3)
		s.c.wantPages(100)
		s.talk(s.c)
		s.b.wantRecovery().Refused()
		s.b.takeStarting()
		s.b.wantRecovery()
		time.Sleep(closedFor / 2)
		s.talk(s.b, s.c)
		s.expect(0, 0, 3)

		time.Sleep(closedFor)
		s.talk(s.b, s.c)
		s.expect(0, 1, 3)
	})
}

// A node that has just lost or is just taking over a shard turns its page down at once.
func TestARejectedPageIsNotTakenForAShortOne(t *testing.T) {
	s := besidePages(t, 6, 150*time.Millisecond)
	s.talk(s.c)
	s.now += time.Millisecond
	for _, ticket := range s.c.running {
		ticket.termEnd = 0
		ticket.Release()
	}
	s.c.running = nil
	if pages := s.pagesBesideAWideWindow(); pages != 1 {
		t.Errorf("%d pages of 150 ms run beside a wide window", pages)
	}
}

func TestAPageThatLeftItsSlotEarlyIsMeasuredOnceItIsServed(t *testing.T) {
	s := besidePages(t, 6, 150*time.Millisecond)
	s.talk(s.c)
	s.now += 50 * time.Millisecond
	for _, ticket := range s.c.running {
		ticket.termEnd = 0
		ticket.Release()
	}
	s.now += 100 * time.Millisecond // on its way
	s.c.running[0].Served()
	s.c.running = nil
	if pages := s.pagesBesideAWideWindow(); pages != 3 {
		t.Errorf("%d pages of 50 ms run beside a wide window", pages)
	}
}

// pagesBesideAWideWindow has b work off its queue of registrations but for the last, and counts c's pages then.
func (s *stage) pagesBesideAWideWindow() int {
	s.t.Helper()
	for range 8 {
		s.b.wantRecovery()
	}
	s.talk(s.b, s.c)
	for len(s.b.running) > 1 || s.b.nodes[s.node].waiting.InTurn() != nil {
		s.b.running[0].Served()
		s.b.running = s.b.running[1:]
		s.talk(s.b, s.c)
	}
	if !s.b.nodes[s.node].wide {
		s.t.Fatal("the window is narrow")
	}
	return len(s.c.running)
}
