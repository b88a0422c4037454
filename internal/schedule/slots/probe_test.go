package slots

import "testing"

// contend gives b every slot, and has c wait for as many.
func contend(t *testing.T) *stage {
	s := newStage(t, 3)
	s.b.wantPages(6)
	s.talk(s.b)
	s.c.wantPages(3)
	s.talk(s.c)
	return s
}

func (s *stage) passProbing(ticks int, answersB, answersC bool) {
	for range ticks {
		s.b.probe(answersB)
		s.c.probe(answersC)
		s.pass(1, s.a, s.b, s.c)
	}
}

func TestLongTasksKeepTheirSlots(t *testing.T) {
	s := contend(t)
	s.passProbing(absenceTicks, true, true)
	s.expect(0, 3, 0)
}

func TestABorrowerCutOffFromTheNodeForfeitsItsSlots(t *testing.T) {
	s := contend(t)
	s.passProbing(quietTicks+1+absenceTicks, false, true)
	s.expect(0, 3, 3)

	s.b.finishAll()
	s.c.finishAll()
	s.passProbing(absenceTicks, false, true)
	s.expect(0, 0, 0)
	s.passProbing(1+quietTicks, true, true)
	s.expect(0, 3, 0)
}

func TestACutOffBorrowersRegistrationsSoonGiveUpTheirSlots(t *testing.T) {
	s := newStage(t, 3)
	for range 4 { // one goes in its window
		s.b.wantRecovery()
	}
	s.talk(s.b)
	s.c.wantPages(3)
	s.passProbing(quietTicks, false, true)
	s.expect(0, 4, 0)
	s.passProbing(1+leaseTicks, false, true)
	s.expect(0, 4, 3)
}

func TestNothingPilesUpInFrontOfAFrozenNode(t *testing.T) {
	s := contend(t)
	s.passProbing(absenceTicks, false, false)
	s.expect(0, 3, 0)

	// The first to give the node up frees slots whose requests the node has yet to see.
	s.b.finishAll()
	s.passProbing(absenceTicks, false, false)
	s.expect(0, 0, 0)
	s.passProbing(quietTicks, false, true)
	s.expect(0, 0, 0)
	s.passProbing(1, false, true)
	s.expect(0, 0, 3)
}

func TestTheFirstToFindANodeFrozenForfeitsNothing(t *testing.T) {
	s := contend(t)
	s.passProbing(quietTicks+1, false, true)
	s.passProbing(absenceTicks, false, false)
	s.expect(0, 3, 0)
}
