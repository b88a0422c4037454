package backfill

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/schedule/queue"
	"github.com/fairfeed/fairfeed/internal/schedule/slots"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// quickStore serves a shard's history in a few milliseconds, and tells the safepoint in more.
type quickStore struct {
	*fakeStore
	callTime func(tikv.HistoryRequest) time.Duration

	runs          map[*tikv.HistoryRun]int
	atNode        map[uint64]int
	mostAtOneNode int
}

func newQuickStore(seed uint64, shards int) *quickStore {
	s := &quickStore{fakeStore: newFakeStore(seed, shards), runs: make(map[*tikv.HistoryRun]int), atNode: make(map[uint64]int)}
	s.callTime = func(tikv.HistoryRequest) time.Duration { return 3 * time.Millisecond }
	s.instant = true
	return s
}

func (s *quickStore) History(ctx context.Context, r tikv.HistoryRequest, visit func(*tikv.Row) bool) error {
	s.locked(func() {
		s.runs[r.Run]++
		s.atNode[r.Route.Node]++
		s.mostAtOneNode = max(s.mostAtOneNode, s.atNode[r.Route.Node])
	})
	defer s.locked(func() { s.atNode[r.Route.Node]-- })
	time.Sleep(s.callTime(r))
	return s.fakeStore.History(ctx, r, visit)
}

func (s *quickStore) SafepointWithin(ctx context.Context, patience time.Duration) (uint64, error) {
	time.Sleep(10 * time.Millisecond)
	return s.fakeStore.SafepointWithin(ctx, patience)
}

func TestShortReadsOfHistoryShareASlotWithinTheCap(t *testing.T) {
	const shards = keyCount
	store := newQuickStore(1, shards)
	run(t, store.fakeStore, func(f *fixture) {
		f.Store = store
		f.read(history(keys.Everything))
	})
	if len(store.runs) > shards/2 || store.historyReads != shards || store.mostAtOneNode > 2 {
		t.Errorf("%d shards took %d reads in %d runs, up to %d at one node", shards, store.historyReads, len(store.runs), store.mostAtOneNode)
	}
}

// The first shards are quick, so runs are planned long.
func TestARunGivesItsSlotBackWhenShardsTurnSlow(t *testing.T) {
	store := newQuickStore(1, keyCount)
	store.callTime = func(r tikv.HistoryRequest) time.Duration {
		return map[bool]time.Duration{true: time.Millisecond, false: time.Second}[r.Span.Start < key(keyCount/2)]
	}
	run(t, store.fakeStore, func(f *fixture) {
		f.Store = store
		var reader sync.WaitGroup
		defer reader.Wait()
		reader.Go(func() { f.read(history(keys.Everything)) })
		time.Sleep(500 * time.Millisecond)
		for range 10 {
			asked := time.Now()
			ticket, _ := f.Slots.Acquire(f.t.Context(), slots.Task{Node: 1, Class: queue.Page, Priority: queue.High})
			if ticket.Release(); time.Since(asked) > time.Second+2*runTime {
				t.Errorf("an urgent page waited %v for a slot", time.Since(asked))
			}
		}
	})
}

func TestALongShardWaitsForATurnOfItsOwn(t *testing.T) {
	store, alone := newQuickStore(1, keyCount), make(map[*tikv.HistoryRun]bool)
	long := func(key string, _ uint64) bool { return key != "" && key[len(key)-1] == '7' }
	store.callTime = func(r tikv.HistoryRequest) time.Duration {
		if long(r.Span.Start, 0) {
			store.locked(func() { alone[r.Run] = true })
		}
		return 3 * time.Millisecond
	}
	run(t, store.fakeStore, func(f *fixture) {
		f.Store, f.Long = store, long
		f.read(history(keys.Everything))
	})
	for run := range alone {
		if store.runs[run] != 1 {
			t.Errorf("a long shard was one of %d in its run", store.runs[run])
		}
	}
}

// The jobs' runs begin at different shards, some shards take many pages, calls fail, and one job gives up.
func TestRunsOfSeveralJobsShareTheirReads(t *testing.T) {
	const jobs = 5
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			store := newQuickStore(seed, keyCount/2)
			if seed%2 == 1 {
				store.troubleEvery = 40
				store.valueBytes = func(k int) int { return map[bool]int{true: 4 * minPageBytes, false: 100}[k%50 == 1] }
			}
			run(t, store.fakeStore, func(f *fixture) {
				if f.Store = store; seed%4 == 3 {
					f.Gate = newGate(4 << 20)
				}
				_, stop := f.start(history(keys.Everything))
				var readers sync.WaitGroup
				for i := range jobs {
					readers.Go(func() { f.read(history(keyRange(6*i, keyCount))) })
				}
				time.Sleep(time.Duration(store.roll(200)) * time.Millisecond)
				stop()
				readers.Wait()
			})
			if seed%2 == 0 && store.historyReads > 3*keyCount/4 {
				t.Errorf("%d jobs read %d shards %d times", jobs, keyCount/2, store.historyReads)
			}
		})
	}
}
