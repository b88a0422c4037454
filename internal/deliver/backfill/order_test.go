package backfill

import (
	"sync"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// The store's history lasts for two snapshots, and six ask at once, each until it has one.
func TestSnapshotsThatOutlastHistoryAllFinish(t *testing.T) {
	const snapshots, history, tries = 6, 800 * time.Millisecond, 20
	store := newFakeStore(1, 150)
	run(t, store, func(f *fixture) {
		now := func() uint64 { return tso.Add(snapshotTS, time.Duration(time.Now().UnixNano())) }
		var readers sync.WaitGroup
		for owner := range uint64(snapshots) {
			readers.Go(func() {
				for range tries {
					job, stop := f.start(Request{Ranges: keys.Set{keys.Everything}, TS: now(), Owner: 1 + owner})
					for range job.Pages() {
						store.locked(func() { store.safepoint = tso.Add(now(), -history) })
					}
					if stop(); job.Err() == nil {
						return
					}
				}
				t.Errorf("snapshot %d was outlived %d times", owner, tries)
			})
		}
		readers.Wait()
	})
}
