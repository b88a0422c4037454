package backfill

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

func TestJobsShareTheirReadsOfHistory(t *testing.T) {
	const shards, jobs = 200, 8
	store := newFakeStore(1, shards)
	run(t, store, func(f *fixture) {
		var readers sync.WaitGroup
		for range jobs {
			readers.Go(func() { f.read(history(keys.Everything)) })
		}
		readers.Wait()
	})
	if store.historyReads > 2*shards {
		t.Errorf("%d jobs read %d shards %d times", jobs, shards, store.historyReads)
	}
}

// The jobs differ in keys, timestamps and previous values, some keys take many pages, and one job gives up.
func TestSharedReadsGiveEachJobItsOwn(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			store := newFakeStore(seed, 30)
			store.troubleEvery = 15
			store.valueBytes = func(int) int { return 1000 }
			store.versions = func(k int) int { return k%8 + 600*(k%100/99) }
			run(t, store, func(f *fixture) {
				_, stop := f.start(history(keys.Everything))
				var readers sync.WaitGroup
				for i, ranges := range []keys.Set{{keys.Everything}, scattered, {keys.Everything}, {keyRange(90, 310)}, scattered} {
					request := order{
						Request: Request{Ranges: ranges}, TS: snapshotTS + 4 + 150*uint64(i),
						history: &History{From: snapshotTS + uint64(store.roll(4)), PreviousValues: i%2 == 0},
					}
					readers.Go(func() { f.read(request) })
				}
				time.Sleep(time.Duration(store.roll(200)) * time.Millisecond)
				stop()
				readers.Wait()
			})
		})
	}
}

func TestAShortReadTakesNoFarLongerOneAlong(t *testing.T) {
	var shared sharedReads
	reader := func(from uint64) *historyReader {
		return &historyReader{read: &read{oldest: from, task: &task{history: historyState{newest: 1000}}}, stopWaiting: func() {}}
	}
	alike, far := reader(985), reader(1)
	shared.add(alike)
	shared.add(far)
	if taken := shared.takeAlong(reader(990)); len(taken) != 1 || taken[0] != alike {
		t.Errorf("it took %d of the two along", len(taken))
	}
}
