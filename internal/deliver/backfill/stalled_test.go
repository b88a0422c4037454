package backfill

import (
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/schedule/queue"
)

func TestAJobHasAShareAndAPriorityOnlyWhileItsPagesAreTaken(t *testing.T) {
	store := newFakeStore(1, keyCount)
	run(t, store, func(f *fixture) {
		f.Store = ploddingStore{store, time.Second}
		ordinary, stop := f.start(order{Request: Request{Ranges: keys.Set{keyRange(0, 300)}}, TS: snapshotTS})
		defer stop()
		go drain(ordinary, forever)
		alone := f.share(&ordinary.request)

		urgent, stopUrgent := f.start(order{Request: Request{Ranges: keys.Set{keyRange(300, 600)}, Lane: queue.Lane{Priority: queue.High}}, TS: snapshotTS})
		defer stopUrgent()
		time.Sleep(10 * time.Second)
		if got := f.share(&ordinary.request); got != alone {
			t.Errorf("beside a stalled job it may hold %d bytes, and alone %d", got, alone)
		}
		drain(urgent, 5*time.Second)
		if got := f.share(&ordinary.request); got > alone/outrankedParts {
			t.Errorf("it may still hold %d bytes once the urgent job goes on", got)
		}
	})
}
