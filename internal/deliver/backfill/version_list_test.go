package backfill

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// longList is how many versions take ten blocks and a half.
const longList = 21 * listBlockBytes / entryBytes / 2

func newListedStore() (*fakeStore, order) {
	store := newFakeStore(1, 2)
	store.hidesVersions, store.versions = true, func(k int) int {
		if k == hotKey {
			return longList
		}
		return 1
	}
	request := history(keyRange(hotKey, hotKey+2))
	request.TS = snapshotTS + longList + 5
	return store, request
}

func TestAListThatOutgrowsTheDiskIsMadeAgainOnlyInPart(t *testing.T) {
	for diskBytes, mostListed := range map[int64]int{plenty: longList, longList * entryBytes * 2 / 3: longList * 4 / 3, 0: 5 * longList} {
		store, request := newListedStore()
		run(t, store, func(f *fixture) {
			f.Gate, f.Disk = newGate(4<<20), scratch.Open(f.dir, diskBytes)
			f.read(request)
		})
		if listed := store.rowsSent[true] - longList; listed > mostListed || (listed == longList) != (diskBytes == plenty) {
			t.Errorf("with %d bytes of disk, the store listed %d versions for %d", diskBytes, listed, longList)
		}
		if short := store.rowsSent[false]; short > longList/3 { // One short read has a quarter of them.
			t.Errorf("with %d bytes of disk, the store sent %d versions of %d in short reads", diskBytes, short, longList)
		}
	}
}

func TestListsThatAreSharedLoseNothingDespiteTrouble(t *testing.T) {
	for seed := range uint64(4) {
		store, request := newListedStore()
		store.troubleEvery, store.random = 8, rand.New(rand.NewPCG(seed, 1))
		run(t, store, func(f *fixture) {
			f.Gate, f.Disk = newGate(4<<20), scratch.Open(f.dir, int64(store.roll(3*longList*entryBytes)))
			var readers sync.WaitGroup
			for range 3 {
				own := history(request.Ranges...)
				own.TS, own.history.From = request.TS-uint64(store.roll(longList/4)), snapshotTS+uint64(store.roll(longList/4))
				readers.Go(func() { f.read(own) })
			}
			readers.Wait()
		})
	}
}

func TestADamagedListIsMadeAgain(t *testing.T) {
	store, request := newListedStore()
	request.Ranges = keys.Set{keyRange(hotKey, hotKey+1)}
	run(t, store, func(f *fixture) {
		f.Gate = newGate(4 << 20)
		job, stop := f.start(request)
		defer stop()
		var got []byte
		damaged := false
		for page := range pagesOf(job) {
			synctest.Wait()
			if files, _ := filepath.Glob(filepath.Join(f.dir, "*")); !damaged {
				for _, file := range files {
					damaged = os.Truncate(file, 0) == nil
				}
			}
			got = append(got, page.Changes...)
		}
		if want := f.want(request, hotKey); store.rowsSent[true] <= 2*longList || !bytes.Equal(got, want) || job.Err() != nil {
			t.Errorf("it read %d bytes of %d, from %d versions: %v", len(got), len(want), store.rowsSent[true], job.Err())
		}
	})
}

func TestVersionsThatAreCollectedAfterTheyWereListedAreAnError(t *testing.T) {
	store, request := newListedStore()
	var collected atomic.Bool
	store.versions = func(k int) int { return map[bool]int{true: longList}[k == hotKey && !collected.Load()] }
	run(t, store, func(f *fixture) {
		f.Gate = newGate(4 << 20)
		job, stop := f.start(request)
		defer stop()
		for page := range pagesOf(job) {
			if len(page.Changes) > 0 {
				store.locked(func() { store.safepoint = request.TS })
				collected.Store(true)
			}
		}
		if _, gone := errors.AsType[*GoneError](job.Err()); !gone {
			t.Errorf("the job ended with %v", job.Err())
		}
	})
}
