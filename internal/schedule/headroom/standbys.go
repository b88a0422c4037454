package headroom

import "time"

// A standby that was shed is tried again after a calm of minCalm. That doubles, up
// to maxCalm, each time that one proves too much, since every try costs some lag.
// An overload within trial of the last one's return counts against them.
const minCalm, maxCalm, trial = 10 * time.Second, 4 * time.Minute, 30 * time.Second

// shedder decides how many of the puller's standby slices are not followed. It is a pure state machine.
type shedder struct {
	shed int
	// calm is how long ago the last overload was, or the last return.
	calm, patience time.Duration
	returning      bool
}

// step takes whether live work is overloaded, whether one more slice seems to fit, and how many standby slices there are.
func (s *shedder) step(overloaded, fits bool, slices int) {
	s.calm += step
	switch {
	case overloaded:
		s.patience = max(s.patience, minCalm)
		if s.returning {
			s.patience = min(2*s.patience, maxCalm)
		}
		s.shed, s.calm, s.returning = s.shed+(slices-s.shed+1)/2, 0, false
	case s.calm < s.patience || !fits:
	case s.shed > 0:
		// Once one has come back, the others follow at the shortest pace.
		s.shed, s.calm, s.returning = s.shed-1, s.patience-minCalm/2, true
	case s.calm > s.patience+trial:
		s.patience, s.returning = minCalm, false
	}
	s.shed = min(s.shed, slices)
}
