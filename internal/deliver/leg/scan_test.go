package leg

import (
	"testing"
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/schedule/slots"
)

// slowClock is a feed from a store whose clock is an hour behind.
type slowClock struct{ Feed }

func (slowClock) Now() uint64 { return tso.FromTime(time.Now().Add(-time.Hour)) }

func TestASnapshotsWaitIsCountedByThePullersClock(t *testing.T) {
	s := &Service{config: Config{Feed: slowClock{}, Catalog: owing{}}}
	began := s.scanBegan(&catalog.Subscription{StartTime: tso.Time(slowClock{}.Now())})
	if waited := time.Since(began); waited.Abs() > time.Hour/2 {
		t.Errorf("a snapshot that was just accepted has waited for %v", waited)
	}
}

// acknowledged has one position for every subscription.
type acknowledged struct {
	emptyCatalog
	at catalog.PartProgress
}

func (a acknowledged) Progress(*catalog.Subscription) catalog.Progress { return catalog.Progress{a.at} }

// An overdue page weighs as much as a first registration, and does not sit out a failover.
func TestAScanThatADDLBringsIsNotAsOldAsItsSubscription(t *testing.T) {
	for name, c := range map[string]struct {
		at      catalog.PartProgress
		overdue bool
	}{
		"its first snapshot":         {catalog.PartProgress{Owed: subscribed}, true},
		"a DDL that is acknowledged": {catalog.PartProgress{Owed: subscribed, ScanBeganTS: slowClock{}.Now()}, false},
		"a DDL that is not yet":      {catalog.PartProgress{}, false},
	} {
		r := newRecorder(t, &catalog.Subscription{StartTime: tso.Time(slowClock{}.Now()).Add(-time.Hour)}, new(pullerv1.ReadRequest))
		config := &r.service.config
		config.Feed, config.Catalog, config.Backfill.Slots = slowClock{}, acknowledged{at: c.at}, slots.New(slots.Config{})
		if _, due := r.scanClock(subscribed)(1); due.Before(time.Now()) != c.overdue {
			t.Errorf("%s: its last shard is due in %v", name, time.Until(due))
		}
	}
}
