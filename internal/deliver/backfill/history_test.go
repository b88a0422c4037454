package backfill

import (
	"bytes"
	"slices"
	"strconv"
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
			if once != (store.historyReads == 1) {
				t.Errorf("with %d bytes of memory, one shard took %d reads", memory, store.historyReads)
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

func TestKeyThatOutgrowsTheDiskIsReadAgainOnlyInPart(t *testing.T) {
	const versions, valueBytes = 2000, 16 << 10
	store := newHotStore()
	store.versions = func(k int) int { return map[bool]int{true: versions, false: 1}[k == hotKey] }
	run(t, store, func(f *fixture) {
		f.Disk = scratch.Open(f.dir, versions*valueBytes*2/3)
		request := history(keyRange(hotKey, hotKey+2))
		request.TS = snapshotTS + versions
		f.read(request)
		if long, short := store.rowsSent[true], store.rowsSent[false]; long <= versions || long > versions*4/3 || short > versions/10 {
			t.Errorf("of %d versions, the store sent %d in long reads and %d in others", versions, long, short)
		}
	})
}

func TestALargeRowThatEndsAReadIsInItsPagesRange(t *testing.T) {
	store := newFakeStore(1, 1)
	store.valueBytes = func(int) int { return maxPageBytes }
	run(t, store, func(f *fixture) { f.read(history(keyRange(0, 3))) })
}
