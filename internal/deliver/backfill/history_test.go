package backfill

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

func TestHistoryPageGrowsOnlyIntoPlentyOfMemory(t *testing.T) {
	for memory, once := range map[int64]bool{plenty: true, 4 << 20: false} {
		store := newFakeStore(1, 1)
		store.valueBytes = func(int) int { return 1 << 10 }
		run(t, store, func(f *fixture) {
			f.Gate = newGate(memory)
			f.read(history(keys.Everything))
			if once != (store.safepointChecks == 1) {
				t.Errorf("with %d bytes of memory, one shard took %d reads", memory, store.safepointChecks)
			}
		})
	}
}

func TestLaterPagesOfHistoryGoFurther(t *testing.T) {
	store := newFakeStore(1, keyCount/2)
	store.versions, store.troubleEvery = func(int) int { return 100 }, 50
	run(t, store, func(f *fixture) {
		request, began := history(scattered...), time.Now()
		request.TS = snapshotTS + 3
		request.history.Resolved = func() uint64 { return snapshotTS + 3 + uint64(time.Since(began)/time.Second) }
		job, stop := f.start(request)
		defer stop()
		got := make([][]byte, keyCount)
		var claimed keys.Timeline
		for page := range pagesOf(job) {
			time.Sleep(100 * time.Millisecond)
			for c := range change.All(page.Changes) {
				k, _ := strconv.Atoi(string(c.Key[1:]))
				got[k] = change.Append(got[k], &c)
			}
			claimed.Raise(page.Range, page.TS)
		}
		if job.Err() != nil || claimed.Min(scattered) != request.TS || claimed.Max() == request.TS ||
			!slices.IsSortedFunc(claimed, func(a, b keys.Step) int { return int(a.TS) - int(b.TS) }) {
			t.Fatalf("the pages claim %v: %v", claimed, job.Err())
		}
		for k := range got {
			request.TS = claimed.At([]byte(key(k)))
			if !bytes.Equal(got[k], f.want(request, k)) {
				t.Errorf("%s did not get exactly its changes up to %d", key(k), request.TS)
			}
		}
	})
}

func TestHistoryGoesOnPastAFrozenNode(t *testing.T) {
	store := newFakeStore(1, keyCount)
	store.frozen = 1
	run(t, store, func(f *fixture) {
		job, stop := f.start(history(keys.Everything))
		defer stop()
		frozen := len(slices.DeleteFunc(slices.Clone(store.routes), func(r tikv.Route) bool { return r.Node != 1 }))
		if pages := drain(job, 10*time.Second); pages != keyCount-frozen {
			t.Errorf("it read %d shards of the %d on other nodes", pages, keyCount-frozen)
		}
		store.locked(func() { store.frozen = 0 })
		if pages := drain(job, forever); pages != frozen || job.Err() != nil {
			t.Errorf("it ended with %d shards of %d, and %v", pages, frozen, job.Err())
		}
	})
}

func TestALargeRowThatEndsAReadIsInItsPagesRange(t *testing.T) {
	store := newFakeStore(1, 1)
	store.valueBytes = func(int) int { return maxPageBytes }
	run(t, store, func(f *fixture) { f.read(history(keyRange(0, 3))) })
}

func TestHotKeysAreReadOnceWithNoDisk(t *testing.T) {
	const hotKeys, versions = 3, 2000
	for _, end := range []uint64{versions, versions / 20} {
		store := newHotStore()
		store.valueBytes = func(int) int { return 16 << 10 }
		store.versions = func(k int) int { return map[bool]int{true: versions, false: 1}[k%2 == 0] }
		run(t, store, func(f *fixture) {
			f.Disk = scratch.Open(f.dir, 0)
			request := history(keyRange(hotKey, hotKey+2*hotKeys))
			request.TS, request.history.End = snapshotTS+end, snapshotTS+end
			request.history.Resolved = func() uint64 { return snapshotTS + versions }
			f.read(request)
			if sent := store.rowsSent[true] + store.rowsSent[false]; sent > hotKeys*(int(end)+versions/10) {
				t.Errorf("the store sent %d versions, for the first %d of %d keys", sent, end, hotKeys)
			}
		})
	}
}

func newLargeTransaction(shards int) *fakeStore {
	store := newFakeStore(1, shards)
	store.valueBytes = func(k int) int { return map[bool]int{true: 700_000, false: 20_000}[k%50 == 0] }
	store.versions = func(int) int { return 2 }
	return store
}

// Each shard takes dozens of pages.
func TestACatchUpGoesOnWhileItsPagesAreTaken(t *testing.T) {
	const shards = 4
	for _, jobs := range []int{1, 3} {
		store := newLargeTransaction(shards)
		run(t, store, func(f *fixture) {
			f.Gate = newGate(4 << 20)
			var readers sync.WaitGroup
			for range jobs {
				readers.Go(func() { f.read(history(keys.Everything)) })
			}
			readers.Wait()
		})
		if store.historyReads > jobs*shards {
			t.Errorf("%d jobs registered %d shards %d times", jobs, shards, store.historyReads)
		}
	}
}

// slowSlots is a store whose catch-ups take a while for each row.
type slowSlots struct{ *fakeStore }

const slowRow = 10 * time.Millisecond

func (s slowSlots) History(ctx context.Context, r tikv.HistoryRequest, visit func(*tikv.Row) bool) error {
	return s.fakeStore.History(ctx, r, func(row *tikv.Row) bool {
		time.Sleep(slowRow)
		return visit(row)
	})
}

func TestALongHistoryOfOneShardIsReadInSeveralSlotsAndOnce(t *testing.T) {
	const rows = keyCount // of the first shard
	store := newLargeTransaction(2)
	run(t, store, func(f *fixture) {
		f.Store = slowSlots{store}
		began := time.Now()
		f.read(history(keyRange(0, keyCount/2)))
		if took := time.Since(began); took > rows*slowRow*3/4 || store.rowsSent[false] > rows*5/4 {
			t.Errorf("it took %v, and the store sent %d rows for %d", took, store.rowsSent[false], rows)
		}
	})
}

func (s slowSlots) KeyHistory(ctx context.Context, r tikv.HistoryRequest, cursor *tikv.KeyCursor, maxBytes int, visit func(*tikv.Row)) (uint64, error) {
	return s.fakeStore.KeyHistory(ctx, r, cursor, maxBytes, func(row *tikv.Row) {
		time.Sleep(slowRow)
		visit(row)
	})
}

// No catch-up gets past its first key, so none ever pauses.
func TestAShardOfManyHotKeysIsReadInSeveralSlots(t *testing.T) {
	const hotKeys, versions = 40, 100
	store := newFakeStore(1, 2)
	store.valueBytes, store.versions = func(int) int { return 64 << 10 }, func(int) int { return versions }
	run(t, store, func(f *fixture) {
		f.Store = slowSlots{store}
		request, began := history(keyRange(0, hotKeys)), time.Now()
		request.TS = snapshotTS + versions
		request.history.Resolved = func() uint64 { return request.TS }
		f.read(request)
		if took := time.Since(began); took > hotKeys*versions*slowRow {
			t.Errorf("it took %v, and one slot takes %v to read each change once", took, hotKeys*versions*slowRow)
		}
	})
}

// timedStore notes the longest that a catch-up has kept its slot.
type timedStore struct {
	*fakeStore
	longest time.Duration
}

func (s *timedStore) History(ctx context.Context, r tikv.HistoryRequest, visit func(*tikv.Row) bool) error {
	began := time.Now()
	defer s.locked(func() { s.longest = max(s.longest, time.Since(began)) })
	return s.fakeStore.History(ctx, r, visit)
}

func TestNoConsumerKeepsACatchUpOpenForLong(t *testing.T) {
	for perPage, most := range map[time.Duration]time.Duration{maxPause / 20: maxFlow + 2*maxPause, 3 * maxPause: 3 * maxPause} {
		store := &timedStore{fakeStore: newLargeTransaction(1)}
		run(t, store.fakeStore, func(f *fixture) {
			f.Store, f.Gate, f.pause = store, newGate(4<<20), perPage
			f.read(history(keys.Everything))
		})
		if store.longest > most {
			t.Errorf("at %v a page, a catch-up kept its slot for %v", perPage, store.longest)
		}
	}
}

func TestPausedCatchUpsLoseNothingDespiteTrouble(t *testing.T) {
	for seed := range uint64(6) {
		store := newLargeTransaction(3)
		store.troubleEvery, store.random = 6, rand.New(rand.NewPCG(seed, 1))
		run(t, store, func(f *fixture) {
			f.Gate = newGate(2 << 20)
			_, stop := f.start(history(keys.Everything))
			var readers sync.WaitGroup
			for i, ranges := range []keys.Set{{keys.Everything}, scattered, {keyRange(90, 310)}} {
				own := *f
				own.pause = time.Duration(i*i) * maxPause / 8
				readers.Go(func() { own.read(history(ranges...)) })
			}
			time.Sleep(time.Duration(store.roll(2000)) * time.Millisecond)
			stop()
			readers.Wait()
		})
	}
}

func TestAHotKeyIsReadOnceFromAStoreThatHidesItsVersions(t *testing.T) {
	const versions = 500
	store := newHotStore()
	store.hidesVersions = true
	run(t, store, func(f *fixture) {
		f.Disk = scratch.Open(f.dir, 1<<20)
		f.Gate = newGate(4 << 20)
		f.read(history(keyRange(hotKey, hotKey+1)))
	})
	if sent := store.rowsSent[true]; sent > 2*versions {
		t.Errorf("the store sent %d versions for %d", sent, versions)
	}
}
