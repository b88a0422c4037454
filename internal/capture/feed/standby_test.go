package feed

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

func (r *rig) queuedByClass() map[string]uint64 {
	counts := make(map[string]uint64)
	queues, _ := r.slots.Stats()
	for _, queue := range queues {
		if queue.Queued > 0 {
			counts[queue.Class] = queue.Queued
		}
	}
	return counts
}

func TestStandbyIsUrgentWhileItHasAReader(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		routes := make([]tikv.Route, 20)
		for i := range routes {
			routes[i] = route(uint64(i+1), 1, 1, fmt.Sprintf("k%02d", i), fmt.Sprintf("k%02d", i+1))
		}
		r.SetStandby(set("a", "q"))
		r.start(routes...)
		const waiting = 20 - slotsPerNode - 1
		watch := r.Watch(set("k12", "k20"), 100, false)
		if got, want := r.queuedByClass(), map[string]uint64{"start": 8, "standby": waiting - 8}; !maps.Equal(got, want) {
			r.t.Fatalf("queued %v, want %v", got, want)
		}
		watch.Close()
		r.SetStandby(set("a", "q"))
		if r.queuedByClass()["standby"] != waiting {
			r.t.Fatalf("without the reader, queued %v", r.queuedByClass())
		}
	})
}

// A transaction that committed below the skip may still have its lock here, and no history read would find it.
func TestStandbysSkipIsNotTheStoresWord(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		followed, lockTS, served := tso.Add(r.Now(), -30*time.Second), tso.Add(r.Now(), -20*time.Second), tso.Add(r.Now(), -6*time.Second)
		r.SetStandby(set("a", "q"))
		r.SetServed(keys.Timeline{{Range: keys.Everything, TS: served}})
		r.directory = []tikv.Route{left}
		r.Follow(keys.Set{left.Range}, followed)
		r.routerTurn(tikv.MaxLookup)
		watch := r.Watch(keys.Set{left.Range}, followed, false)
		r.wantRegistrations(1, fmt.Sprint("1 from ", served))
		r.publishOnce()
		r.wantCoverage(left.Range, served, 0)
		if watch.Mark().TS != 0 {
			t.Fatalf("the watch is marked %+v", watch.Mark())
		}
		r.send(left, prewrite("b", "1", lockTS), initialized)
		r.readSafepoint(0)
		r.resolve(lockTS, left)
		r.wantCoverage(left.Range, served, lockTS)
	})
}
