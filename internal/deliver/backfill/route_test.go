package backfill

import (
	"sync"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/schedule/slots"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// drain counts the pages that come within limit.
func drain(job *Job, limit time.Duration) (pages int) {
	for over := time.After(limit); ; job.Done() {
		select {
		case <-over:
			return pages
		case batch, open := <-job.Pages():
			if !open {
				return pages
			}
			pages += len(batch)
		}
	}
}

func TestQueuedShardsFollowASilentNodesFailover(t *testing.T) {
	const shards = 60
	store := newFakeStore(1, shards)
	store.frozen = 1
	run(t, store, func(f *fixture) {
		job, stop := f.start(snapshot(keys.Everything))
		defer stop()
		before := drain(job, 2*time.Second)
		store.locked(func() {
			for i := range store.routes {
				store.routes[i].Node = max(store.routes[i].Node, 2)
			}
		})
		// Only the reads that the node has swallowed wait longer.
		after := drain(job, 2*time.Second)
		if left := shards - before - after; after == 0 || left != f.Slots.Cap() {
			t.Errorf("%d shards were read before the failover and %d after it, which leaves %d", before, after, left)
		}
		if last := drain(job, forever); last != f.Slots.Cap() || job.Err() != nil {
			t.Errorf("the job ended with %d pages and %v", last, job.Err())
		}
	})
}

func TestProgressCountsAShardUntilItsLastPageIsTaken(t *testing.T) {
	store := newFakeStore(1, 1)
	run(t, store, func(f *fixture) {
		job, stop := f.start(snapshot(keys.Everything))
		defer stop()
		<-job.Pages()
		time.Sleep(time.Minute)
		if got, want := job.Progress(), (Progress{Queued: 1, NextKey: keys.Infinity}); got != want {
			t.Errorf("after one page of two, the progress is %+v", got)
		}
	})
}

// The store's history lasts for two snapshots, and six ask at once, each until it has one.
func TestSnapshotsThatOutlastHistoryAllFinish(t *testing.T) {
	const snapshots, history, tries = 6, 800 * time.Millisecond, 20
	store := newFakeStore(1, 150)
	run(t, store, func(f *fixture) {
		now := func() uint64 { return tso.Add(snapshotTS, time.Duration(time.Now().UnixNano())) }
		var readers sync.WaitGroup
		for rank := range uint64(snapshots) {
			readers.Go(func() {
				for range tries {
					job, stop := f.start(order{Request: Request{Ranges: keys.Set{keys.Everything}, Rank: rank}, TS: now()})
					for range pagesOf(job) {
						store.locked(func() { store.safepoint = tso.Add(now(), -history) })
					}
					stop()
					if job.Err() == nil {
						return
					}
				}
				t.Errorf("snapshot %d was outlived %d times", rank, tries)
			})
		}
		readers.Wait()
	})
}

func TestJobsWithMemoryForOneReadEachTakeDifferentNodes(t *testing.T) {
	pool, chosen := &Pool{Slots: slots.New(slots.Config{Cap: 2})}, map[uint64]bool{}
	for range nodes {
		r := &router{pool: pool, life: t.Context()}
		for node := range uint64(nodes) {
			r.enqueue(&task{route: tikv.Route{Node: node + 1}, due: time.Now()})
		}
		chosen[r.next().route.Node] = true
	}
	if len(chosen) != nodes {
		t.Errorf("%d jobs read only the nodes %v", nodes, chosen)
	}
}
