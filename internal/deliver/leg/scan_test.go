package leg

import (
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// slowClock is a feed from a store whose clock is an hour behind.
type slowClock struct{ Feed }

func (slowClock) Now() uint64 { return tso.FromTime(time.Now().Add(-time.Hour)) }

func TestASnapshotsWaitIsCountedByThePullersClock(t *testing.T) {
	s := &Service{config: Config{Feed: slowClock{}}}
	began := s.scanBegan(&catalog.Subscription{StartTime: tso.Time(slowClock{}.Now())})
	if waited := time.Since(began); waited.Abs() > time.Hour/2 {
		t.Errorf("a snapshot that was just accepted has waited for %v", waited)
	}
}
