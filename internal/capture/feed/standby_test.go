package feed

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/change"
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
		watch := r.Watch(set("k12", "k20"), 100, change.NoPrevious)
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

func TestAStandbyThatWaitedBeginsNearThePresent(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.SetStandby(keys.Set{left.Range})
		r.start(left)
		recent := tso.Add(r.Now(), -standbyHistory)
		r.wantRegistrations(1, fmt.Sprint("1 from ", recent))
		r.wantCoverage(left.Range, recent, 0)
	})
}

func TestAReaderThatComesAsAStandbyBeginsHearsOfTheGap(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.SetStandby(keys.Set{left.Range})
		r.start(left)
		watch := r.Watch(keys.Set{left.Range}, 100, change.NoPrevious)
		missing, _ := r.Missing(keys.Set{left.Range}, change.NoPrevious, keys.Progress{TS: 100})
		r.publishNodes()
		if len(missing) == 0 && watch.TakeGap() != tso.Add(r.Now(), -standbyHistory) {
			r.t.Error("the reader takes the log for whole")
		}
	})
}

func TestAShardThatWasHotDoesNotRecoverInTheWindow(t *testing.T) {
	withRig(t, plentyOfMemory, func(r *rig) {
		r.startLive(left)
		r.pass(2 * time.Second)
		r.send(left, prewrite(left.Range.Start, strings.Repeat("v", longCatchUpBytes/2), r.Now()-2), commit(left.Range.Start, r.Now()-2, r.Now()-1))
		r.resolve(r.Now(), left)
		if key := left.Range.Start; r.LongHistory(key, tso.Add(r.Now(), -time.Second)) || !r.LongHistory(key, tso.Add(r.Now(), -time.Minute)) {
			r.t.Error("a second of its history must be short, and a minute long")
		}
		r.pass(20 * time.Second)
		r.reject(left, tikv.ShardError{Reason: tikv.NotLeader})
		r.reroute()
		r.publishNodes()
		if s := r.table.At(left.Range.Start); s.State() != catchingUp || !s.attempt.long {
			r.t.Errorf("it is in state %d, and its attempt is %+v", s.State(), s.attempt)
		}
	})
}
