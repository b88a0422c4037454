package backfill

import (
	"strings"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/schedule/headroom"
)

func waitingFor(job *Job) string {
	what, _ := job.WaitingFor()
	return what
}

func TestASetbackIsNotBlamedOnceItsShardIsInLineAgain(t *testing.T) {
	store := newFakeStore(1, 1)
	store.routes[0].Node = 0
	run(t, store, func(f *fixture) {
		f.Gate = headroom.NewGate(1, plenty)
		job, stop := f.start(snapshot(keys.Everything))
		defer stop()
		time.Sleep(time.Second)
		if what := waitingFor(job); !strings.HasPrefix(what, "a route to") {
			t.Errorf("with no leader, it waits for %s", what)
		}
		store.locked(func() { store.routes[0].Node = 1 })
		time.Sleep(2 * backoff.Max)
		if what := waitingFor(job); what != "spare capacity" {
			t.Errorf("with a leader, it waits for %s", what)
		}
	})
}

// Its receiver may still send them, so a rolling snapshot's overlay must go on remembering what is newer.
func TestPagesHandedOverStayTheOldestAfterTheJobEnds(t *testing.T) {
	run(t, newFakeStore(1, 20), func(f *fixture) {
		job, stop := f.start(snapshot(keys.Everything))
		<-job.Pages()
		stop()
		if job.OldestTS() != snapshotTS {
			t.Errorf("the oldest page is given as of %d", job.OldestTS())
		}
	})
}

func TestMemoryThatOthersHoldInLineForSlotsIsNotBlamed(t *testing.T) {
	store := newFakeStore(1, 1)
	store.frozen = 1
	run(t, store, func(f *fixture) {
		f.Gate = newGate(4 * minPageBytes)
		var last *Job
		for i := range uint64(8) {
			job, stop := f.start(order{Request: Request{Ranges: keys.Set{keys.Everything}}, TS: snapshotTS + i})
			defer stop()
			last = job
			time.Sleep(time.Millisecond)
		}
		if _, short := f.Gate.Shortage(true); !short || waitingFor(last) != "scan slots" {
			t.Errorf("memory is short: %t, and the last job waits for %s", short, waitingFor(last))
		}
	})
}
